# A change of many open files stalled their host

**Problem.** `rm -rf` or `chmod -R` of 18,000 files that another host had open stopped that host's mount for minutes.
A profile put 98% of its time in `LeaseCache::MarkChanged`.

**Cause.** The cost was cubic. After the directory's invalidation, the host refreshed each open file at once. Each reply
listed all pending invalidations. The host inserted each of those into a set of each request in flight.

| Change | Longest read of an unrelated file, one run each |
|---|---|
| None | Over 30 s |
| One map for each shard, from group to the tick of its last change. A reply compares that with its request's tick. | `chmod`: 0.1 s; `rm`: 4.1 to 4.4 s in three runs |
| A grant lists at most 1,024 invalidations. A host with more gets no lease until it has acknowledged them. | Not measured by itself; it bounds each reply for a host that is slow for another reason. |

**Wrong guess.** We took the remaining 4 s of `rm` for the length of the grants. The profile showed a different quadratic
cost: 78% of the time was `PruneOrphans`, which walked all of a map for each request of the reaper.

**Test.** `test_many_open_files.py`. With 10,000 files it passed once on 0.3.0, so it uses 18,000.
