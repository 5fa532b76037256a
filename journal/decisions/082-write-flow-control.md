# Write flow control

## Problem

A host can fill its 900 MiB journal in under a second. Over a 10 MB/s link that is 90 s of lag, against
a promise of 10 s. A disconnected host must nevertheless be able to use the whole journal.

## Options

- Block when the oldest record is 3 s old. Rejected on paper: the journal is full before then.
- Limit the backlog to a multiple of the commit rate. Rejected: duplicates commit at gigabytes per
  second over any link, and the first new data then overshoots.
- Limit it to 4 MiB, plus 1.5 s of *uploads*, plus a capped 0.2 s of commits that keeps duplicates
  pipelined. Built. It starts slowly, like TCP, and needs no estimate of the link.

## Corrections

- The first probe for disconnection called one shard's leader. One failed node would then have lifted
  flow control on every host, at the worst moment. Now an answer from any replica counts.
- Small writers were admitted up to 1.25 times the limit. In a failover the limit decays while the
  backlog stands still, which would block them. They now have an allowance of their own.
- Namespace records had no weight, so an untar could queue without limit. Each counts as 2 KiB.

## Measurements

One run each, on tmpfs, on a 32-core machine with a load average of 55 to 80 from other work.

`bench/overload.py --hosts 12 --seconds 3 --journal-size 128MiB`:

| Load | GB/s | Worst lag, s | Slowest host / mean |
|---|---|---|---|
| Peak (3 hosts) | 0.30 | 2.4 | 0.94 |
| 1x | 0.31 | 0.6 | 1.00 |
| 2x | 0.37 | 2.6 | 0.86 |

`bench/replay_storm.py`:

| | 300 hosts, 500 bystanders, 24 nodes, 6 MiB journals | 24 hosts, 8 bystanders, 3 nodes, 128 MiB |
|---|---|---|
| Slowest replay | 2.7 s | 1.6 s |
| Uploaded / missing bytes | 1.04 | 1.00 |
| Elections | 0 | 0 |
| Bystander fsync p99, before and during | 16, 19 ms | 6, 6 ms |
| Bystander read p99 | 377, 816 ms | 19, 235 ms |

Bystander reads miss the target of 3x; another run of the first column gave 85 and 815 ms. The suspect
was the queue of admitted uploads, but shortening it left the slowest read at 250 to 320 ms. The cause
is unknown.
Starting 300 processes takes about 15 s here, which spreads the storm. For that reason the first
`--faults` run cut the power after nearly all replays had ended; it now slows the links until the cut.
