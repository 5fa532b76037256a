# One job's mapped stores exhausted a full pool's reserve, and exceeded its quota without bound

**Found by** an independent tester (a model) of backups and quotas. It is a regression of [2180](2180-refused-writebacks-were-dropped-in-silence.md); release 0.4.0 does not have it.
A job stored 160 MiB to a mapping in a full pool, and another host could then not commit the 2 MiB that it had confirmed earlier. One mapping also took a project of 2 MiB to 120 MiB.

**Cause.** 2180 admitted each writeback while the journal had space. The journal kept draining into the reserve, so it filled only once the whole reserve was gone. The exemption from the quota had no bound at all.

**Fix.** Both exemptions have a bound. A writeback beyond it fails as any other does since 2180: the mount logs it, and `msync` and `drain` fail.

- Writebacks may use half of each node's journal reserve. The hosts read the nodes' existing space reports, so the bound holds for all hosts together and needs no new message. A host keeps at most an eighth of the remainder uncommitted.
  Its first 2 MiB need no report, so that a small store still commits after the backlogs of ordinary writers have used that half.
- A host's writebacks may enlarge a project by the size of its journal, each time that the project reaches its limit. A disconnected host's writes already had that bound. Overwrites do not count.

**Rejected.**

- A fixed allowance for each host in a full pool: enough hosts exhaust any reserve.
- Keeping the stores in the journal until the pool has space: a shard's records commit in order, so they would block the host's other confirmed changes, and a replay cannot tell them from confirmed writes.
- A quota bound of the file's size at the open: `ftruncate` makes a sparse file of any size.
- A check of the quota only when the request arrives: the kernel sends all dirty pages at once, so all of them would pass it. The excess is checked when each is applied.

**Cost.** Stores that 2180 committed beyond these bounds are now discarded, with a report. No bound can avoid that, because FUSE cannot fail the page fault of a store.
A host that reaches no node still fills its journal with writebacks, as with writes, and commits them into the reserve later.

**A second bug.** An independent tester (a model) found that a linker's `munmap` and `rename` then published a file with half of its pages missing, and no call failed.
Discarded stores set only the journal's loss flag, which a rename does not read. They now also fail the first rename or link of the file, and the first rename of each ancestor
(`test_no_rename_publishes_a_file_with_discarded_stores`). That mark is in memory, so it does not outlast the mount or reach another host.

**Tests.** `test_stores_leave_the_reserve_to_confirmed_writes`, with one and three jobs, and `test_stores_exceed_a_quota_by_at_most_the_journal_size`.
The test of a full pool with a full journal now meets the reserve's bound first, so it runs twice: connected, and cut off so that the journal fills.
