# A stalled mirror run gave an old name to a later tree

**Found by** an independent tester (a model), within an hour of the mirror's merge, by stopping `mirror run` with `SIGSTOP` at random moments while later runs finished. A second reader had seen the race and judged it too narrow.

**Cause.** Imports carry the run's epoch, but the requests that create, hold and remove snapshots do not. A run that stalled after recording its base found its snapshot expired, and took it again from the
present tree. A mount of that name then returned other files than the source's snapshot of the same name. With `--keep 1` the run also removed the real base, which now looked older.

| Option | Outcome |
|---|---|
| The run reads the state before and after, and removes a wrong snapshot | The wrong one is readable meanwhile, and stays if the run is killed. |
| An epoch in the cut | Exact, but it changes the requests and the log entry of every snapshot. |
| **The control leader checks, between the cut and its completion, that the name is still the base** | Exact, because a mirror never returns to an earlier base. |

## Other finds of the same examination

| Find | Fix |
|---|---|
| A run after an interrupted one finished only the older snapshot and exited with 0, so the manual's "run a last update, and promote" lost the later files. | A resumed copy is followed by a new one. |
| A project inside a scratch project has no path in the pool's snapshot, so the promoted mirror lacked it. | That nesting is refused. |
| One unreadable chunk stopped all updates, also after its file was removed, because each run resumed the same snapshot. | The failing run removes its snapshot. |
| `verify` failed on an intact mirror that stored one extent as two. | Extents are compared by the bytes that they map. Our first two tests passed without the fix: only a map of over 64 pages starts a segment at a truncation. |
