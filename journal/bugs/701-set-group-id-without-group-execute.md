# A non-member's write kept set-group-ID

**Found by** an independent tester (a model). A write, truncation or `fallocate` by a user outside the file's group left the mode 02767. Linux clears the bit.

**Cause.** With `FUSE_HANDLE_KILLPRIV_V2` the mount clears set-ID bits. It had only the rule for files with the group's execute permission, because no request has the caller's groups.

**Fix.** For such a mode, the mount reads the groups from `/proc`. A hidden caller counts as a member only by its primary group. A truncation by path decides this with the mode from
before its wait, so a bit that is set during that wait stays.

The first version ignored the groups of a caller with any capability, and so cleared the bit for such a member. A reviewing tester (a model) found that.

**Cost.** Each write of a supplementary member to such a file reads `/proc`.

**Test.** `test_only_a_member_keeps_set_group_id_without_group_execute`.
