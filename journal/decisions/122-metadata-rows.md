# `rm -rf` and `ls -l`

Both were slower than the best peer on an idle machine: 888 against 1,283 files/s, and 3,132 against 4,215.

Files per second for 800 files, on an 8-vCPU virtual machine with nothing else running, alternating:

| Change | Row | Before | After |
|---|---|---|---|
| A recursive removal acquires each directory and its next files at once, and journals the removals | `rm -rf` | 800, 931, 986, 1,006 | 1,537, 1,652, 472, 1,405 |
| `security.selinux` is unsupported, so `ls` stops asking for it | Cold `ls -lR` | 6,881, 8,299, 9,565, 6,970 | 8,650, 9,691, 11,716, 8,497 |
| | Warm `ls -lR` | 10,559, 9,063, 12,511, 10,265 | 14,709, 16,420, 14,079, 18,107 |

The run with 472 is unexplained. The roofline of `rm -rf` is now one journal sync per entry, and that of
`ls -l` one FUSE request per file, for its ACL.

Unchanged, in three runs on that machine: a warm compilation takes 515 to 556 ms against 273 to 306 on
the local disk, and a cold tree is read at 1,976 to 2,395 files/s.

## The cost of acquiring

A host that fails during a removal locks what it has acquired, which is why `092-metadata-speed.md`
rejected this. So the host acquires only after four removals in listing order, one of them of a
directory, and only where it holds a lease on the whole listing. A host that consumes the files of a
shared directory does not qualify. Neither does `rm -rf` of one flat directory, which is as slow as before.

## Not built

- Answering `OPENDIR` with `ENOSYS` saves two requests per directory, but turns on the kernel's listing
  cache, which has no timeout.
- `FOPEN_NOFLUSH` on read-only handles saves one of three requests per header of a warm compilation, but
  closing such a descriptor would no longer end the process's `fcntl` locks.
- Longer name timeouts need a longer lease, which a failover must wait out.
