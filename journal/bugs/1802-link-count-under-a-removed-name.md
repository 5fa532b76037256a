# The audit saw a link count of 1 under a name that was being removed

One run of `test_snapshots_match_the_history_under_faults` read a file's second name with a link count of 1, a value that this name never had. The same scan had read the first name with a count of 2, and
the scanning host was the one that was changing the tree. The run's history was not kept, so the cause is inferred.

The kernel lowers the count of a removed name's inode before it drops the name, and a path walk takes no lock. The checker already allowed for that with a file's last link, on the removing host and during that call.
The mount also lowers its own count before the removal waits for durability, and during a snapshot that wait includes the commit. So the interval can last hundreds of milliseconds.

A loop of `link` and `unlink` beside a loop of `lstat` shows that ext4 does the same. In 6 s, the second name had a count of 1 in two consecutive calls 1,919 times on ext4, and 152 times on hivefs.

The checker now allows the lowered count of any link, under the same conditions, and only for the removed name. Planted violations show that it still rejects that value on another host, after the call, or under
another name. A second reader (a model) named two other possible causes: a stale count from before the `link`, and a name that outlived its removal. The checker rejects both unless such a removal overlaps the read.
