# The end of a salvage, and names that an eviction discards

The history test under journal faults failed in about one run of eight, in two ways.

## An evicted id that kept its data for ever

A salvage changed the journal's id, and then sent `ForgetJournal` for the old one. After a power cut between
the two, nothing on the host named the old id, so its Prepares and retained versions stayed.

| Option | Result |
|---|---|
| Send `ForgetJournal` first | A crash repeats the export without its base versions, so intact files are marked incomplete. |
| Store the old id in the superblock | Changes the format, and adds a task to every mount. |
| Discard the records, send `ForgetJournal`, change the id | Built. A crash leaves an empty evicted journal, which the next mount salvages. It costs one superblock update. |

## `ENOENT` for a file that the caller had just created

`tar` created a file during a partition. The host then learned of its eviction and dropped its uncommitted
names, and `utime` got `ENOENT`. That is the true state of the namespace, and a remount gives the same
answer. `EIO` would need a record of each discarded name, which would also fail a rerun's lookup of that
name. The error stays, and is documented. The checker allows it only on the evicted host, during the eviction,
for a path with a name that this host created since its last drain.
