# Checks that the reports of losses had loosened

An independent tester (a model) compared the tests with those of 0.2.0. A drain now reports more losses and keeps reporting them
([382](382-drain-after-a-loss.md)), so the earlier checks could not return unchanged.

| Check | Was too loose | Now |
|---|---|---|
| The simulator's drains and acknowledgements | Any host's salvage excused a final `EIO`, and one fault excused all later reports. | The host itself must have had a fault, and a salvage, refusal or replaced journal since its last successful drain. |
| The history audit | A log line excused a report in any episode. | Only a mount that ran during its eviction may report a loss without an export or a damaged file. A plain drain must succeed after the acknowledgement. |
| An open during a replay with refused records | It had gained `O_TRUNC`. | A second test opens without it, and requires `EIO`, and then the committed content. |
| Two of five voters fail | It no longer required a backlog. | It does, beside the bound on its age. |
| A duplicate between damage and scrub | Removed | Both files are healed or both give `EIO`, `fsck` agrees, and a rewrite heals them. |

The audit still cannot notice a lost empty file ([194](../decisions/194-review-of-allowances.md)). `ANewEmptyFileAndAnEmptiedOneAreExported` covers that case.
