# BLAKE3 at odd lengths, and compression

## Problem

Hashing is the largest CPU cost of a writer and of a reader, and the hive hashes new chunks too. The
library hashes 65,536 bytes at 6.7 GB/s but 65,535 bytes at 3.3, and content-defined chunks all have odd
lengths. Its hasher splits an input into subtrees of 32, 16, 8, 4, 2 and 1 KiB. The kernels are bound by
latency, so a pass over 2 leaves takes nearly as long as one over 16.

## Options

`build/chunking_benchmark`, real chunks of 512 MiB of random bytes, GB per CPU second, on a loaded
machine. The library's figure from the same process is the control.

| Option | GB/s | Against the library |
|---|---|---|
| The library's hasher | 3.2 to 3.7 | 1 |
| Our own tree over the library's `blake3_hash_many`, padded to 16 lanes (commit 96347db) | 3.5 to 4.5 | 1.2 |
| **The same tree with our own AVX-512 leaf kernel** | 4.6 to 5.9 | 1.4 to 1.6 |

We expected the second row to reach 6. It still hashes the partial last leaf serially, and it reads 16
streams 1 KiB apart. The own kernel gives the partial leaf a masked lane and prefetches the next 16 KiB.
Those two gains were not measured separately. Other processors use the second row.

The tree takes leaf pointers, so a chunk that spans several write buffers is hashed without joining them.

## A trap

Valgrind showed that the library's AVX2 assembly (1.3.1) loads 32 bytes where it uses 16, so it reads past
the end of some inputs. That is harmless for the contiguous leaves that the library passes, but could
fault at the end of one of our segments. A leaf within 16 bytes of a segment's end is now copied.

## Compression

LZ4 gives 2.0x on shared libraries at 0.55 GB/s, and zstd level 1 gives 2.6x at 0.34 GB/s; they decompress
at 3.0 and 1.1 GB/s (the earlier study). Every cold read decompresses, so we chose LZ4. The type
byte leaves room for zstd. On 400 MiB of this machine's libraries we measure 2.1x at 0.49 GB/s.

LZ4 gives up on random bytes at 9.7 GB/s. Counting equal pairs in a sample of 512 bytes rejects most such
chunks at 14 GB/s from cold memory, and over 30 from cache. It misses data that repeats a random block.
