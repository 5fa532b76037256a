# Two heuristics of fsync are removed, and three aborts

The figures are those of [142](142-request-latency.md); nothing was measured again.

| Heuristic | Without | With | Decision |
|---|---|---|---|
| A predicted fsync starts at the preceding write | p50 0.269, 0.269, 0.293 ms | 0.260, 0.269, 0.286 | Removed. The ranges overlap, on the 8-core machine too. |
| A bulk flush waits for the hive | 7.9, 5.9, 8.5 ms for duplicates; 31 to 47 for new data | 5.0, 5.1, 5.0; 61 to 66 | Removed. It lost more on new data than it gained on duplicates, and made fsync depend on the hive. |

## Aborts of the mount

Each was an assertion whose premise another task could break.

| Assertion | Cause | Change |
|---|---|---|
| A record's shard is registered. | `mkdir` placed a directory on a shard whose reply to the registration was still in flight. | A reservation waits for the registration. |
| A released file has no changes. | The limit on stream tails started a join after the flush had fixed its last change. | A flush covers a join that its own batch causes. Repeating the drain until the file is clean would never end beside a writer. |
| An uploaded chunk has a journal location. | A small batch is loaded twice, and the first load had found the damage. | It is an error of that upload. |
