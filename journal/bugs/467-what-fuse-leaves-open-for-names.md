# Wrong errors and stale paths that stay open

Each has an expected failure in `test_known_issues_names.py`. The sources are those of Debian's Linux 6.1.197; the tests ran on 7.3.

| Case | What the kernel does | What a fix would need |
|---|---|---|
| `getcwd` just after another host's move | `getcwd` in `fs/d_path.c` follows `d_parent`, and calls no filesystem. No FUSE notification moves an entry, and none says which directories are in use. | Each move would wait until every host that has the node has moved it, also a host without a lease. |
| `..` after a remote move and a local `rename` of the same directory | The `rename` looks its source up while it holds `s_vfs_rename_mutex`. `__d_unalias` in `fs/dcache.c` then fails its `mutex_trylock` with `ESTALE`, and the repeated call does the same. | The `rename` must fail, or get a second node. It gets the node, and the first one keeps its place. |
| `EPERM` for the new owner's `fchmod` | `fuse_do_setattr` calls `setattr_prepare` on the cached owner before any request. Only `default_permissions` off skips that, and `FUSE_POSIX_ACL` forces it on. | The mount would check all permissions itself, but a request has neither groups nor capabilities. |
| `ESTALE` instead of `EPERM` for the former owner's `fchmod` | The same check passes. Only calls with a path are repeated. | The request does not say whether its caller has `CAP_FOWNER`, or used a path. |
| `EINTR` for a write at the previous size | `fuse_write_flags` sends the descriptor's flags, `O_DSYNC` and `O_SYNC`, but not `IOCB_APPEND`. `fuse_dev_do_write` refuses errors from 512 up, so no reply restarts the call. | Either reading of the request can overwrite another host's bytes or misplace the caller's. |
| A stopped mount's stale reply | `time_to_jiffies` adds the timeout to the time at which the caller applies the reply. | Timeouts of 0, so two requests for each component of each path. That is possible, and we did not build it. |

An independent tester (a model) found two more, which 0.2.0 has too. They have expected failures, and we did not try to fix them.

- A directory moves to a name that this host has cached. The kernel's first lookup only revalidates that entry, so its second passes as a repeated call, and the node is retired. [702](702-move-to-a-cached-name.md) fixes it.
- After a crash, another mount namespace gets the new mount with its flags, even if its copy of the old one was read-only.

The other `ESTALE` cases under "Known gaps" in `docs/reference/semantics.md` need two restarts of one call, a restart of a call through a descriptor, or a mount that cannot
reach its nodes. The kernel repeats a call with a path once. We made no new attempt at them, and they have no test of their own.
