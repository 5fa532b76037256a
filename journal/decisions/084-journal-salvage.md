# Evicted, outdated and damaged journals

## Problem

Files that journal damage affects must stay locked for the operator, across any number of later mounts,
while all other files replay. An outdated journal must release nothing. An evicted one must give its
data back.

## Options

- A quarantine inside the running pipeline, with a list of locked inodes in a file beside the journal.
  That is one more format, and a third ownership state in every recall and write path. It was
  declared, and removed before it was implemented.
- Salvage at mount, then continue under a new journal id. The old id still owns the affected files, so
  the hive itself keeps the lock, `host list` shows the paths, and `host evict` ends it. All three cases
  share one path, and the running pipeline knows none of them. Built.

The cost: a salvage needs all metadata shards before the mount serves, and a running mount that meets
one of these cases fails its writes until it is mounted again.

## Details that the obvious version gets wrong

- The export runs under the new id *before* the journal is reset, so a crash repeats it. Its records use
  mount epoch 0; otherwise their watermark would make the fresh journal look outdated.
- A crash after a skip record has committed hides the damage below the watermark. So damage there still
  counts for inodes that the journal owns.
- An outdated journal registers with a higher epoch only if it has records to replay. Otherwise it would
  fence the true journal for nothing.
- A skipped write must also skip the rename that publishes the file, and so locks the rename's target.
- Replayed creates make the host the owner of inodes that registration did not list. The first version
  never released them.

## Model

`models/journal_replay.pml` has 29,596 states, and each of its six weakened variants fails. A seventh,
without fencing of earlier mounts, passed: with one copy of the journal, the watermark and the
generations already make late requests harmless. Fencing matters for copies of a journal and for
Prepares, which this model does not have.

## Limit

An outdated journal is not recognized if the true one committed nothing since the copy, and the copy
was opened often enough to pass the registered epoch without completing a registration or a salvage.
[110](110-silent-peers-and-outdated-journals.md) removes this limit.
