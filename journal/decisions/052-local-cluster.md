# The local cluster launcher

Tests start many clusters at once, and kill and restart their processes. Node addresses are part of the
replicated map, so they must still be free at a restart.

| Option | Verdict |
|---|---|
| Bind port 0 and keep the number | While a node is down, any outgoing connection or other cluster can take it. |
| A registry of port ranges | Shared state that outlives deleted clusters. |
| A loopback address per cluster, derived from the pool id, with fixed ports below the ephemeral range | Chosen. Two clusters collide with probability 1 in 16 million, and nothing is probed or stored. A program that listens on the wildcard address at one of these ports makes the node fail with a clear error. |

- Readiness is `sd_notify` to a socket of the launcher, so tests exercise the path that systemd uses, and nothing polls.
- A pid file holds the pid, the start time and the boot id, and signals go through a pidfd. The pidfd also tells
  when the last thread has exited; the zombie state of the main thread comes earlier, while locks are still held.
- A killed host's mount stays in place. If it were detached, a test's writers would continue into the local
  directory beneath it, and record those writes as confirmed.

Measured once on 32 shared cores, with 24 nodes and 1,000 idle mounts with 4 MiB journals on tmpfs:

| `up`, nodes | `up`, hosts | `status` | `down` | Idle cores, nodes + hosts | Host RSS (private), threads | Node RSS |
|---|---|---|---|---|---|---|
| 0.4 s | 7.1 s | 0.16 s | 0.7 s | 0.33 + 0.10 | 36 MiB (9 MiB), 2 | 48 MiB |
