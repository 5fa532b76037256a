# `drain` exited 0 after the host's earlier mount had ended with a backlog

**Found by** an independent tester (a model). A host mounted a new journal while its earlier mount still uploaded over a slow link. That mount was killed, and
a drain of the new one exited 0.

**Cause.** The shards looked for the host's other journals only at the registration ([397](397-new-journal-hid-an-earlier-one.md)), and ignored one that answered.

**Fix.** The journal stays new while another mount of the host answers and owns inodes. Meanwhile each drain asks all shards again, and so does a timer once a minute.
This error is not stored, so it ends when the other journal is mounted again. An acknowledgement ends the checks.

**Cost.** Only beside such a mount: one request to each metadata shard for each drain, and 1.8 s if that mount is silent.

**A regression.** An independent tester (a model) crashed both mounts, and started the new one first. It registered as new again, and so stored a loss that outlasted the other's replay.
The journal now has a third state, in which only `drain` asks.

**Test.** `test_a_drain_fails_once_an_earlier_mount_has_ended_with_a_backlog`.
