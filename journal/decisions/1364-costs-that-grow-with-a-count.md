# Costs of open files that grew with a count

The mount's CPU time for one `open`, `read` and `close`, on a very busy machine. Without the condition it was 37 µs before, and 21 to 33 µs after [1360](1360-untracked-readers.md).

| Condition | Before, µs | After | Cause |
|---|---|---|---|
| 10,000 read-only descriptors of that file | 992 | 40 | Each question about the handles scanned them. `KernelFile` now counts equal handles, and untracked readers share one entry. |
| 2,000 threads wait for a lock of another file | 91 | 23 | Each `FLUSH` scanned all running requests for readahead and direct writes. Those now have an index. |
| 10,000 read-write descriptors of that file | 471 | 431 | Tracked readers are still one list for each file. We left that, since it is a few nanoseconds for each descriptor and scan. |

`SEEK_HOLE` in a dense file downloaded its whole map: 0.8 s for 64 GiB, on each call. It now compares the inode's mapped bytes with its size,
and takes under 1 ms. A file that this host is changing, or that has a hole near its end, still needs the map.
