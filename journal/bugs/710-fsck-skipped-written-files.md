# `fsck` passed over the wrong links of a file that was being written

**Found by** an independent tester (a model). After an accepted loss, files with two names and one link passed `fsck --repair` while a job appended to them. Removing one name then deleted them.

**Cause.** A suspect was dropped if its version changed during the search for its entries, and each write changes that. One file that a host did not release also aborted the whole repair.

**Fix.** Such a suspect is checked again. If ten passes show the same mismatch, it is reported, and not repaired. A busy inode is skipped, and the audit after the repair reports it.
A suspect whose links themselves change between the passes is still dropped, because a healthy file looks the same.

**Not changed.** Two simultaneous repairs both raise a link count. That frees nothing, `fsck` exits 1, and the next repair adds the missing entry.

**Cost.** Up to nine more scans of the entries.

**Test.** `NamespaceRepairTest.SurplusNameOfAChangingFileIsReported`.
