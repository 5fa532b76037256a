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
share a core. The second gives 27%, for a larger program, so the aim is missed.

| Also considered | Result |
|---|---|
| Out-of-line copies and destructor of `Status` | Three files took 24.6 s instead of 26.6, one of them longer. That is within the noise. |
| `-O0` for the command line and reports, a fifth of the time | Not tried: the linker could select their unoptimized copies of inline functions for hot paths. |

The cost: a precompiled header contains its directory's path, so ccache no longer shares objects between
checkouts. `make quick` builds without optimization.
