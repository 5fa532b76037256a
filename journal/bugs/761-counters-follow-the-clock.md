# A restore repeated inode numbers, versions and node ids

**Found by** the developers (models), as the open cases of [623](623-inode-numbers-after-any-restore.md) and [714](714-mounted-host-after-a-restore.md). With the same steps before and after a restore, a host that stayed mounted read the abandoned bytes in three runs of three.

**Cause.** All three counters were functions of the restored state. Only a clock or a random number can differ between two starts from the same bytes.

**Fix.** Before a term's first command other than `StartTermCommand`, the leader logs its time. The next serial then rises to the milliseconds since 2026, and the versions to the microseconds. A time after 2059 is ignored. So an election alone still changes no row, which the attempt in 623 did. An accepted loss raises the node ids to the seconds since 2026.

A change after a restore now always has the higher version, which exposed two gaps of the host. It did not know the version of its own last write to a closed file, so the restored content passed for that write; it now trusts only the change time then. And it drops a file's map when any reply has an older content version, not only a read's.

**Failed attempt.** Serials in microseconds gave numbers of 60 bits. A reviewer (a model) pointed out that Node.js, jq and awk round those, so that two files can pass for one: npm's `tar` archived the wrong content.
The same reviewer found that the release of an unfinished append still used the log index as its version, which stalled a read for 2 s.

**Rejected.** Counting from the pool's creation gives smaller numbers, but an emptied shard would lose that time, and a backup of an earlier release has none.

**Cost.** New inode numbers have 47 to 53 bits. A 32-bit program without large-file support gets `EOVERFLOW`, which used to begin after a million serials of a shard. Each stored number or version grows by up to 7 bytes. There is one more entry in each term. A host reads a file again if another changes its attributes right after its own ownership.

**Limits.** The result is exact only if the abandoned counters are behind the clock at the restore. Each mount reserves 65 s of serials on a shard, a counted loss skips two years, and a clock can be wrong. Serials that are ahead still take their low 24 bits from the clock, so they repeat only if a new range happens to meet a used one. Node ids still repeat if no loss is accepted.

**Tests.** `test_restore_of_all_machines_reuses_no_inode_number`, `test_second_restore_of_one_backup_reuses_no_inode_number_or_node_id`, and the last two of `test_cached_versions.py`.
