# A restored data disk was never repaired

**Found by** an independent tester (a model). They restored the second disk of each node in turn from a snapshot, and
waited for health `ok` in between, as the runbook says. 12 of 48 committed files then gave `EIO`.

## Cause

Containers are append-only, so a backup has a shorter version of each one that was open. The key-value store on the first
disk still named copies past that end. A start checked only that each container existed, and took a sealed one's size from
its checkpoint. A file-level backup of a running node does the same when it copies a container before the store.

## Fix

- A start takes each size from the file. A copy is present only if it lies within that size.
- A replica stores, with its usage of each container, where its last copy ends. If the file is shorter, it reconciles all
  its locations, and is not complete before.
- A replica is also not complete until it has applied what committed before its start. Health tolerates a lag of 1,024
  entries, which is all that a recent backup of the first disk lacks.

| Option | Verdict |
|---|---|
| Reconcile only if a size differs from its checkpoint | Rejected: an open container has no checkpoint. |
| Reconcile at every start | Built first. It scans the whole index with blocking reads, which the test of a restart's reads rightly refused. |
| Scrub at every start | Rejected: a rolling restart would read every disk in full. Appends are sequential, so an earlier version of a container is a prefix, and its size tells what it lacks. |

## Cost

A start opens every container once, and each applied upload writes one more key. A replica with containers of release
0.2.0 scans its index at each start, which also finds the damage of earlier restores. By the index benchmark that takes
38 s for 572 million chunks, during which health is `degraded`.

## Tests

`test_restored_disks.py` copies running nodes with `cp -a`; its case `disk-1` failed with `EIO` before the fix.
`restored_disk_test.cc` restores each subset of three disks, and reads all chunks from that node alone as soon as it
reports itself complete.
