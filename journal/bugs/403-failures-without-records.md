# Four old failures whose records were gone

We tried to reproduce each, on a machine with a load average of 50 to 430.

| Failure | Attempt | Result |
|---|---|---|
| Two hosts' hashes differed after fsstress ([106](../decisions/106-fuse-hazards.md)) | `fsstress -n 1500 -p 4` on one host with 28 seeds, about 7,000 files in all. Then both hosts' sizes, bytes and `SEEK_DATA` ranges were compared. | No byte differed. In two further runs of seed 1, the writer reported one more data range at the end of one file, in which `cmp` found no difference. That is allowed, and changes a hash that includes the ranges, as the old one did. |
| "A frame is lost" ([252](../decisions/252-calls-by-path-after-an-eviction.md)), and a written frame in no listing ([173](../decisions/173-second-audit-findings.md)) | Audits with journal faults | The default seed passed. Seeds 9401 and 9403 were stopped after 290 s, before their checks. Seed 9401 then failed after 13 s, and we lost its message; a repeat passed. Neither cause is proved. |
| `test_power_cuts_lose_nothing_that_was_confirmed` under a sanitizer (132) | Seed 9402 under load, without a sanitizer | One run was stopped after 290 s, before its checks, and a second passed. Still unexplained. |

Our first comparison also reported different bytes. It read from the offset that its last `lseek` had left.
