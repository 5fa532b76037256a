# A repair left two names with one link

An independent tester (a model) accepted the loss of a rename on one shard, and ran `fsck --repair`. The file kept both names and
a link count of 1. Removing one name deleted it, and removing the other hung and ignored SIGKILL.

## Causes and fixes

The repair handled only too few entries. And the executor retried each conflict for ever, although after a loss some never end.

| State after a loss | Before | Now |
|---|---|---|
| A file has more entries than links | Not repaired | The link count rises. No name can be told to be the outdated one. |
| A directory has two entries, or another parent than its entry | Not repaired | One entry stays, and the parent follows it. |
| Directories form a cycle | Not repaired; a move into one never ended | One is linked into the root; the move gives `EIO`. |
| An entry names an unlinked inode | `unlink` never ended | It removes the entry; `rename` gives `ENOENT`. |
| A coordinator has lost a transaction | Its intents stayed for ever | Its next leader aborts them. |
| A coordinator's log is shorter than before | Participants refused its transaction numbers as ended | Each accepted loss starts a new range of numbers. |

The last four rows came from reading the retry loops. A healthy pool also has the conflict "the inode was unlinked", when another
host wins a race. So the executor takes an entry for dangling only if it reads it again after that conflict. The last two rows need rule
version 3 of the metadata commands.

Before the repair, removing one of the two names still deletes the file. The runbook says so.

Tests: `tests/unit/pool/namespace_repair_test.cc`.
