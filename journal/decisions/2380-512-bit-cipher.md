# The cipher on processors with AVX-512

## Problem

A new byte passes through the nodes' cipher five times. With AVX-512 that was ipsec-mb 1.3, which took 13% to 14% of three nodes' profile on AMD Zen 5. The plaintext is rarely in the
CPU cache, and the library's loop does not prefetch it. We preferred the library to more cryptographic code of our own, and so first divided its calls and prefetched between them.

## Options

CPU s/GB for 16 KiB records of 80 KiB buffers, in random order over 256 MiB for each thread. Medians of seven runs on four cores of a busy Zen 5 machine. Each cell has one thread, and then four.

| | Encrypt from memory | Decrypt to memory | Encrypt from the cache |
|---|---|---|---|
| ipsec-mb without a prefetch | 0.130; 0.135 | 0.094; 0.112 | 0.070; 0.078 |
| With the prefetch of each following page, as before | 0.139; 0.145 | 0.105; 0.120 | 0.073; 0.080 |
| Calls of 1 KiB, prefetching 4 KiB ahead | 0.101; 0.131 | 0.104; 0.129 | 0.093; 0.120 |
| Calls of 2 KiB, prefetching 4 KiB ahead into the second level | 0.096; 0.126 | 0.091; 0.116 | 0.079; 0.092 |
| Calls of 4 KiB, prefetching 4 KiB ahead | 0.098; 0.130 | 0.092; 0.119 | 0.080; 0.089 |
| Calls of 8 KiB, prefetching 8 KiB ahead | 0.136; 0.141 | 0.111; 0.142 | 0.077; 0.091 |
| Our 256-bit kernel of [1680](1680-vaes-cipher.md) | 0.148; 0.174 | 0.156; 0.152 | 0.148; 0.151 |
| **The same kernel at 512 bits** | 0.087; 0.095 | 0.078; 0.091 | 0.071; 0.073 |

Short calls recover most of the loss on one thread. With four they recover a quarter of it, and cost more for bytes in the cache. The probable cause is the global error code that each call writes.
A node encrypts on all of its threads, so we compile the existing kernel for both widths. The mode, the hash and the key schedule exist once; each width adds ten wrappers of intrinsics.
A template cannot do this, because its instantiations share one target attribute, so the file is included twice.

## Result

Three nodes and four mounts on four cores of the same machine, at a load average of 65 to 120. Each mount wrote 448 MiB of new data to tmpfs. The programs alternated, under `perf record`.

| | Before | After |
|---|---|---|
| The cipher's share of the nodes' profile, last three pairs | 13.9%, 14.2%, 12.7% | 10.3%, 9.4%, 9.5% |
| Node CPU s/GB | 4.67, 4.96, 5.02, 4.87, 4.74, 5.08 | 4.09, 4.40, 4.83, 4.84, 4.34, 4.26 |

The medians differ by 11%, but the shares explain only 4% to 5%, which is the firmer figure. The same change replaces a copy of single bytes in `TlsStream::ReceiveBytes`, which had taken up to 1%.

**Processors without AVX-512 gain nothing.** On an idle 32-core Zen 3 machine, three nodes cost 7.26, 7.01 and 7.07 s/GB before, and 7.03, 6.97 and 7.18 after. There the 256-bit kernel already
prefetches. Intel processors are not measured.
