# A command's path selected another tree

`info` and `project create` accept a path in a local mount. They removed the mount point from it, without asking what that mount shows. A comparison of commands with their paths found three cases:

| The path is | The command used |
|---|---|
| In a mount of another pool | The same path in the pool of `--config` |
| On another filesystem that is mounted inside the pool | The files that it covers |
| In a bind mount of a subdirectory | The local path, from the pool's root |

`ResolvePoolPath` now asks the mount for its pool, and the pool for the path of the mount's root. The first two cases are refused, as is a path in a snapshot mount. The tests of `test_pool_paths.py` fail without the fix.
