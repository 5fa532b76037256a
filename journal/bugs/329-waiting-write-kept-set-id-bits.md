# A waiting write kept a set-user-ID bit

**Found by** an independent tester (a model). A user's write waited for another host, where root meanwhile wrote a program and set mode 04755.
The user's bytes then replaced the program, and the bit stayed.

**Cause.** The mount removed set-ID bits and `security.capability` before the write waited for the ownership. `fallocate` and
`copy_file_range` did not remove set-ID bits at all, although `FUSE_HANDLE_KILLPRIV_V2` leaves that to the mount.

**Fix.** All three remove them under the ownership that applies the change. Only a write's request says whether its caller has `CAP_FSETID`, so
the other two remove the bits for every user but root.

**Cost.** A user other than root that has `CAP_FSETID` loses the bits by those two calls.

**Test.** `test_set_id_removal.py`.
