# A file for each metadata operation

**Problem.** Snapshots and quotas add a check or an effect to most operations. Rename was spread over four files, its inodes were
`participants[0]` to `participants[3]`, and booleans selected its path.

**Decision.** On the host, `client/operations/names/` has a file for each operation. `NameChange` is one attempt: it holds the locks,
the named participants and the caller's conditions, which had been four arguments of every method. On the hive,
`metadata/state/operations/` has each operation's plan, checks and effects. `planner.cc` and `step_effects.cc` only dispatch.

| Planned | Built | Reason |
|---|---|---|
| `metadata/operations/`, a layer of its own | A directory inside `metadata/state` | Evictions, intents and incomplete entries apply steps, and steps use incomplete entries. Two layers would include each other. |
| An enum of paths for rename | A function for each path, tried in order | A path can decline after a wait, so no value that is chosen in advance describes the outcome. Unlink's choice needs no wait, and is an enum. |

Behaviour is unchanged: 200 fresh simulator seeds, 40 with the kernel model and the history audit in a full pool passed before the merge.
