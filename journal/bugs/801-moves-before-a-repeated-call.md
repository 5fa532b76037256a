# `..` stayed old after a remote move and a local `rename` or `mkdir` (partly open)

**Found by** a developer and a reviewing tester (models); see [467](467-what-fuse-leaves-open-for-names.md) and [702](702-move-to-a-cached-name.md). Neither case needs a race.

**Cause.** The mount retired the directory's node at a thread's second lookup of it. In a `rename`, that is the repeated call, whose move would fail again. In a `mkdir` of a cached name,
it is the first real lookup, after a revalidation. A thread's move also counted for 10 s after its call had ended, and so retired the next moved directory.

**Fix.** A reply that tries a move revokes the new parent's attributes, which stay uncached until that thread's next request. A repeated call walks its path again and checks that parent's permissions,
so it now sends a request before it takes any lock.

- That request waits while the mount moves the entry. The repeated `rename` then needs no move.
- Two lookups of one name with no request in between are therefore a revalidation and its lookup, so the second may move the entry too.
- Hidden callers share the thread id 0. Once their directory has moved, only the lookup directly after that of its name counts as the same call. If another hidden caller's request
  separates the two, a `rename` of two moved directories returns `ESTALE` and changes nothing.

**Cost.** One more `GETATTR` for each move, which waits up to half a second if other renames keep the kernel's mutex busy.

**What remains.** The kernel repeats a call once, so a lookup that may belong to a repetition still retires the node: the second moved directory of one `rename`, a call that was restarted for another reason,
and a hidden caller beside another one, or within 10 s of such a caller's restart. The tests of the first case, which is a restarted call too, and of concurrent hidden callers are expected to fail.
With four threads that each moved directories remotely and then locally, `..` was right in 518 of 518 rounds (before: 0 of 582). For hidden threads, it was right in only 3 of 456.

**Tests.** `test_dot_dot_follows_a_remote_and_a_local_move`, and `test_dot_dot_follows_a_move_to_a_cached_name` with `mkdir`, fail without the fix.

**Regression (partly open),** found by a reviewing tester (a model). While another thread renames between directories, the kernel's move fails, and a `mkdir` of the moved directory gets `ESTALE` instead of `EEXIST`.
For a second after such a rename, the lookup after a revalidation now retires the node again, so `..` then stays old. That fixes a cached name. For an uncached name, a long-lived thread got `ESTALE` in 19 of 20 calls
(before this file's fix: 1, and 20 with a new thread for each call). Under random load, 31 of 2117 calls still get it (before: 2 of 3162). Retiring the node according to the caller's system call in `/proc` is untried.
Test: `test_mkdir_of_a_moved_directory_returns_eexist`.
[940](940-mkdir-of-a-moved-directory.md) has since fixed both cases for the calls that `/proc` shows.
