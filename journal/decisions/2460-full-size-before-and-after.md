# 2460: The main job at full size, before and after the work on its limits

## Questions for separate machines

One machine cannot answer these, because its 32 cores limit the 24 nodes and the 800 mounts alike.

1. Where does the time go with 800 mounts on 24 nodes, until the pool has settled?
2. Why do single files take 6 to 10 s to become visible, while 99% take under 4.5?
3. Afterwards, with the old and the new program in turn: do the changes gain there, also while a node fails, and when 300 hosts replay full journals?

The smallest set with those counts has 24 node machines with 8 vCPUs, and 32 host machines with 4 vCPUs. A trial of the scripts used three nodes and two host machines.

4. Does a pool now pass a billion chunks with one saturated node, and no operator? That takes about 1 TB of disk, so the smallest set is that of [2041](2041-unbounded-repair-queues.md): 80 machines with 2 vCPUs.
