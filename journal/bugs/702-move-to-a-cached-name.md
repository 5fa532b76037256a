# `..` stayed old after a move to a cached name

**Found by** an independent tester (a model); see [467](467-what-fuse-leaves-open-for-names.md). Another host renames `live/current` away, and `staging/next` to that name. For a process
in `next`, `..` stays `staging` for good.

**Cause.** The kernel's first lookup only revalidates its old entry, and moves nothing. The mount took the second for the repetition of a failed move, and retired the node.

**Fix.** A request does not say whether it is a revalidation, and allowing a second move could return `ESTALE` to the caller. So if the kernel may have another node under the name,
the mount looks the path up itself before it answers. A revalidation blocks no other lookup, so that moves the directory.

**Cost.** If the kernel has dropped the old entry but not its node, or the caller holds the directory's lock, the lookup waits 200 ms and then continues as before. So a `mkdir` of that name keeps the bug, as a reviewing tester (a model) showed; that case is expected to fail.

**Test.** `test_dot_dot_follows_a_move_to_a_cached_name`.
