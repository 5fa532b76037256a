# `fsck` named an intact file as damaged

**Found by** an independent tester (a model). After `ln a latest; rm latest; echo x > latest`, damage to `a` was reported as `/latest`, which the runbook says to delete.

**Cause.** An inode records its newest name, and keeps it after that link's removal.

**Fix.** `fsck` scans the directories for the entries of the damaged files, and lists all of them. A file with none is `<inode N>`.

**Cost.** One scan of all entries per 16,384 damaged files.

**Still open.** `host list`, exports and the other paths of `fsck` use the recorded name. The remaining name can only be found by a scan, which is too slow for `status`, and which hosts may not request.

**Tests.** `test_damaged_paths_omit_a_removed_link_whose_name_is_reused`; `test_host_list_omits_a_removed_link` is expected to fail.
