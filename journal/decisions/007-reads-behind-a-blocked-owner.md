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

## The exception for a full pool was a wrong answer too

It returned the old version after 20 s although both hosts were connected. The stale lookup had bought
little: the `unlink` that followed it waited another 20 s and failed with `EBUSY`.

| Option | Outcome |
|---|---|
| Answer the lookup with old attributes, and fail only `open` | `stat` would give a wrong size |
| **Fail the lookup with `ENOSPC`** | Chosen. `rm -r` reports the file and continues, after 1 s instead of 40 s. |

The owner reports that it is out of space once a record has waited for 5 s in a full pool. The shard still
gives each recall 1 s, in which an inode with nothing to commit is released.

Reading the code showed two more stale answers. With its journal full too, the owner answered the recall
with an error, which the shard took for silence. And a listing omitted a file that had been renamed before
its upload. Failing that listing would stop `rm -r` for the whole directory, so it now has the name.
