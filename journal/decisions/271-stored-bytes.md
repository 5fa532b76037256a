# Stored bytes of images and toolchains

## Problem

Most of the pool is VM images and toolchains. The targets were half of 0.1.0's stored bytes on images and three
quarters on toolchains, with no more host CPU, and with frames and duplicates within 10% of their rates.
**Toolchains reach 0.72. Images miss: 0.78, or 0.61 to 0.65 in a pool with 16 KiB chunks.**

The default corpus of `bench/build_corpus.py` has 6,398 MiB of images and 2,772 MiB of toolchains, without holes.
The upgraded images keep deleted packages in their free blocks; "trimmed" is the same set after `e2image -ra`.
A second corpus, of other roles and compilers, was first measured after the choice, and gave the same ratios
for the default size.

## Encodings

A throwaway program split the corpus with `chunking/`, and encoded a sixteenth of the distinct 64 KiB chunks, on a
busy machine. Sizes are relative to LZ4.

| Encoding | Images | Toolchains | CPU s/GB, images and toolchains |
|---|---|---|---|
| LZ4 | 1 | 1 | 1.4, 1.8 |
| zstd -1 | 0.87 | 0.83 | 1.8, 2.5 |
| zstd 1 | 0.80 | 0.75 | 2.3, 3.0 |
| zstd 2 | 0.78 | 0.73 | 2.9, 3.5 |
| **zstd 3** | 0.78 | 0.72 | 3.7, 4.6 |
| zstd 6 | 0.75 | 0.68 | 8.4, 12 |
| zstd 9 | 0.75 | 0.67 | 15, 18 |
| zstd 15 | 0.71 | 0.63 | 94, 156 |
| zstd 3 after making x86 displacements absolute | 0.76 | 0.69 | 4.9, 9.1, with a scalar filter |

| Where | Verdict |
|---|---|
| On hosts | Level 1 only just meets the target, at 1.7 times LZ4's time, which is taken from rendering. It alone would shrink uploads. Not built. |
| **On the leader, at upload** | It has just decoded the chunk for its hash. One node works, and replication sends fewer bytes. It decodes its frame again before any replica stores it. |
| In the background | Each replica repeats the work, or the bytes are sent again; every chunk is written twice. High levels gain 4 to 12% more. Not built. |

## Boundaries and deltas

The same program, encoding a quarter of the chunks with zstd 3. That sample errs by a few percent: for 16 KiB it gave 0.59,
and a cluster 0.61. The last five columns extrapolate the images to 1.5 PB, for one of 24 nodes. They assume 3 replicas,
5 voters, 50 bytes an extent, 93 bytes an index entry (20 are for a location in a stripe), and one lookup for each
extent of 40 GB/s of writes. A lookup is a disk read unless the index is cached; reads need them in the same proportion.

| Option | Images | Trimmed | Toolchains | Chunks, TB | Maps, GB | Index, GB | Index memory, GiB | 1,000 lookups/s |
|---|---|---|---|---|---|---|---|---|
| 64 KiB, LZ4 (0.1.0) | 1.00 | 1.00 | 1.00 | 18.2 | 203 | 79 | 2.0 | 22 |
| **64 KiB** | 0.78 | 0.74 | 0.72 | 14.2 | 203 | 79 | 2.0 | 22 |
| 32 KiB | 0.67 | 0.65 | 0.72 | 12.2 | 394 | 129 | 3.2 | 42 |
| 16 KiB | 0.59 | 0.58 | 0.72 | 10.7 | 796 | 229 | 5.7 | 85 |
| 8 KiB | 0.54 | 0.55 | 0.73 | 9.9 | 1,594 | 413 | 10.3 | 170 |
| 4 KiB | 0.54 |  | 0.77 | 9.8 | 3,175 | 779 | 19.3 | 339 |
| 16 KiB only in compressible data | 0.65 | 0.62 | 0.73 | 11.9 | 733 | 209 | 5.2 | 78 |
| 16 KiB beside known chunks and holes | 0.70 |  | 0.71 | 12.7 | 311 | 120 | 3.0 | 33 |
| 8 KiB there | 0.68 | 0.63 | 0.71 | 12.3 | 447 | 164 | 4.1 | 48 |
| Minimum of 8 KiB, mean of 64 | 0.80 |  | 0.72 | 14.5 | 202 | 75 | 1.9 | 22 |
| Holes from 1 KiB | 0.61 | 0.55 | 0.71 | 11.1 | 813 | 375 | 9.3 | 87 |
| Holes from 256 bytes | 0.59 | 0.52 | 0.70 | 10.7 | 922 | 398 | 9.9 | 98 |
| Cut after 256 zeros, from 8 KiB on | 0.62 | 0.56 | 0.71 | 11.3 | 585 | 281 | 7.0 | 62 |
| The same, from 16 KiB on | 0.67 |  | 0.72 | 12.2 | 409 | 196 | 4.9 | 44 |
| Deltas against a similar chunk | 0.52 | 0.48 | 0.58 | 9.4 | 203 | 247 | 6.1 | 22 |

