# Health was `ok` after an accepted loss

The developers (models) had recorded in the runbook that files may lack chunks with health `ok`.

A chunk shard cannot tell such a chunk from one that is prepared and not yet uploaded; only an audit can. So the node on which the
operator accepted the loss now audits the pool after the recount, and reports `data_lost` until an audit finds no missing chunk and no
namespace error. The warning does not delay a rolling restart.

A tester of the fix (a model) restored a node with `--replicas 1`. Its shards counted the loss by themselves ([348](348-inode-numbers-after-a-restore.md)), so no
audit ran. Such a loss now sets a bit of the term, which starts the audits too. The bit also keeps a current disk that returns later from being
rebuilt, since no operator has given it up.

The audits take at most a tenth of the time, and delay GC while they run. The warning is absent while that node is down, and ends with its removal.

Test: `test_health_is_degraded_until_the_files_that_lost_chunks_are_deleted`. The setup of two tests of replica comparison
deletes an entry and accepts a loss, so it now ignores this warning.
