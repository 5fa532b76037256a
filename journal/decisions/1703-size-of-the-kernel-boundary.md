# No mechanism of the kernel boundary could be deleted

## Problem

`src/fuse` and `src/client/kernel` had 15,467 lines, and the goal was 13,500, by deleting what gains nothing.

## Candidates

| Mechanism | Lines | Finding |
|---|---|---|
| `ReplyRelay`, `ProcessorProbe` | 273 | It doubles the rate of a lone caller; see below. |
| `FuseMessageQueue`, `MessageSequencer` | 177 | 16 writers gain 40% ([1361](1361-reading-writes-on-threads.md)). |
| `JobMonitor`, and the paths for an unreachable inode | About 110 | Still reachable: the probe of a page fails for a retired inode, under a write lease, and without free descriptors. A write would then wait for a drop that its own page lock blocks, or return after a timeout with old bytes cached. |
| `PositionGuard`, with its reading of descriptors and rings | About 420 | Each kernel up to 6.18 needs it for a descriptor that is opened while another host has the file. |
| Functions without a caller | 0 | A search for each name of the headers found none. We did not measure coverage. |

The relay, in two alternating runs on an idle machine with 32 EPYC cores and Linux 6.18:

| Row | With the relay | Without |
|---|---|---|
| `open-1`, opens/s | 20,700; 20,400 | 9,700; 10,300 |
| `write-4k`, GB/s | 0.12; 0.11 | 0.07; 0.05 |
| `fsync`, calls/s | 6,560; 5,570 | 4,610; 4,770 |
| `overwrites`, thousand writes/s | 14; 14 | 9; 8 |

It also lowers the host's CPU time for each of these calls.

## Decision

Nothing is deleted, and **the goal is missed**. All of these candidates together are half of the distance to it. The rest needs a decision about the product:
fewer supported kernels, or fewer guarantees for mappings and appends.
