# A journal on tmpfs was accepted

**Found by** an independent tester (a model) of the administrator's tools. A mount took a journal on tmpfs, so `fsync` confirmed writes that the host's next reboot lost.

**Cause.** Nothing examined the journal's filesystem.

**Fix.** A writable mount refuses a journal on tmpfs or ramfs before it creates a file. The tests and benchmarks need such journals, and no option was to be added, so the exemption follows from where the files are:
inside the pool's directory, as in a local cluster, or on the filesystem of the configuration. A root filesystem in memory does not count, because a diskless host has its configuration there.

A read-only mount is exempt too. It confirms no write, and it lets an upgraded host replay the journal that it already has on tmpfs.

**Rejected.**

- An exemption for loopback addresses: the benchmarks on separate machines use none, and a real host can reach its pool through a local tunnel.
- An environment variable that the local cluster sets: it is an option by another name, and `mount.hivefs` runs with an empty environment.
- A refusal only for a new journal: an upgraded host would keep confirming writes into memory.

**What remains.** A RAM disk and an overlay over tmpfs are not recognized. A host that has both its configuration and its journal under `/run` passes for a benchmark.

**Tests.** `tests/system/test_journal_filesystem.py`.
