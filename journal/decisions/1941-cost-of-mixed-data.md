# The nodes' cost with duplicates, and what did not lower it

## Changes

| Change | Gain by itself, on four busy cores |
|---|---|
| A leader asks one holder whether it is complete, instead of both, and a further one only while the first fails | 12,060 queries for each GB fell to 6,255, at 30% duplicates |
| A query announces the commit index only to that holder. It had ended the deferral for all four followers, twice a second. | 9% fewer Raft messages, at 30% and at 80% |
| Shards test for a new shard map without its lock, idle repair loops share a wakeup, and the space check finds its shard by index | Not measured apart; each was 1 to 3% of a profile |
| A small overwrite is spliced into the encoded page, with the same resulting rows | The last row below |

## Result

`bench/node_cost.py` on an idle machine with 32 EPYC cores, in three alternating runs. The second build also has unrelated changes, and its processors waited more for the hypervisor, most in its first run.

| Node CPU s/GB | 91dbca41 | After | Target |
|---|---|---|---|
| New data, 96 shards | 8.73, 8.69, 8.40 | 8.62, 8.87, 8.80 | 7.0 |
| New data, 768 shards | 10.33, 10.44, 10.12 | 10.56, 10.77, 10.08 | 8.25 |
| 30% duplicates, 768 shards | 8.34, 8.12, 8.21 | 8.49, 7.85, 7.55 | |
| 80% duplicates | 3.69, 3.53, 3.51 | 3.85, 3.52, 3.30 | |
| Its rate, GB/s | 2.87, 3.04, 3.01 | 2.68, 2.85, 2.85 | |
| Duplicates, 96 shards | 0.68, 0.69, 0.67 | 0.79, 0.75, 0.69 | 0.42 |
| Duplicates, 768 shards | 1.01, 0.93, 1.03 | 1.06, 1.03, 1.01 | 0.5 |
| Overwrites, µs for each write | 56.4, 56.2, 57.4 | 52.1, 50.6, 50.2 | 36 |

**Only the overwrites' gain is outside the noise, and every target is missed.** Two pools that ran at once on four cores had shown 7% less at 30% duplicates and 10% less at 80%. That overstated the gain:
those pools wrote a tenth as fast, and the queries cost time for each second, not for each byte. The lower rate at 80% is not explained.

At 80% duplicates a new GB costs about 14 s, against 10.3 at 0%. Its chunks reach a shard at a third of the rate, so fewer share an entry.

## Tried or considered

| Idea | Finding |
|---|---|
| The program's code on huge pages, against misses of the instruction TLB | New data 10.34, 10.34, 10.50, and duplicates 1.01, 0.98, 1.02. At most 3%, for 12 MiB in each process. Not kept. |
| One handler for all Offers of a request group | Dispatch, decoding and replying are under 10% of the duplicates' profile. Such a handler for reads saved the nodes nothing ([1940](1940-reads-off-the-main-loop.md)). Not built. |
| Unconfirmed heartbeats below 32 nodes | 24 idle nodes use 0.26 cores, about a quarter of the duplicates' row. At 40 GB/s that is nothing, and a cut link would be relayed 0.2 s later. Not built. |
| Few sets of holders for each leader | It helps only while entries are small, that is, at rates where processors are idle. A failed node's load would fall on fewer others. Not built. |

## What stands in the way

- **Duplicates.** The handlers of Offers are about 13% of the profile, and five applications of the file map with their writes 15%. Socket calls, TLS and wakeups are most of the rest: a host's batch gives each of 24 nodes
  only a few chunks. Larger batches would need more memory on the hosts.
- **Overwrites.** After a first version of the splice, the file map was still 30% of the profile, mostly to find the page in the write buffers and the extent in the page. A file map that cost nothing would
  reach about 38 µs, so the target also needs a cheaper path for a 4 KiB chunk.
