# The audit rejected a valid prefix of a direct copy (no bug)

**Symptom.** One run of the history audit reported that a concurrent reader had seen a page of "no current version" during an unaligned `copy_file_range`.
The mount had just begun to leave such copies to the kernel, and the audit to accept their prefixes. The run's records were not kept.

**Experiment.** A thread polled `fstat` during 20 extending copies of 4 MB, and classified each intermediate size.

| Descriptor | At a page of the source | At a page of the destination | Whole pages from the copy's start |
|---|---|---|---|
| Cached | 1,157 | 44 | 0 |
| `O_DIRECT` | 0 | 0 | 1,218 |

The audit predicted only the first two kinds, although a quarter of its descriptors have `O_DIRECT`. That the failed run had one is an inference.
In 600 further copies beside a reader on another host, no page had any other content than its old or its new one.

**Wrong guess.** A first script showed hundreds of wrong pages. It had not truncated its file between rounds.

**Change.** The audit also predicts the third kind. Each accepted value is still a prefix of the copy.
