# An upload without credits was starved

**Found by** `MixedWritersTest`, whose longest lag was 10.4 s against the promised 10 s. Single hosts kept one record uncommitted while their later uploads proceeded.

**Cause.** A trace showed that one Upload call took 14.3 s. An upload whose credit has expired, or stayed with the previous leader, acquires a new one, and did so with no
due time. It could then be granted only in the fair order, behind all bytes that its host had requested, while later Offers became overdue and overtook it.

**Fix.** Such an upload is due when it arrives. The longest lag in seconds, in ten perturbations of that test (other data, and a start later by 37 ms each):

| Due time | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|---|
| None (before) | 7.5 | **10.2** | **13.3** | **10.6** | 9.7 | **12.1** | 7.7 | **12.4** | **14.2** | **11.0** |
| **The arrival: chosen** | 7.4 | 7.0 | 6.5 | 7.6 | 7.6 | 7.1 | 7.5 | 8.1 | 6.8 | **12.7** |
| 10 s earlier | 7.5 | 6.8 | 6.8 | 7.6 | 7.4 | 7.1 | 7.8 | 8.1 | 7.1 | **12.5** |
| 2 s later | 7.5 | 8.0 | 8.6 | 6.6 | 7.4 | 6.7 | 8.1 | 7.9 | **10.8** | 7.7 |

The rate stayed between 12 and 13 MB/s. Whether this also explains the single late files of [1660](../decisions/1660-one-leader-sets-the-pace.md) was not measured.

**What remains.** Of 24 further perturbations, 4 exceeded 10 s, up to 13.0 s. There many hosts are late together. In three of them, hosts that changed from duplicates
to new data had backlogs of 11 to 27 MB, so the limit of [1662](../decisions/1662-backlog-of-duplicates.md) did not bound them. A guess, not verified: they had no fair rate,
because a node reports one only after 16 hosts have waited since its queue was last empty.
