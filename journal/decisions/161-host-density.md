# A host in 48 MiB

## Problem

The worst of 1,000 hosts peaked at 51 MiB, without its watchdog process.

A mount with `memory = "16MiB"` had 22 MiB of anonymous memory. The other 28 MiB were pages of the program
and its libraries, which all hosts of a machine share. The watchdog is a fork, with about 1 MiB of its own.

## Options

64 such hosts and 24 nodes under the density mix, one run each. MiB of the worst host with its watchdog:

| Variant | Peak resident | Proportional |
|---|---|---|
| Before | 53.8 | 26.9 |
| `MALLOC_CONF=thp:default` | 45.4 | 18.4 |
| The same with `dirty_decay_ms:0,tcache:false` | 40.2 | 13.2 |
| `PR_SET_THP_DISABLE` once the options are parsed | 50.7 | 23.7 |
| The same, and RocksDB linked statically with `--gc-sections` | 48.8 | 22.8 |
| Huge pages disabled from `.preinit_array`, and enabled again by nodes and large mounts (chosen) | 45.5 | 18.5 |

jemalloc's options are fixed before `main`, and large mounts need huge pages and thread caches
([024](024-page-faults-and-wakeups.md)). Disabling huge pages in `main` is too late: the libraries'
constructors have by then touched 5 MiB of them.

Static RocksDB also cuts the start of a process from 26 to 15 ms of CPU time. That did not justify losing
the distribution's updates of the library.
