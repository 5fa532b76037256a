# Acquiring private inodes ahead of a run of changes

## Problem

A host releases a directory after a second. Any later work in its own tree was a request for each change: at a 2 ms round trip, `rsync` over an existing tree
made 59 files/s. Even `rsync` of a new tree made 92, because it creates directories more than a second ahead of their files.

## Decisions

| Question | Answer |
|---|---|
| When? | After 8 changes without a pause of 500 ms. Acquiring at the first change would make a single `touch` block its directory if the host fails, and would cost two more entries. |
| Which inodes? | Those whose `sole_writer` is this host (201). A directory that another host has just recalled is left alone for 2 s. |
| Which files come next? | `chown -R` goes by cookie, `rsync` by name, and some tools by inode number. The host takes the first order that the run has not violated, or any files if there is none. |
| How many? | Each change earns two, up to 256. So a program that skips most files wastes at most two acquisitions for each change. |
| `mkdir`? | It acquires nothing, so that new directories in an old one still spread over the shards. |
| The order of names? | Such a record replaces a request that was committed on return. Without an order, a manifest on another shard could precede it. So it is a deferred change, as in 1381. |

## Measurements

`bench/host_speed.py`, files/s at a 2 ms round trip, on 4 cores of a machine with a load average of 60 to 140. One run each; the unchanged `untar` row varied from 954 to 1,605.

| | Before | A directory at its first create; files at their change | The directory together with its files, also at an unlink or a `chown` |
|---|---|---|---|
| `rsync-new` | 92 | 779 | 1,041 |
| `rsync-existing` | 59 | 288 | 388 |
| `chown` | 325 | 1,112 | 2,105 |
| `untar-existing` | 110 | 222 | 571 |

Three later alternating runs against f91fa960, with all other changes:

| | f91fa960 | Now | Ratio of medians |
|---|---|---|---|
| `rsync-new` | 100, 90, 108 | 1,144, 923, 1,198 | 11 |
| `rsync-existing` | 54, 52, 66 | 384, 390, 376 | 7.1 |
| `chown` | 293, 289, 311 | 1,017, 1,875, 1,954 | 6.4 |

The trees have about 12 files in a directory, so the round trips for each directory decide. `strace` showed two for each in `chown -R`: its files, and then the directory itself.
`tar` unlinks before it creates, so its first change in each directory was a request. That waited for the previous directory's records, and then suspended the deferring.

The first pause limit was 200 ms. In a simulated test with a 20 ms round trip, one replacement by requests took 205 ms, so no run ever began.

## Not built

- `cp -al`. A link is a record only if the file and the new directory are on one shard, and the copy's top directory goes to a random one.
- Trees of another host. They stay at one request for each change.
