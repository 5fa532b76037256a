# Unlocks, renames and recalls overtook the writebacks of `munmap`

On Linux 6.1 and 6.12, a host stored 12 MiB to a mapping, called `munmap`, and unlocked a file or renamed the output, as `ld.lld` does. Another host read zeros in the last 64 pages, and for good if the first mount was then killed. On every kernel, the next holder of a lock also missed stores that preceded `msync(MS_ASYNC)`. An independent tester of the clients found both.

**Cause.** Those kernels do not wait for the replies to the writebacks of `munmap`. An unlock, a rename and a recall committed only the writes that were already applied. `MS_ASYNC` does nothing in Linux.

**Fix.** `WritebackBarrier` numbers the writebacks at their arrival. An exclusive unlock and the rename of a directory wait for the earlier ones of all files, and a rename, link or recall of a file for its own. An empty request of the mount to itself then brings in the second copies that the kernel queues at a reply. The recall of a file whose descriptors have used locks also writes its dirty pages back.

**Rejected.** `WriteBackRange` of each file with a read-write descriptor, as in `drain`, would open all those files at each unlock of a database, break their leases, and write back the live mappings of unrelated jobs. It also waits until a file has no unanswered writeback, which a busy mapping could delay without a limit.

**Cost.** Unlocks and renames do no further work unless a file has had a writeback. A recall of a file with a cached read-write descriptor costs one own request on the old kernels, and an own open and `sync_file_range` if the file uses locks, because the mount cannot see whether it is mapped. These were not timed.

**Limit.** From reading the kernel's behaviour: it withholds writebacks during another thread's `fsync` or truncation of the same file, and the barrier does not see those.

**Tests.** The last three of `test_unmapped_stores.py`.
