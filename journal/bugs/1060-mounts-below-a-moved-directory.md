# A creation through a symlink acted beneath the submount of a moved directory

**Left open by** [986](986-creation-beneath-a-submount.md). Host 0 had a tmpfs on `source/d`, and host 1 moved that to `target/d`. With a symlink `s` to `target/d`,
`mkdir s/d` on host 0 created the directory beneath the tmpfs.

**Cause.** The lookup of a creation's new name gets a temporary node ([940](940-mkdir-of-a-moved-directory.md)), which has no submounts. The mount guessed from the call's path
whether a lookup was that of the last component, and a path does not show the components of a symlink.

**Fix.** A walk through a temporary node is harmful only if the real node has a mount on or below it. So the mount now tests that condition in the caller's `mountinfo`,
and the guess is deleted, with the read of the second path of a `link`. Such a lookup now counts as an ordinary one. It used to count as unknown, which
retired the node within a second of a local `rename` if the name was cached, and so missed the submount too.

| Option | Result |
|---|---|
| Compare the directory's last known path with each mount point | Not built. That path is wrong while the move of an ancestor is unconfirmed, and absent below a retired node. After `chroot`, the table lacks the mount that paths are relative to. |
| Compare the directory's possible names with the components of each mount point inside this filesystem | Chosen. It errs only toward the real node. |
| No temporary node for a caller with any submount | Rejected in 986: containers with nested volumes would get the `ESTALE` of 940. |

**Cost.** One read of `mountinfo` for a creation whose new name is that of a moved directory. If a directory with the same old name has a submount,
the call can get `ESTALE` instead of `EEXIST` beside a local `rename`.

**Tests.** `test_mkdir_through_a_symlink_enters_a_moved_submount` fails on 0.3.0, for a mount on and below the directory. `test_an_unrelated_submount_causes_no_estale` covers nested volumes.
