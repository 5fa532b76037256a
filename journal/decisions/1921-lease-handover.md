# 1921: A leadership transfer hands over its leases

## Problem

A node that restarted every 5 s held large files for 1.9 to 2.1 s in a third of the runs ([1502](1502-slowest-requests.md)). That equals `kProgressTimeout`, which was a wrong guess.
Restarting each of 12 nodes in turn showed the stall at exactly one of them, in both runs: the leader of the benchmark directory's metadata shard. A new leader let no change pass for 1.08 s, until all
earlier leases had expired, and a restart moves the leadership twice, about a second apart. The simulated restarts had missed it because their writers only appended to open files.

## Options

| Option | Verdict |
|---|---|
| The leader grants no lease for a second before the transfer | Rejected on paper: nothing is cacheable in that second, and a slow node cannot wait that long. |
| The new leader invalidates at every host | Rejected on paper: it does not know the readers, which need not register. |
| The successor asks the previous leader | Rejected on paper: a stopping node has exited by then. |
| **The previous leader sends its unexpired leases when it steps down** | Built (`InheritedLeases`). |

The list is made when the `Leader` is destroyed, so no grant follows it. It counts only in the very next term, so no other leader lies between. Its durations start at the arrival, so a delay only lengthens them.
It includes the invalidations that are unacknowledged, and what the sender had inherited itself. If it is lost or too large, the successor waits as before.

## Result

Four mounts write files of 16 MiB while each of 12 nodes restarts in turn, on four cores of a busy machine. Before, two runs of about six restarts each had a stall of 2 s, with lags of 1,921 and 1,102 ms.
Afterwards the longest lag of one run over all nodes was 111 ms, against about 45 ms between the restarts.

An election after a crash still waits for the leases.
