# State that a killed process left unsynced

Two reviews by the developers (models), [130](../decisions/130-io-and-rpc-review.md) and [140](../decisions/140-write-path-review.md), had argued these cases.

- A process that was killed after `mkdir` had not synced the parent, and its successor found the directory and did not either. A power cut could
  then lose a node's or a journal's directory. `CreateDirectories` now syncs every ancestor, also after an operator's `mkdir -p`.
- After a failed sync, Linux keeps the pages as clean. On a filesystem that refuses or ignores `O_DIRECT`, the next mount read records that
  the disk did not have. Opening a journal now drops its cached pages.

Neither loss was reproduced: the power cut of `hivefs cluster` does not undo a `mkdir`, and the second needs a failing device.
So `test_directory_durability.py` checks the system calls of a start. The cost is a few syncs at each start.
