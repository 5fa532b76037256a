# Power loss for real processes

## Problem

SIGKILL leaves the page cache intact, so it tests no sync. A cut must strike at any instant, cover
RocksDB, and be cheap enough for 300 hosts.

## Options

| Option | Verdict |
|---|---|
| Hold writes in the victim's memory until a sync | SIGKILL then drops all of them; nothing is kept or torn. |
| A FUSE filesystem or a device-mapper target under each process | One more daemon or device for each of 300 hosts. |
| `LD_PRELOAD` | Misses io_uring. |
| An undo log, written before each change and applied after SIGKILL | Chosen. |

Only the last was built. Its price is that the process uses blocking calls on threads, so power cuts do
not exercise the io_uring path.

The model is strict where programs go wrong: a restart syncs nothing, a file's sync does not cover its
directory entry, and `WriteAndSync` does not cover earlier writes. The operations of one directory
survive as a prefix, as on a journaling filesystem; the simulator does not reorder them.

## What it found

RocksDB 7.8 does not survive this model. A process that flushes in a loop was cut 40 times per run.
In two of three runs the store no longer opened: `Corruption: checksum mismatch in file MANIFEST-000110`.
RocksDB accepts a MANIFEST that ends early, but not one whose size reached the disk before its last
record. A rack losing power could thus have disabled all replicas at once.

Dropping a bad last record would also hide real damage to a synced one, after the Raft log had been
truncated on the strength of it. So each MANIFEST sync also stores the synced length, at the cost of
two more syncs per flush or compaction, and opening truncates to exactly that length. The same test
has passed since.
