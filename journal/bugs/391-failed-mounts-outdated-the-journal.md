# Refused mounts made the current journal outdated

**Found by** an independent tester (a model). A dead host's journal was mounted 128 times with the wrong credential, as systemd does in two
minutes. With the right one it then counted as outdated, and its files gave `EBUSY` on every host.

**Cause.** A journal proves that it is current by listing the nonce of the mount that a shard last registered. It keeps 128 nonces, and
each attempt took one.

**Fix.** The superblock counts the mounts since the last registration. From the 33rd on, each replaces an earlier one of that series. Removing
the nonce after a refusal was the first idea, but a mount can also fail, or be killed, before it asks any shard. Reusing the nonce would
give two copies of a journal the same one.

**Cost.** One superblock write after each mount.

**Test.** `TransientFaultTest.MountsThatNeverRegisterDoNotMakeTheJournalOutdated` fails without the fix.
