# 060: How the simulator runs production code

## Problem

Real power cuts test about two crashes a second, and a failure cannot be repeated. The promises
need millions of crashes, and a way to replay the one that fails.

## Decisions

**Simulate below the RPC layer.** The simulated network carries byte streams, with TCP's behaviour:
bytes wait in a partition, a killed process closes its sockets, and a machine without power sends
nothing until it returns and answers with a reset. Dropping and duplicating whole messages would
have been simpler, but would skip the production framing, failure detector and reconnection. Lost,
late and repeated requests still arise, as they do in production: from broken connections and
retries. Three of the defects in [061](061-simulator-findings.md) involve a half-open or missing
connection, which a message-level model does not have.

**A crash is destruction.** Every coroutine of the process is destroyed where it is suspended. Disk
operations that destructors start are discarded, because a real crash runs no destructors.
Operations in flight take effect or not, at random.

**Keep a set of possible states, and check at once.** A general linearizability search was not
needed: writes to a file are exclusive, so their completions order them. After a crash the model
keeps every content from the last confirmed to the last attempted, until a read selects one. A
violation stops the run at the instant of the wrong read, so the end of the log shows its cause.

**Each seed enables a random subset of faults and workloads.** With every fault always on, the pool
is mostly unavailable and deep states are never reached.

**Count rare branches from the log.** Production code has no test hooks. The simulator matches the
messages that such branches log anyway.

**Mutate a copy.** A mutation is a text replacement in a temporary copy of one file, linked ahead of
the library. The shipped program holds no trace of it, and a mutant builds in seconds.

## What failed

| First attempt | Observation | Change |
|---|---|---|
| Crashes at uniformly random instants, biased towards network activity | 1,524 power cuts dropped 49 blocks, tore 33, and produced one torn journal tail | Half of the crashes now wait for a disk write of the victim |
| Checking chunks by reading files on hosts | Hosts cache chunks by hash, so the loss of a shared chunk would stay hidden until the final read | One workload reads its chunks from the nodes |
| Dropping bytes sent to a machine without power | A healthy host looked silent for seconds, a false alarm: TCP retransmits and gets a reset | The socket retransmits |
| Expecting `copy_file_range` to copy everything | Three false alarms in the first 200 seeds | The model applies the returned length |
| One process per seed, glibc's allocator | 0.45 CPU seconds a seed, a third of it in the kernel, mostly page faults | 50 seeds a process and jemalloc, changed together: 0.28 s |

The remaining profile is flat: the largest item is `memmove`, at 7%. A seed simulates about half a
minute, so the simulator runs a cluster about a hundred times faster than real time on one core.