- No option alone reaches one half on the untrimmed images, not even 4 KiB chunks.
- Every finer rule gains roughly in step with its extents, and gains nothing on toolchains. 16 KiB saves 3 to 3.5 TB a node, and adds
  0.75 TB of metadata, which needs as much again for compaction, and four times the lookups. Duplicate frames cost the nodes
  0.52 s/GB instead of 0.31, and new frames ran at 0.70 GB/s instead of 0.93 (three runs each, on two machines of one kind). So it is
  `init --chunk-size`, and not the default.
- Cutting finer only in compressible data would spare frames. But it keeps nine tenths of the extents, and loses a third
  of the gain, because images also hold compressed files.
- Cutting finer beside known chunks makes boundaries depend on the pool's history. The table omits its second index, from a large
  chunk to its parts, without which a later copy is not deduplicated.
- Deltas are the best in bytes, and the only option that helps toolchains further. Each base has four sampled hashes, counted here as index
  entries, and a delta is a zstd frame with its base as prefix. But half of the chunks then need a second read on another shard,
  GC needs references between chunks, and a lost chunk loses its dependents. Not built. It is the next thing to try, with 32 KiB chunks.

Wrong guesses: that a smaller minimum would let boundaries realign sooner (it is worse), and that cutting at the zero padding of files
would be cheap (it multiplies the chunks by 2.5 to 5).

## Cost

[The tables below](#the-measured-sizes-and-costs) have the result. Their runs compare with 0.1.0, so they include all other
changes since. Hosts run the same compression code, yet their CPU time for writes is 4 to 8% higher; it is also 6% higher on incompressible data.
The benchmark's first full run failed on both versions, because `diff` reports equal device files as different.

## The measured sizes and costs

Sizes are MB in one replica of a settled pool. The second corpus, on which nothing was tuned, has
`--roles database render ruby --toolchains gfortran-11 gfortran-12 clang-16 clang-19`.

| Data | Without holes | Distinct | Stored by 0.1.0 | Stored | Share | Target | Share with 16 KiB chunks |
|---|---|---|---|---|---|---|---|
| Images | 6,684 | 1,623 | 626 | 488 | **0.78** | 0.5 | 0.61 |
| Images, second corpus | 4,874 | 1,360 | 551 | 430 | **0.78** | 0.5 | 0.65 |
| Toolchains | 2,906 | 1,086 | 522 | 376 | 0.72 | 0.75 | |
| Toolchains, second corpus | 2,798 | 1,039 | 508 | 366 | 0.72 | 0.75 | 0.73 |
| Random 4 KiB writes to a clone | 13.4 | 13.4 | 169 | 13.4 | 0.08 | 0.12 | |

The costs are from three alternating runs, for each GB without holes. The last three rows are those of
`main_job.py --size 1536MiB`, until the commit.

| Work | GB/s, 0.1.0 | GB/s, level 3 | Host CPU s/GB, 0.1.0 and level 3 | Node CPU s/GB, 0.1.0 and level 3 |
|---|---|---|---|---|
| Write images | 2.12 (1.33–2.25) | 1.83 (1.76–1.98) | 1.44, 1.55 | 1.10, 2.52 |
| Write them again | 2.49 (2.47–2.70) | 2.78 (2.50–2.86) | 1.04, 1.01 | 0.36, 0.47 |
| Read and compare them | 1.04 (0.65–1.07) | 0.93 (0.92–0.99) | 3.01, 3.38 | 0.68, 0.51 |
| Write toolchains | 0.51 (0.50–0.54) | 0.46 (0.45–0.48) | 3.56, 3.80 | 2.43, 5.56 |
| Write them again | 0.62 (0.61–0.67) | 0.56 (0.56–0.60) | 2.42, 2.65 | 0.73, 0.83 |
| Read and compare them | 0.97 (0.93–1.02) | 0.78 (0.77–0.82) | 2.52, 3.27 | 1.06, 0.96 |
| `write-0` | 2.33 (2.32–2.34) | 2.29 (2.19–2.32) | 2.53, 2.70 | 7.69, 7.92 |
| `write-100` | 8.32 (8.17–8.46) | 8.18 (7.65–8.32) | 1.05, 1.08 | 0.19, 0.20 |
| `frames` | 0.45 (0.45–0.48) | 0.49 (0.47–0.51) | 3.22, 3.22 | 6.62, 6.71 |
