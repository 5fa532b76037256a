# A file handle from an earlier mount opened another file

A file handle contains the kernel's node id and a generation, which is always 0. The ids of snapshot nodes, and of the nodes that replace retired ones, came from counters that
started at the same value in each mount. So after a remount, the handle of `.snapshots/first/a` opened `.snapshots/first/b` if that had been looked up first. An NFS server would have
returned that file's bytes, provided that the mount got its old device number.

It was found by reading the code for handles that outlast the kernel's inodes. `test_an_old_handle_of_a_snapshot_names_no_other_file` fails without the fix: the open succeeds.

Both counters now start from the time in microseconds. A mount allocates fewer than a million ids a second, so only a clock that is set back can repeat one.

| Option | Why not |
|---|---|
| A generation for each mount | Four places build entries or handles. If one omitted it, the kernel would mark the inode as bad. |
| A random start | It would consume a random number, and so re-roll every seed of the simulator. |

## An overlay gave `ESTALE` for a file that it had copied up

Overlayfs decodes the handle of a copy's lower file, and revalidates that entry in each later caller. For a cached file whose size the mount had lowered, the handle led to the mount's own entry in its
reserved directory, which only the mount's threads could revalidate. Any caller may now. It cannot walk into that directory, because the permission check fails, and its lookup lowers no size.
`test_overlay_reads_a_copy_whose_lower_file_has_shrunk_on_another_host` fails without the fix.
