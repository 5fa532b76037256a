# What the scale runs showed

The figures are in `docs/reference/scale.md`.

## 2^32 references

At about 45 bytes each, 4.3 billion extents would need 190 GB for each replica. Giving `Extent` a
repeat count would have touched every range computation of the host. Run-length encoding only in the
stored pages, up to 1,024 extents each, is local to one file and fitted on 24 disks of 8 GiB. Cloning
still costs time per extent: about 450,000 a second for one host, and 7 minutes for the whole run.

That run also timed out one `PullDeltas`. Building the sealed run yielded after every outbox entry, and
on a saturated loop each yield waits a full turn. It now yields once per 256 entries or 4,096 deltas;
the run was not repeated.

## The hot directory: a miss by 15x or more

Attempts, with 50 hosts and 3 nodes:

| Change | Files/s |
|---|---|
| First run, on a loaded machine | 234 |
| Contention lasts while writers alternate; on an idle machine, so not comparable | 1,015–1,037 |
| Later code with the 45 ms leadership window, on tmpfs | 1,195 |

Each file took about 50 ms, so the first guess was the journal's 50 ms sync timer, and the second the
40 ms delay before a kernel invalidation. Both were wrong: neither is on this path. Counting requests
gave, for each file written, observed and verified: 17 `GetInode`, 5.5 `Lookup`, 2 `Execute`, 2
`Commit`, one each of `Prepare`, `Offer`, `Upload`, `Recall` and `Read`, and 11 Raft messages. Two hosts
alone need 15 ms a file. The busiest node thread spent 71% of its time in system calls, mostly waking
the peer of a socket; applying entries was under 5%.

Most `GetInode` calls are the kernel's permission checks of the directory, which no host may cache
while it is contended. Designs not yet tried, in order of expected gain:

1. A separate lease for a directory's mode and owner. FUSE does not say whether a GETATTR is for a
   permission check, so `stat` of a contended directory would show an old mtime, or the mount would
   have to check permissions itself.
2. Publishing by rename as one entry together with the file's Commit.
3. Splitting a directory's entries over shards by hash range. The keys already allow it.

## Not diagnosed at the time

See [160](160-elections-under-load.md) and [163](163-storm-bystanders.md).

- Bystander read p99 rises 80-fold during a storm on one machine, where 300 starting processes also
  compete for the CPU.
- The storm on separate machines ran at 0.58 GB/s of missing data, against 1.29 GB/s for plain writes.
- Saturating reads caused elections there, probably because heartbeats share the tunnels' queues.
