# Ten metadata shards for each node

**Problem.** Metadata shards do not split, and the default was one for each node, or two below six nodes. A pool that began with 3 nodes kept 6 leaders at any size.

**Measurement.** `bench/capacity.py --rows small-pool` copies `/usr/include` (9,640 entries), compares it from a second host, and removes it. These are the nodes' CPU seconds in three alternating runs, on a very busy machine.

| Nodes | Shards | Idle for 5 s | Copy | Read | Remove |
|---|---|---|---|---|---|
| 3 | 6 | 0.09–0.10 | 1.80–1.86 | 0.61–0.79 | 2.62–2.88 |
| 3 | 30 | 0.10–0.12 | 1.90–2.11 | 0.72–0.90 | 2.70–3.07 |
| 12 | 12 | 0.50–0.58 | 3.36–4.80 | 1.03–1.43 | 3.20–4.94 |
| 12 | 120 | 0.49–0.65 | 3.21–5.55 | 1.10–1.55 | 3.22–4.98 |

Three nodes pay about 11% more CPU. At 12 nodes the difference is within the noise. Peak memory did not change.

**Decision.** `init` creates ten for each node, up to 256, because every mount registers with each shard. `cluster up` keeps the old count: its nodes share one machine, so more leaders gain nothing.

**Limit.** Beyond ten times the first size, or 256 nodes, further nodes lead no metadata shard. The cost of 240 shards with 800 hosts was not measured.
