# Permission checks of a contended directory

## Problem

Publishing one file into a directory that several hosts change took 13 serial round trips. Six were `GetInode` for the
kernel's permission checks of that directory: a `GETATTR` does not say whether it serves a check or a `stat`, and only the hive has the
directory's times (185).

## Options

| Option | Outcome |
|---|---|
| Let any `stat` of a contended directory be 1 s old | Rejected: Python's import cache could miss a new file. |
| Use the lease if `/proc/TID/syscall` shows a call that returns no attributes | This was the plan, and it is wrong. overlayfs reads the lower directory's times inside an `open`, and stores them for good. `test_overlay_copies_the_current_time_of_the_directory` checks exactly that. We saw it by reading the test, and did not build this form. |
| **Use the lease if `/proc/TID/stack` has the frame `fuse_permission`** | Exact for every caller, and it also covers the path walk of a `stat`. Without that frame or without access to the stack, the mount asks the hive as before. |

The stack is read only after `/proc/TID/syscall` shows the thread asleep, so it cannot be that of an earlier call.

## Measurements

`bench/host_speed.py`, four hosts at a 2 ms round trip, on 4 cores of a machine with a load average near 60. One run each.

| | Before | After |
|---|---|---|
| Round trips before the reply, without the push (`test_operation_costs.py`) | 10 | 4 |
| `publish-1`, files/s | 90 | 116 |
| `publish-4` | 161 | 255 |
| Node CPU for each file of `publish-4`, ms | 2.7 | 2.0 |
| Host CPU | 2.1 | 1.8 |

We had expected the two reads of `/proc` to raise the mount's CPU time. They cost less than the request that they replace.

The test kernel has no netem, and the fault injector delays only by whole milliseconds and changes the disk path. So
`bench/delay_relay.cc` forwards the hosts' connections from another network namespace, which works with any release.
