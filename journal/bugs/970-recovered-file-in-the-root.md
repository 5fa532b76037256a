# The repair of an old log exposed a private file

**Found by** a reviewer (a model), as a gap of [711](711-repair-exposed-private-files.md). A file that a log of 0.1.0 had moved into a reaped directory became `/recovered-INODE`, with its own mode.

**Cause.** `QueueRepairs` links it into the root, and the lost directory may have been all that kept other users out.

**Fix.** The queued rows stay, because an entry must have the same effect in each release. The leader no longer sends those steps. It records a loss, so `status` asks for `fsck --repair`, which uses a private directory.

**Rejected.** A private directory from the leader: a successor that repeats the steps would not know its inode number.

**Cost.** The file has no name until that command.

**Test.** `AuditTest.FileOfAReapedDirectoryIsRecoveredOnlyIntoAPrivateOne`, with planted rows.
