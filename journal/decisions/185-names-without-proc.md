# The kernel's names and attributes, without /proc

## Problem

Four healthy hosts that each published from four threads into one directory stalled for a lease, and
parallel `mkdir` on one host stopped for 20 s. Kernel stacks, sampled during the stalls of 6 of 6 runs, all
showed one cycle: a caller in `may_delete` or `may_o_create` held the directory's lock and waited for a
`GETATTR`, and the notifier waited in `fuse_reverse_inval_entry` for that lock. No host changed another's
names. From the code, the "outdated" name was the host's own: its record of grants ignored its own creates
and renames. The design of 120 also read `/proc` on the main loop, and gave other PID namespaces no caching.

## Options

| Option | Outcome |
|---|---|
| No cached names in a contended directory | Already so. The stall comes from names cached before the contention. |
| Acknowledge a revocation only after the names have expired | Two hosts that hold the directory's lock wait for each other. |
| The invalidation names the changed entry | Same cycle for equal names, and a protocol change. Not built. |
| The target's attributes as the gate: `ESTALE` for a request on it | `fstat` is not repeated, and symlinks, `O_PATH` and absent names send no request. Kept only as the last defence against a late revalidation behind a busy lock. |
| Unlimited name timeouts behind the directory's gate | A lock holder that finds an outdated name could wait forever. |
| Proof from the protocol that a revalidation was applied | None for a thread that stays idle. `FORGET` and a changed size come before the timeout is set, or detach the entry. |
| **The directory's attributes as the gate, and a bound of 10 s on an unconfirmed reply** | Chosen. |

The bound is weaker than 120, which followed a starved thread for as long as it took.

## Measurements

Four hosts and three nodes on four cores of a busy machine. Each cell is the range of the longest call, in
seconds, over five or six new directories. The last four rows first list and `stat` 60 names on each host.

| Threads on each host | 0.1.0 | The gate alone | And `ESTALE` for the only possible lock holder | For each possible holder |
|---|---|---|---|---|
| 4 publish 256 KiB files | 0.05–1.10, five over 1 | 0.07–0.10 | | |
| 4 run `makedirs` on the same names | 1.06–1.08 | 0.05–0.07 | 0.06–0.08 | |
| 1 unlinks the same names | 0.012–0.013 | 0.022 | 0.022–0.023 | |
| 4 unlink the same names | 1.05 | 0.95 | 0.13–0.14 | |
| 4 rename over the same names | 1.05–1.06 | 0.94–0.98 | 0.15–0.99 | 0.11–0.13 |

We first took the last two rows for too rare to matter; they stalled in every run. A `rename` walks two paths,
so its second walk looks like a lock holder, and the holder is rarely the only candidate. A needless `ESTALE`
harms only `fstat`, so all candidates get one unless the directory is open. One thread now waits 10 ms longer,
because a revocation gives its notifications 20 ms before it is acknowledged.

A `GETATTR` no longer learns from `/proc` that it is only a permission check, so each one in a contended
directory asks the hive. The publishing row still rose from 210–689 files in 1.5 s to 481–647; the one run of
0.1.0 without a stall was the fastest.

## Faults that the kernel model found

| Fault | Cause | Fix |
|---|---|---|
| A file's old mode was checked, if the mount could not reach its own nodes | Raising the size discarded the `GETATTR` in progress | That request gets `ESTALE` |
| `ESTALE` after two quick `chmod` calls | The reload compared the kernel's mode with the first | It is repeated with the newer mode |
| A directory's old mode was checked | The reply to an older `GETATTR` discarded a newer one | `ESTALE`, unless the directory is open, since `opendir` calls `fstat`. The rest is a known gap. |
| A file's old mode was checked | The recipient's next request was taken as proof of the new mode, but a write or an older reply had discarded it | Only a reload confirms a file's mode |
| `EACCES` on a new mount | The root's mode is 0 until its first `GETATTR` is applied, and an invalidation discarded that | No grant before the root's first lookup |
| `ESTALE` from the `rename` of a moved directory | A refusal had used the call's one repetition | `DirectoryNodes` records both causes |
| A stall while a listing had the directory open | No candidate was refused, for fear of `fstat` | `/proc/TID/syscall`, read on a worker after 25 ms, as a hint |

Three findings remain, and are known gaps: a lock holder without a thread id, which cannot be told from a call
that is being repeated; a directory's old mode, applied by a descheduled thread; and two overlapping `chmod` calls.
Refusing a `GETATTR` after each unconfirmed old reply would trade the second for more of the third.

We first let a thread try a directory move again as soon as its call had ended. Six threads that changed four names
through two nodes then got 11 to 28 `ESTALE` in 6 s, against 0 to 3 before. With no further move for 10 s, three
runs had none.

Readers that were suspended for up to 12 s, by `SIGSTOP` or by the cgroup v2 freezer, saw no outdated name in
eight suspensions each. Both take effect only when the call returns, after its reply is applied.

## Uncontended speed, and early lease renewal

Three alternating runs, in ms, at a load of about 20. The noise exceeds every difference, so the early renewal
of 146 showed no gain, and is deleted.

| | 0.1.0 | New, with early renewal | New |
|---|---|---|---|
| Untar of C and C++ headers | 3327, 3429, 1821 | 3523, 3638, 2992 | 3318, 1648, 3126 |
| Cold `find` | 144, 129, 119 | 141, 126, 155 | 194, 101, 124 |
| 20 warm `find`s | 1135, 1266, 885 | 1156, 1230, 1570 | 1316, 463, 1129 |
| 5 warm reads of the tree | 2823, 3005, 1770 | 2772, 2439, 2699 | 3145, 1012, 2447 |
| 12 preprocessor runs | 4736, 4992, 4037 | 4657, 3314, 5318 | 4728, 3643, 4028 |
| Warm `stat`, µs | 4.6, 4.6, 4.6 | 4.8, 4.4, 4.5 | 3.4, 4.6, 4.6 |
| `rm -rf` | 837, 926, 808 | 903, 629, 917 | 809, 671, 837 |

The reply relay (145) stays. It reads `/proc` only on its own thread, as a hint, and no rule depends any more
on when it delivers a reply. Its gain was not measured again.
