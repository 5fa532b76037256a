# Reads behind an owner that answers but cannot commit

A reader's recall gave up after 20 s, and the read returned the last committed version. So an outage
of one chunk shard or one link, if it lasted, broke close-to-open although both hosts were up. The
history audit had shown the wait, with faults of up to 14 s; the stale read was found in the code.

| Option | Outcome |
|---|---|
| Count such an owner as silent after 2 s, as one that is cut off | Every slow election of a chunk shard would give stale reads |
| Always wait | In a full pool, `rm -r` would stop at the first such file and never free the space that it waits for |
| **Wait, unless the owner reports a full pool** | Chosen. A fault costs time and not a right answer. |

Changes still give up after 20 s with `EBUSY`, and the reaper and the re-chunker still move on.
`BlockedOwnerTest` fails without the change.
