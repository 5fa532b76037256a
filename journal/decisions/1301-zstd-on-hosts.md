# zstd on the hosts

## Problem

Hosts sent LZ4, and the leader decoded it, encoded zstd level 3 and decoded that again as a check (271). That was two thirds of the nodes'
CPU time for binaries, and 24 nodes have far fewer cores than 800 hosts.

## Options

256 MiB of `/usr/bin` and `/usr/lib`, in pieces of 73 KB, on one core of a busy machine:

| zstd | Stored share | Against level 3 | Encoding, s/GB |
|---|---|---|---|
| Level 1 | 0.422 | 1.052 | 4.2 |
| **Level 1, minimum match 5** | 0.413 | 1.028 | 4.8 |
| The same, with a table of 2^14 entries | 0.410 | 1.021 | 5.1 |
| Level 2 | 0.408 | 1.017 | 6.2 |
| Level 3 | 0.401 | 1 | 7.2 |

Plain level 1 just missed the limit of 1.05.

## Result

`bench/node_cost.py --rows binaries`, an idle machine with 32 EPYC cores, three alternating runs:

| | f91fa960 | Now | Ratio of medians |
|---|---|---|---|
| Node CPU s/GB | 13.6, 12.4, 12.5 | 4.50, 4.43, 4.38 | 0.35 |
| Host CPU s/GB | 4.26, 3.81, 3.94 | 5.85, 5.97, 5.67 | 1.48 |
| Stored share | 0.381 | 0.392 | 1.03 |
| GB/s | 0.67, 0.77, 0.74 | 0.76, 0.73, 0.79 | |

The leader still decodes each chunk and verifies its hash, so a faulty encoder on a host cannot store wrong bytes. LZ4 from hosts of
release 0.3.0 is stored as it arrives.

With many shards an upload is small enough to have been compressed on the mount's main loop, which zstd would saturate. So the uploads
of one turn share a worker's job. The first version sampled each chunk on the loop to size that job, and the cache misses took 8% of the loop.
The previous job now predicts whether the data is compressible.
