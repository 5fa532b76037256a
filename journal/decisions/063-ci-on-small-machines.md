# 063: CI on small machines

CI must finish in 90 minutes on two cores. It compiles about 400 files four times: the program,
clang-tidy, and two sanitizer builds. CPU seconds for one typical file, on a busy machine:

| Build | Plain | Precompiled library headers |
|---|---|---|
| `-O2` | 6.0 | 5.3 |
| `-O1`, ASan and UBSan | 14.2 | 13.1 |
| `-O0`, ASan and UBSan | 7.8 | 5.4 |
| `-O1`, TSan | 8.1 | 7.9 |

The guess was that parsing headers dominates. It does not: code generation for coroutines and
templates does, so precompiled headers were dropped. Extrapolated, the sanitizer builds alone take
over an hour on two cores. `.ci/run` therefore skips them below six cores, and says so; their `make`
targets work on any machine. The number of simulator seeds scales with the number of cores.
