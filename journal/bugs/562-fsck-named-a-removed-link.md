# `fsck` named an intact file as damaged

**Found by** an independent tester (a model). After `ln a latest; rm latest; echo x > latest`, damage to `a` was reported as `/latest`, which the runbook says to delete.

**Cause.** An inode records its newest name, and keeps it after that link's removal.

**Fix.** `fsck` scans the directories for the entries of the damaged files, and lists all of them. A file with none is `<inode N>`.

**Cost.** One scan of all entries per 16,384 damaged files.

Entry [681](681-paths-of-removed-links.md) corrects `host list`, exports and the other paths of `fsck`.

**Tests.** `test_damaged_paths_omit_a_removed_link_whose_name_is_reused`.
