# Killed callers and killed mounts

## A caller that waits for the hive

Once the daemon has read a request, the kernel makes even SIGKILL wait for the reply. With the hive
unreachable, `timeout 5 ls` would hang forever.

| Option | Verdict |
|---|---|
| Fail requests after a timeout | Turns an outage into I/O errors in running jobs |
| Reply EINTR to every interrupt | Any handled signal sends one, which breaks git and Go programs. |
| Cancel the operation | A change that the hive may have received cannot be withdrawn. |
| **Reply only if the caller is dying, and let the operation finish** | Chosen |

The kernel sends one interrupt for the first signal and none for a later SIGKILL, so the caller's
`/proc` status is polled every 200 ms. The early reply releases the kernel's inode lock while the operation
still runs. The dispatcher therefore holds back later requests on that inode, and invalidates it at the end.
The dying process then closes its files, and that FLUSH gets no interrupt at all, so closes are watched too.

The first version read `/proc/TID/stat`. Review pointed out that this needs a lock which `execve` holds while
it closes descriptors, so the main loop could wait for its own reply. A test did not reproduce that on
Linux 7.3. The file is now read only for a thread that is already exiting.

## A mount that cannot die

An invalidation waits in the kernel for a page that an unanswered READ has locked. If the mount is killed
then, that thread cannot exit, so the device stays open and the READ is never aborted. The callers hang, and
the journal stays locked. We reproduced it with a 9-line filesystem and then with hivefs. We first expected
the same from a directory's lock, but on Linux 7.3 that wait ends with the process.

A cloned device descriptor for the invalidating threads would end the requests already read, but not those
still queued. So a child process waits for the main thread's death, and forces an abort if the other threads
have not ended 500 ms later. It costs about 5 MiB of proportional memory, mostly shared libraries.
