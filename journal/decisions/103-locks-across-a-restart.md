# Locks across a restart

The history test found a read under a lock that missed the previous holder's write to another file.
The holder had been killed during its unlock. It looked as if a dead host's lock had been granted, but
its log showed that it had restarted 0.26 s earlier. Its registration ended its locks, a second before
its replay had committed the write.

A registration now ends only the shared locks. It gives the exclusive ones a reserved owner and lists
them, and the new mount unlocks them like any other, after committing its earlier changes. A mount waits
up to a second for that, so that the first job after a reboot finds its lock file free.

Replaying before the registration is impossible, since the registration fences the old mount. Ending the
locks with each shard's own replay would miss files on other shards.
