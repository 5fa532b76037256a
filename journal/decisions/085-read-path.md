# The read path

## Map versions

Pages of a file map must belong to one version, but the owner's own commits change the version many
times a second. Fetching again after each would stall a writer that also reads. So the version is not
tracked while the file is owned: the host applies its commits to its cached map. A page in flight may
predate a commit, so each fetch logs the commits that overtake it and applies them again.

## Cache policy

The chunks of one reply share an allocation. With least-recently-used eviction, one hot chunk would
keep its whole reply alive, and the accounted size would mean nothing. Copying each chunk costs a pass
over all data. First-in first-out frees replies whole, and the kernel's page cache holds the hot data
anyway.

## Where the time goes

A cold `dd` of 1 GiB took 0.83 s on a busy machine, of which 0.68 s was system time of `dd` itself. No
thread of the mount was near saturation. On a dedicated virtual machine one stream read 1.8 to 2.2 GB/s
(18 runs, duplicate data); a FUSE filesystem that does nothing reaches 1.6 to 2.2 through the page
cache. Direct I/O has a higher limit, but the choice is made at open, before the read size is known,
and it would make each 4 KiB read a round trip. `O_DIRECT` reads gave 1.1 to 1.2 GB/s on the busy
machine, against 1.2 to 1.7 for cached ones.

Readahead of the next file starts with the window of the last one that was read to its end. That is
meant to save round trips on sequences of frames, but the gain is unproven: 0.33–0.37 GB/s before and
0.30–0.38 after, at a load average of 60.
