# An independent history audit

## Problem

The first history audit was written by a model that had read the product's code, and it had only run on one
machine. It passed 62 minutes of faults. Its replacement was written by a model that read only the
requirements, the README, `docs/` and `--help`. The promises were listed and the design was made before the old
audit was opened; the old one was then read to keep each of its checks.

The new audit's first run, 50 s long, found five wrong reads. [171](171-audit-findings.md) lists all findings.

## How to check

| Option | Verdict |
|---|---|
| A general linearizability search | Not built. The filesystem is not linearizable: what a read must see depends on the faults of the writer's host. |
| Assertions inside the workers | Not built. A worker knows neither the faults nor the other hosts' calls. |
| Registers with intervals, and one function that names the promise by which a read must see a write | Chosen. Data, names, attributes, permissions, listings and locked values share one checker. A million calls take about 60 s of CPU time. |

Each workload makes its state a register:

- **Images.** A writer takes the ownership, reads the file, and records the digest that it expects after each
  call. Any offset, truncation, hole, clone or mapping then has exactly one right result. One register for each
  block, as before, cannot tell that a set of blocks never existed together. An open descriptor may mix versions,
  so one read is checked page by page, and two equal reads as one version.
- **Names.** `EEXIST`, `ENOENT` and success are reads as well as results. A listing reads every name.
- **Permissions.** An unprivileged `open` reads the mode that the kernel really uses. `stat` was right when
  this was wrong.
- **Trees.** Each change is applied to a model too, and the difference is recorded as writes.

Readers and writers are separate processes on each host. Most findings needed a read during a waiting call on the
same host. In the old audit one process both appended to a log and read it.

| | Old | New |
|---|---|---|
| A host counts as connected after its fault | 5 s | 2 s |
| A node's partition excuses stale reads | Yes | No |
| A write must be visible from | Its sync | Its return |
| `EBUSY` | From any call | Not from a read, `fsync`, `close` or unlock |
| Counts and replicas | `fsck` | Also a recount from every file's extents, the bytes of each copy, and an empty pool at the end |
| Locks, permissions, clones, shared overwrites, time limits | Unchecked | Checked |

## Separate machines

The checker needs the fault times. Taking them from whatever injects the faults would tie the audit to that
program. Instead each machine sends UDP heartbeats to all others: silences are the faults, and the least delays
in both directions give the clock offsets.

A constant offset for each machine was a wrong guess. The clocks drifted by up to 32 ppm, which left an error of
33 ms in half an hour. Several findings were stale reads 2 to 6 ms after the write. A linear fit leaves 2.0 ms on the
same records.

## Weaknesses

- Evictions, damaged journals and a full pool are left to other tests. Bits flip only in containers.
- A seed repeats the schedule but not the timing. Most findings appeared once in 10 to 35 runs.
- On an idle machine with tmpfs, syncs are so short that 60 power cuts dropped only 8 sectors. Under load, 202 cuts
  dropped 4,065 and tore 564. Saturated machines with two cores also found races far sooner: 8 `ESTALE` errors in
  21 runs. So the long runs use both kinds of machine, and disks as well as tmpfs.
