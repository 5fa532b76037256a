# Confirming a change without its lock, and following a new owner

## The deadlock

A late `SETATTR` reply restores old permissions, so the mount took the node's lock before it installed new ones (248). If the
holder was waiting for that `GETATTR`, both waited for 10 s. `/proc` identified some holders, but none outside the PID namespace.

| Option | Outcome |
|---|---|
| Restart all waiters after 1 s | 1 to 4 `ESTALE` in about 1,700 calls (248) |
| Queue for the lock before answering the `SETATTR` | Earlier waiters still get it first. |
| Delay the revocation until the reply is confirmed | A contended directory has no lease. |
| Mark the reply in the access time | A `stat` that races with the reply would show it. |
| **Mark it in `st_blksize`, and read that from the node** | Chosen. The field is only a hint. Two values alternate, since the node may still have the last one. |

This replaced the restarts and the waiting `LOOKUP` of 248. The review's stress program, with two hosts that call `chmod`, then made
7,389 calls without thread ids, with no error and none over 0.8 s.

Reading found another deadlock, without a timeout. With `fs.protected_hardlinks`, `link` checks its source under the lock of the new
name's directory. If that is the root, the mount could not look up its reserved directory. `ESTALE` does not help, as we first
assumed: `may_linkat` turns any error into `EPERM`. The mount now uses the file handle, and installs permissions during the `LOOKUP`.

## Owners

- The kernel discards a `LOOKUP` reply if the size has changed, so even `chmod` with a path gave a new owner `EPERM`.
- A former owner's request passed if another call installed the new owner between the kernel's check and the request. The caller holds the
  node's lock throughout, so the mount now remembers each owner since the last change under that lock.

## A second ESTALE

In kernel seed 275259, all waiting callers had been restarted, so none held the directory's lock, yet the expiry of a name did not
complete. The mount knew that only of those with a thread id, and refused another again after 300 ms. It now counts their restarts, and waits
for 3 s if no more of them wait. That is a likelihood and no proof, because a restarted call may never return.
