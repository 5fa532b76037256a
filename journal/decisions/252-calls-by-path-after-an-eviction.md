# Calls by path after an eviction

One journal-fault audit in 16 (seed 6011) read a file of 898 bytes that no call had written. Its records were not kept.

The first guess was a discarded `rename` over the file. Replaying the tree workload's generator on a local directory
disproved that. The calls were: create, write 2,432 bytes, close while cut off, and `truncate` to 898 bytes just after
the salvage. The observed checksum, 9539ae8e, is that of 898 zeros, and the export has the checksum of the 2,432 bytes.
So the eviction reverted the file to its committed, empty version, and `truncate` extended that. A directed run of the
workload gave the same two violations, with the same checksum.

| Option | Assessment |
|---|---|
| The first `truncate` or append to a reverted file fails | Not built. The ownership may end at `close`, so another host could have emptied the file too. Reads would still show the reverted file. Any process could take the one error, and the `rename` that publishes the file would then lose its own. |
| The workload abandons its tree at an eviction | It cannot detect one atomically with a call by path. It would also stop testing that a reverted tree cannot be published. |
| The checker ignores such trees | Less strict |
| The checker derives the results | Chosen |

The checker applies each `truncate`, `chmod`, `unlink` and replacing `rename` to each state of the tree that precedes a
change since the host's last drain. It accepts exactly those further values. It derives none for a renamed or linked
file's new name, since that call must fail.

A review found that the salvage check took a derived value as surviving content, so a reverted file without an export
passed. Such a value now counts only if a version of the file was exported.

| Other workload | Predicts across calls by path? |
|---|---|
| Rewrites | Yes: its `truncate` can add zeros. A directed run showed that. They are now accepted below that size, if the whole content was exported, until the next `O_TRUNC`. |
| Jobs | A rerun can lose a directory that its own host has prepared since the last drain. Found by reading. |
| Frames, publication, names | Only across a `rename` or `link`, which fails |
| Images, appends, streams, locks | No: they use a descriptor, which fails |
| Attributes, moves, archives | No: values are absolute, or may be partial |

## A file that is created during the eviction

On an overloaded machine, one further audit reported a frame as lost. Again no records were kept. By its directory's
name, its `create` had begun before the eviction, and its write came 8 s after that began. The salvage check ignored
other hosts' removals after an eviction, because an export does not depend on them. But such a file belongs to the new
journal id, and is not exported.

In 12 directed runs, a `create` that spanned the salvage succeeded. In the 6 in which another host then removed the
file, the checker gave the same message. In the other 6 the file survived a power cut. So this cause is likely, but
not proved for that run. The check now accepts such a removal if the file's only `create` ended after the eviction.
