# The baseline

Commit `b3e5aaa12042f4534b4f80c447d52c31b9dd24a1`, tagged `baseline`, is the first that has the demo,
the CI script and the benchmark, and passes `tests/system/test_main_job.py` and
`test_mount_errors.py`: real trees and images across restarts, deduplication, node kills at 3 and 24
nodes, replay after SIGKILL, and clear errors.

Three runs of `bench/main_job.py --size 2GiB` with `HIVEFS_PROGRAM` set to that build. The machine
had 32 vCPUs of AMD EPYC and ran nothing else; 3 nodes and 4 hosts shared one virtio disk.

| Row | Committed GB/s | Hive CPU s/GB | Host CPU s/GB | Verified read GB/s | Longest lag |
|---|---|---|---|---|---|
| 4 mounts, 0% duplicates | 0.211, 0.285, 0.236 | 9.1–9.8 | 3.2–3.5 | 1.4–1.8 | 5.5 s |
| 4 mounts, 80% | 1.361, 1.312, 1.294 | 2.3 | 2.0–2.1 | 3.0–3.9 | 1.1 s |
| 4 mounts, 100% | 4.086, 2.965, 4.664 | 0.7–0.8 | 1.4–1.5 | 4.2–4.9 | 0.08 s |
| One stream, new | 0.314, 0.328, 0.346 | 8.8–9.3 | 3.1–3.3 | 1.3 | 1.7 s |
| One stream, duplicate | 1.435, 1.673, 1.459 | 1.0–1.3 | 1.3–1.4 | 1.6–1.9 | 0.02 s |
| 8 MiB frames | 0.200, 0.218, 0.217 | 12.8–13.9 | 3.5–3.7 | 0.6 | 0.08 s |
| 4 KiB write calls | 0.081, 0.085, 0.078 | 21–23 | 13–14 | 0.8–0.9 | 0.01 s |

Four writers of new data were slower than one. That disk seems to throttle after a few GB. The rows
with four mounts may include a stall of 1 s at the first create, which was found and fixed later.
