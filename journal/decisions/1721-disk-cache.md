# A chunk cache with no state to recover

The cache has to survive restarts, and neither damage, a power loss, a full disk nor a second mount may give a wrong byte or a failed read. A chunk's hash is known before each read, and checking it costs what it costs after a download.
So the design treats the whole file as a hint (`docs/development/formats/chunk-cache.md`).

| Option, all but the last unbuilt | Reason |
|---|---|
| A file for each chunk | A create for each 64 KiB, and eviction needs a scan or an index that several mounts agree on. |
| A log with an index in memory | The start reads the whole index, a mount's memory grows with the disk, and only one mount can write. |
| RocksDB | One process at a time, and it reports damage as errors that need handling. |
| A table in a shared mapping | A full disk or a truncation gives `SIGBUS`. |
| A ring and a set-associative table, through `pread` and `pwrite` | Chosen. A hit is three reads and the hash. The start reads nothing. |

Writers take 2 MiB at a time without a lock. With a lock, a stopped mount would block the others' writes. Without one, a collision loses at most the chunks of that segment.

The ring evicts in order of arrival, and stores a chunk again if it is read in the last eighth of its life. A larger share would rewrite all of a working set that nearly fills the cache, at each pass.

With the nodes on the same machine and the cache in the page cache, a hit saves little: 256 MiB took 247 ms instead of 268, and `tar` of the system's headers 980 instead of 1,181 (single runs, busy machine).
The tests count bytes instead: a second mount downloads none. A slow network and a cold cache disk were not measured, and neither was the timeout for a stalled disk tested.
