# Readers of a discarded version

An eviction reverts a file to its committed version. Only writable descriptors became stale, so a process that was reading the
host's own file got the first part of one version, and then an end of file or another host's bytes, with no error. A test even required that.

| Option | Outcome |
|---|---|
| Keep serving the discarded version | Rejected: its journal records are freed after the export. |
| Mark every handle as stale | Not enough: the kernel answers from the node's size and pages, which the next open updates. |
| Also retire the node | Chosen. Its pages are dropped and its size stays, so each read reaches the mount and fails. |

The readers of a file that has lost no change continue.
