# Chunking

## Problem

The pool's value is deduplication of VM images and toolchains that were built independently, so equal
bytes sit at different offsets. Every written byte passes through the chunker, and the result must not
depend on how the application divided its writes.

## Method

These figures come from a study made before the project, on four ext4 images of 2 to 2.5 GiB trees.

| Method | Ratio | Distinct chunks |
|---|---|---|
| Fixed 4 KiB | 2.75 | 844,977 |
| Fixed 64 KiB | 1.08 | 134,999 |
| Gear, mean 16 KiB | 2.54 | 197,582 |
| **Gear, mean 64 KiB, minimum 32 KiB** | 2.30 | 54,749 |
| FastCDC, mean 64 KiB | 2.31 | 57,297 |
| RAM (no hash, 26 GB/s), mean 64 KiB | 1.99 | 56,296 |

Smaller chunks gain 10% for 3.6 times the index. The large minimum lets the scan skip half the bytes.

## Structure

The piece that starts at an offset is a pure function of the bytes from there on. There is no
streaming state: the caller passes the undecided remainder again. A stateful chunker would save that
rescan (one chunk per batch of 1 to 16 MiB), but could not be used from several threads.

Holes are found like a Boyer-Moore search: one non-zero byte rules out the 4 KiB around it, so in
random data one byte per 4 KiB is read.

For one stream on several workers:

| Option | Cost |
|---|---|
| Find all candidate cuts in parallel, then select | Scans every byte instead of half, and hashes in a second pass |
| One worker scans, others hash | No wasted work, but a stream is capped at the scan rate, and each byte visits two cores |
| **Each worker starts 5 chunks before its 2 MiB range** | Scans 16% more. A wrong prediction repeats that range. |

Only the last was built. Predictions always fail in long runs of one non-zero byte, where every cut is
at the maximum size; such data costs twice the CPU time and gets no parallelism.

## Speed

`build/chunking_benchmark`, 512 MiB of random bytes, GB per CPU second on an AMD EPYC (Zen 5) guest
that other work was loading. Three runs.

| Gear hash over every byte | GB/s |
|---|---|
| Scalar | 1.3 |
| AVX2, 8 lanes | 3.1 to 3.3 |
| AVX-512, 16 lanes | 7.5 to 7.9 |

Whole boundary finding reaches 9.3 to 9.7 GB/s. We expected 14, since it reads 55% of the bytes. The
guess was that each scan starts on cold memory; prefetching its first block gained only about 4%.
Splitting the scalar loop's warm-up from its main loop gained nothing. Boundaries and hashes together
run at 3.1 to 3.4 GB/s, two thirds of it in the hash.
