# AES-GCM with 256-bit VAES

## Problem

New data cost three nodes 7.6 CPU s/GB on an idle 32-core machine, and about 4.5 on four pinned cores of another machine. We
expected the cause in bytes that cross cores. It is the processor ([1681](1681-three-node-cost.md)). The idle machine is an AMD Zen 3, which has
VAES and VPCLMULQDQ but no AVX-512. There ipsec-mb 1.3 runs its 128-bit code, which took 1.9 of 6.4 s/GB in a profile. A new byte passes through
the nodes' cipher five times.

## Options

| Option | Finding |
|---|---|
| OpenSSL 3.0 | No faster than ipsec-mb's 128-bit code. |
| A newer ipsec-mb or OpenSSL | Not in Debian 12. Building one from source would end `make` as the only step. |
| Encrypting an attachment once for all followers | Saves at most two of five passes, and is no longer TLS. Not built. |
| **Our own implementation for these processors** | 250 lines of intrinsics, compared with OpenSSL by a unit test. |

It interleaves the rounds of 16 blocks with their GHASH, which uses Karatsuba's method and one reduction for each 256 bytes.
Processors with AVX-512, and those without VAES, keep ipsec-mb. Delete the file once the distribution's library has such code.

## Result

CPU s/GB for 16 KiB records on one core of a busy Intel Xeon, with ipsec-mb limited to AVX2. One run.

| | ipsec-mb | Ours |
|---|---|---|
| Encrypt, from the cache; from memory | 0.28; 0.35 | 0.17; 0.16 |
| Decrypt, to the cache; to memory | 0.32; 0.31 | 0.18; 0.17 |

On the idle Zen 3 machine, one program with a temporary switch, in three alternating runs. Four mounts wrote 1 GiB each to three nodes, and read it.

| | ipsec-mb | Ours |
|---|---|---|
| New data, node CPU s/GB | 7.29, 7.58, 7.41 | 6.80, 6.86, 6.75 |
| The hosts' | 3.18, 3.22, 3.18 | 3.13, 3.16, 3.12 |
| GB/s | 2.12, 2.08, 2.14 | 2.17, 2.21, 2.20 |
| Cold reads, node CPU s/GB | 1.94, 1.96, 1.93 | 1.81, 1.74, 1.78 |

The cipher fell to 1.1 s/GB in the profile. The nodes save 8%, and the rate gains only 4%.
