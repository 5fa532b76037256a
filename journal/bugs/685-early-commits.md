# One blocked chunk delayed the host's later files (open)

**Found by** the authors of [209](../decisions/209-partial-outages.md) and [395](395-unreadable-journal.md) (models). A record had a chunk on an unavailable shard, or one that the
journal's disk could not read. No later file of that host and metadata shard then committed, and other hosts' reads of those files waited.

**Cause.** A shard remembers a journal's applied records by one watermark, so they had to commit in order.

**A fix that was undone.** While the first record is blocked in one of these two ways, the host commits **early** each record that has its chunks stored and shares no inode with an
uncommitted earlier one. The shard keeps a row for each, and its watermark passes a row once it reaches that record's predecessor. So the chain of predecessors is unchanged, and so is the journal.

| User of the watermark | Change |
|---|---|
| Replay and export | The registration lists the early records, and they are omitted. |
| Salvage of a damaged journal | They count as applied. It commits nothing early itself. |
| Recognition of an outdated copy | An early record that the copy lacks counts too. |
| An [incomplete entry](../decisions/143-frames.md) | Its last record can be an early one. Otherwise the file's release would remove its name. |
| `drain`, unlocks and renames of directories | None: they wait for all records. |

A chain for each inode would need no special case, but changes the journal's format, and a lost record could no longer be detected from the next one.

**Cost.** A scan of the uncommitted records every 50 ms while the first is blocked, and less often if they are many. An eviction during such an outage leaves a prefix of each file's and directory's changes, and no longer one of the whole shard's.

**What remains.** A file with a blocked chunk has no exact answer, so its readers wait. So do those of the files that an earlier mount owned, until that shard's replay has ended.
At most 32,768 records for each host and shard commit early, and the journal frees no space meanwhile. `models/journal_replay.pml` lacks early commits.

**Why it was undone.** Records that share no inode do not commute across an `fsync`. A reviewing tester (a model) showed SQLite's pages committing ahead of its blocked rollback journal. After an eviction, another host
read half of a transaction without an error, in 19 of 96 databases. Exempting locked files would miss write-ahead logs that use no lock. A delay is the lesser fault, and no reordering that the mount can choose is safe.

**Test.** `test_a_chunk_on_an_unavailable_shard_delays_no_later_file`, expected to fail.
