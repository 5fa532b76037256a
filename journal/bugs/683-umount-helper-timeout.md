# The `umount` helper ignored `--stop-timeout`

**Found by** a model that compared the documents with the package. With the hive unreachable, `umount` waited for 20 s, whatever the mount's option was.

**Cause.** The helper ran `drain --timeout 20`, and `umount` does not pass it the mount's options.

**Fix.** The mount reports its timeout in its status, and the helper runs `drain --use-stop-timeout`. After the unmount, the mount's process still drains in the background for up to that time.

**Test.** `test_umount_helper_waits_for_the_stop_timeout`.
