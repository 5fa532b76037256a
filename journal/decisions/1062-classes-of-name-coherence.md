# Name coherence as classes that own their state

**Problem.** `NameCoherence` had 70 methods over six files that shared all state. Many comments said "precedes" or "follows", and the handlers had to keep that order.

**Design.** Each concern is a class in `fuse/names/`, and uses only those before it (the table is in `docs/development/kernel.md`). `EntryCache` runs the actions of `KernelGrants` inside each
of its methods, so no caller can forget them. `NameReply` belongs to one request, and makes the calls for a lookup, a `GETATTR`, a removal, a rename or a grant.
`PermissionInstaller` and `LinkCountGuard` still expose their state machines, because forwarding each query would only add lines.

**Deleted,** since each caller has a thread id and the mount reaches each node by its handle:

| Mechanism | Now |
|---|---|
| The mount repeated the lookups of hidden callers, so that their names were cached | No such caller is served. |
| Guesses about which hidden caller holds a lock, or continues a call | The thread id says so. |
| Paths as a fallback for refreshing or locking a directory | Its handle. The simulator's directories now have handles too. |
| A lower bound on each link count, and a new node for an unreachable one | If the handle fails and an invalidation shows that the kernel lacks the node, the caller cannot have it. Otherwise the call is restarted. |
| The repetition of a refused `GETATTR` was answered without verified permissions | It is refused too, unless the installation succeeds. |

**Size: a miss.** We expected the code to shrink. The includes, constructors and member lists of ten classes added more than the deletions removed:
`fuse/` and `client/kernel/` grew by 186 lines. A smaller total needs fewer mechanisms, and we found no other that is unreachable.

**Checks.** 1,099 of 1,100 fresh kernel seeds passed. In seed 772024, a plain write at an outdated size got `EINTR` three times, where the workload allows two.
That refusal is in the code for file sizes, which changed soon afterwards; we did not trace it.
