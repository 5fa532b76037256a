# 1501: Extra voters made the holders read the same copies without end

On 24 machines, the nodes read 890 MB/s each from their disks while they wrote 134 (1500). Nodes that were marked as slow read little.

An extra voter keeps the bytes that it receives while a holder is slow or down. To drop them, it asks all holders to read and confirm 512 copies at a
time. The lagging holder confirmed none, so nothing was dropped, and each new entry started another pass: two extra voters in each of the 96 shards of a marked
node, and two healthy holders that read up to 32 MiB for each request.

Now the voter first asks which copies the holders have, which needs no read, and has them read only those that all of them have.
`SurplusCopiesCostNoReadWhileAHolderLacksThem` counted 29 reads in 30 idle seconds before, and counts none. The cost is one more round trip for each page. A healthy holder's
damaged copy is now found only once the lagging holder has caught up, and the surplus copy stays until then.

A repairing holder also flushed its whole key-value store before each such reply. It now does so only if the reply confirms a copy.

No benchmark on one machine had shown this, because they use tmpfs or three nodes, and count no disk reads.
