# `fsck --repair` exposed private files

**Found by** an independent tester (a model). A file with mode 0644 that had lost its entry in a directory with mode 0700 became `/recovered-INODE`, which every user could read.

**Fix.** Each repair creates a directory of root with mode 0700 for them. Changing the inodes' own modes would have lost those, and affected their other links.

**Cost.** Root must move them back.

**Test.** `test_repair_links_an_unreachable_directory_into_a_private_one`.
