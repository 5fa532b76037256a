# Build time

A clean build of the program took 34 CPU-minutes, and the aim was half. `-ftime-trace` on five files showed
2.7 to 4.0 s of header parsing in each, and that each file that logs compiles fmt's whole formatter, because
spdlog calls a template that fmt 9 does not export.

`base/precompiled.h` precompiles the library headers and declares that template `extern`. The two changes
were not measured separately.

| Measurement | 0.1.0 | With both changes |
|---|---|---|
| Nearly the same sources, one run each, under different loads | 34 min | 16 min |
| An idle 32-core machine, one run each; the later sources have all the fault fixes | 50.5 min | 37.0 min |

The first pair looked like a halving, but it is not comparable: CPU time depends on how many hardware threads
share a core. The second gives 27%, for a larger program, so the aim was missed.

| Also considered | Result |
|---|---|
| Out-of-line copies and destructor of `Status` | Three files took 24.6 s instead of 26.6, one of them longer. That is within the noise. |
| `-O0` for the command line and reports, a fifth of the time | Not tried: the linker could select their unoptimized copies of inline functions for hot paths. |

The cost: a precompiled header contains its directory's path, so ccache no longer shares objects between
checkouts. `make quick` builds without optimization.

## Unity batches

The guess was that each file instantiates and optimizes the same codecs, coroutine types and containers.
Compiling files together tested it directly. One run each, with no ccache, on the same machine while it was busy:

| Build | CPU time of `hivefs` | Of the tests and benchmarks | Largest compiler process |
|---|---|---|---|
| File by file, idle machine (above) | 37.0 min | | |
| Batches of up to 200 kB of source | 16.6 min | 13.8 min | 1.2 GB |
| Batches of up to 90 kB, and nine more commands in a shared batch: chosen | 17.4 min | 14.1 min | 1.0 GB |

That is 47% of the build by file, and 34% of 0.1.0's. The smaller batches were meant to shorten the wall time on
32 cores. It stayed at two minutes, under twice the load, so that gain is not shown.

| File-local names that clash in a batch | Result |
|---|---|
| Rename them all | Code that builds file by file could break the default build at any time. |
| A namespace for each file, through `UNITY_BUILD_UNIQUE_ID` | Every use outside that namespace would need the macro. |
| CMake lists each file's local names, and separates the files that share one | Chosen. Configuring takes 2 s. It also keeps two local functions from becoming overloads. |

A local name can still clash with one in a header that only another file of the batch includes. None did.

The mutation check now recompiles a whole batch. The fuzzed files stay out of batches, because the linker replaces only
whole objects, and clang-tidy configures a build by file for its commands. The program's speed was not compared.
