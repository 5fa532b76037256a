# Review of the remaining allowances

These checks were relaxed after they had failed ([171](171-audit-findings.md), [173](173-second-audit-findings.md)), and no
second model had examined them. For each, a model that wrote none of them asked which fault would now pass.

| Change | A fault that it would hide | Verdict |
|---|---|---|
| A failed append may end at its first page boundary | A short write reports several pages as written, and only the first one survives. | Tightened: the record keeps all reported bytes, unless its host failed. A planted violation covers it. |
| `ESTALE` from `rm` on a cut-off host | Any spurious `ESTALE` near a fault, even a single cut link. The manual allows it only for something that was removed. | Tightened: it needs another `rm` of the same tree, or a concurrent loss of a journal. A planted violation covers it. |
| Clocks of separate machines are fitted with a drift | The fit is sound, since the error is measured after it. But that error had no limit, and a large one makes all calls concurrent. | Tightened: `check` fails above 20 ms. The recorded run had 1.3 ms. |
| A tree with changes in a lost journal need not be a prefix of them | None that is promised. Changes before the preceding drain are still required, published trees must be whole, and each file's content must be committed, exported or reported. | Kept. The salvage check accepts a digest under any path, so it cannot notice the loss of an empty file. |
| A second `open` before `mmap` | None: `ENODEV` is documented, and no check changed. [172](172-audit-review.md) agrees. | Kept |
| A run need not contain a check of visibility | None: the schedule with all faults waits for that case, and requires it. | Kept |
| The Raft test of stalled connections, and that of a surplus copy, refuse relays | None. With a relay their links are not cut, so the refusal restores their premise. Their bounds are unchanged, and the simulator runs with and without relays. | Kept |
| A failed node may cost 12 KiB of traffic in 100 s, not 6 | The search runs every 2 s by design, so the bound allows about 240 bytes for each. Without the backoff there would be up to 16 times as many. This is computed, not measured. | Kept |
| The refusal of a newer format uses version 1000, not 2 | A node that accepts exactly the next version. | Kept: the code compares for equality, so one value covers all. |
| The simulator drains before it checks the reclaimed space | None: a journaled removal has not reached the hive before. | Kept |
| `EINTR` from a `pwrite` outside the mount's PID namespace | It covered any write of such a process, also with `O_APPEND` or to a new file, and ended the process. So a call that failed for ever would pass. | Tightened: only a `pwrite` to a shared file may fail, and it is repeated up to 32 times. In 800 seeds, 18 calls were repeated. One needed four attempts, because growth waited 250 ms for a hidden reader. |

The "set-up fixes in new tests" could not be reviewed. No list names them, and no commit was found that shows them.
