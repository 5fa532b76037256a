# An inotify watch kept a removed file on an unprivileged mount

**Found by** a reviewing tester (a model), as a regression of [703](703-path-descriptor-after-a-remote-removal.md).

**Cause.** The kernel ends a watch when it drops an entry of a node whose link count is 0. The mount loaded that count only through the node's file handle, which needs `CAP_DAC_READ_SEARCH`.

**Fix.** It uses the node's name in the reserved directory instead.

**Test.** The `container` case of `test_an_inotify_watch_keeps_no_removed_file`.
