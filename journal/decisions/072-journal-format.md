# The journal's format

## Problem

After a power loss, recovery sees bytes that fail their checksum. If they were never synced, it must drop
them silently enough to start without an operator. If they were synced, dropping them loses confirmed
writes. It must tell the two apart, with one disk write per fsync.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| What was synced? | Writing a superblock after each sync doubles fsync's time. "Any later valid entry proves it" is wrong, because a disk reorders unsynced writes. | Each header carries the synced position at the time it was written. After 50 ms of idleness an empty group vouches for the last one. |
| Unit of a torn tail | The entry: the next mount would start at a new block, and the gap would later look like damage. | The group, which ends on a block boundary |
| Stale laps | Zeroing freed space doubles the writes. | The header holds its unbounded position. |
| A torn tail's leftovers, after the next mount wrote less | Zeroing at recovery | The superblock records where the current epoch starts. |
| File content that looks like an entry, such as a journal stored on hivefs | | The position is XORed with a random salt. |
| How far to search after a bad entry | A fixed distance misses long damage. The whole ring costs 900 MiB of reads on each of 300 returning hosts. | The superblock holds a write limit 64 MiB ahead of the head. |
| Which file did a lost record change? | The header alone dies with its block. | The next group repeats each record's inode, and gapless counters show whether that list is complete. |
| Creation | In place: a crash leaves a file that looks destroyed. | Under another name, then renamed |

The counter does not restart with the mount epoch, so that lost records can be counted across mounts.

One window remains. Damage to groups whose sync no later write has recorded, that is within about 100 ms
before the crash, passes as a torn tail.

## A wrong first design

Space was first reused as soon as one superblock slot had the new tail. If that slot was then lost,
recovery started from the older tail, scanned two laps and inferred from later headers what had been
overwritten. The crash test failed 6 of 1,000 seeds: a torn write can overwrite the old tail and leave no
intact header, which was reported as damage. Now space is reused only once both slots have the tail. That
removed the inference, and all 1,000 seeds of 20 crashes each pass. Fuzzing with checksums off then
found that an unaligned synced position was accepted.

## The write path

An append only keeps references. A group is copied once into aligned memory, on a worker above 256 KiB.
Passing application buffers to direct I/O would avoid that copy, but needs block-aligned chunks.

One task issues all syncs, because the kernel reports a write error to only one of several concurrent
`fdatasync` calls. A lone group is written with `RWF_DSYNC`, which saves a thread handoff. With fio on the
shared disk that gave 3,419, 4,003 and 719 writes a second against 3,315, 2,924 and 3,424 for a write
and a sync: the noise exceeds the gain there.

Scanning a full 900 MiB journal takes 0.5 to 1.2 s, of which 0.15 s is CPU time.
