# `mkdir` of a moved directory got `ESTALE` beside a `rename` (partly open)

**Found by** reviewing testers (models), as a regression of [801](801-moves-before-a-repeated-call.md). `mkdir -p` then failed.

**Cause.** A lookup moves the kernel's entry of a directory, which fails with `ESTALE` while a `rename` has the kernel's mutex.
`mkdir`, `mknod`, `symlink` and `link` are not repeated if the lookup of their new name fails.

**Fix.** If a lookup needs a move, the mount reads its caller's system call and path in `/proc`. The new name of such a call gets a temporary node that is not cached.
The call returns `EEXIST`, and the next use of the directory moves its real entry. A wrong hint gives a path walk that uncached node, which has no submounts ([986](986-creation-beneath-a-submount.md)).
If the real entry may be under that name already, the lookup keeps it, because another node would detach it.
The visible calls no longer retire a node within a second of a local `rename`, so their `..` is right then too.

| Option | Why not |
|---|---|
| Undo 801, or retire the node for these calls | `..` then silently leads to the old parent, which is worse than an error without effect. |
| Answer the lookup with `EEXIST` | An earlier component of the path can have the same name, and would fail too. |

**Cost.** One read of `/proc` for each lookup of a moved directory. A failed `mkdir` alone no longer updates `getcwd`.
Under a tester's random load with six threads, `ESTALE` fell from 52 of 2,324 calls to 0 of 2,374.

**What remains.** A call that `/proc` does not show behaves as before; `test_hidden_mkdir_of_a_moved_directory_returns_eexist` is expected to fail.
So does one beside another thread's unconfirmed move to that name, and `bind` (from the code; not seen).

**Tests.** `test_mkdir_of_a_moved_directory_returns_eexist` with an uncached name, and `test_dot_dot_follows_a_move_to_a_cached_name_after_a_local_rename` with `mkdir`, fail without the fix.
