# The first mount replaced a symlink to the journal

**Found by** an independent tester (a model). With a journal path that was a link to a file that did not exist yet, the journal
landed on the link's filesystem. On a host with a volatile root, a power cut then lost synced data.

**Cause.** `weakly_canonical` leaves a dangling link as it is. A new journal is built under another name, and its rename replaced the link.

**Fix.** The mount first creates the empty target through the link, and then resolves the path. It does not create the target's
directory, whose absence suggests a disk that is not mounted. There is no cost.

**Test.** `test_a_new_journal_is_created_at_the_target_of_a_symlink` fails without the fix.
