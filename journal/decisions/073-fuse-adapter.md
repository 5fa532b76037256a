# The FUSE adapter

## Problem

On the test machine a wakeup across cores costs about 35 µs, more than most requests. An untar sends
about nine requests a file. A host may have only 8 threads, and any request may wait for minutes.

## Library

| Option | Verdict |
|---|---|
| libfuse 3.14 as it is | It never sends `PARALLEL_DIROPS`, although it accepts the capability, so one slow lookup would block a directory. It lacks `HANDLE_KILLPRIV_V2`. |
| A newer libfuse | Not in Debian 12 |
| Speaking the protocol ourselves | Needs our own mounting, decoding and interrupt matching |
| **3.14, with our own device reads and a patched INIT reply** | `fuse_session_custom_io` lets us add both flags. We read the set-ID flags from the raw message. |

## Threads and copies

The main loop reads the device, runs each handler as a coroutine and replies, so a cached request wakes no
other thread. Reader threads would add two wakeups to each request. Only replies above 256 KiB go to workers.
A mount with 24 MiB of memory ran 5 threads under load.

A message's size is unknown before it is read, and write data is kept until the hive has it.

| Option | Verdict |
|---|---|
| One buffer, and copy out | A second copy of every byte |
| A new 1 MiB buffer for each message, or slices of a slab | A small retained write pins a large allocation. |
| **`readv` into a buffer sized like the recent writes** | No copy for steady sizes, and at most twice the memory |

## Requests per file

Untar of 763 headers in 29 directories, as root: SETATTR 3.1, WRITE 1.6, and one each of LOOKUP, CREATE,
GETXATTR, FLUSH and RELEASE, or 9.8 in all. A plain write-through filesystem with xattrs needed 14.4 on a
similar tree. Reading a file takes OPEN, READ, FLUSH and RELEASE.

| Not done | Why |
|---|---|
| `FOPEN_NOFLUSH` on read-only handles | Closing any descriptor must release the process's fcntl locks before it returns. |
| Refusing OPENDIR | It turns on the kernel's listing cache. |
| The writeback cache | The kernel then ignores sizes that other hosts set. |
| Direct I/O for read-write handles, with `DIRECT_IO_ALLOW_MMAP` | Write-only handles are direct, and write duplicates at 1.6 to 1.9 GB/s against 0.9 to 1.0. But the flag applies to the whole mount, and a handle without ownership relies on shared mappings being refused. |
| Direct I/O for readers | Cold reads gave 1.1 to 1.5 GB/s against 1.3 to 1.5 through the page cache. |

## Outside suites

pjdfstest passes all 8,827 tests when told to expect ext4's behaviour (it selects 8,798 by itself). fsx ran a
million operations, and fsstress 60,000, while nodes were killed 67 times. fsx also passed with direct AIO,
io_uring and 60 MB files. Its first run failed at once, because the handle of a new file could not be mapped.

`seek_sanity_test` failed one check after it detected an allocation unit of 2 bytes. We first dismissed that as
the test's arithmetic. Then `qemu-img convert -T none` aborted on an assertion: holes start at any byte here, and
qemu requires aligned results from `lseek`. The adapter now reports whole 4 KiB blocks, and both pass.
