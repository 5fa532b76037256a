# `.snapshots` of a moved project gave `ESTALE`

**Found by** an independent tester (a model) of backups. Another host had moved a project while this host renamed unrelated entries. From then on, 43% to 47% of the opens below its `.snapshots` failed.

**Cause.** A root that the kernel cannot move gets a second kernel node, and both nodes had the same node for `.snapshots`. The kernel permits one dentry for a directory, so each lookup had to move it, which fails during a rename.

**Fix.** The list is an ordinary node of the snapshot table, and its key, like that of each node below it, includes the live node that leads to it. The list's own range of node ids is gone.

**Cost.** Eight more bytes in each snapshot node and in its key. The two paths do not share cached pages.

**Test.** `tests/system/test_moved_project_snapshots.py` fails on 0.4.0.
