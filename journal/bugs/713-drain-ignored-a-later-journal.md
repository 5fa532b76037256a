# `drain` ignored a later journal of its host

**Found by** an independent tester (a model). One boot lacks the journal's disk, and syncs data to a new journal. After a crash the first journal returns, and `drain` exits 0.

**Cause.** Only the registration of a new journal looked for the host's other ones.

**Fix.** Each registration does. An older journal only watches the other, as in [502](502-earlier-mount-ended-later.md). Recording a loss would need an acknowledgement after each power cut of a host with two mounts.

The first version forgot an acknowledgement at the next mount, which a unit test and 5 of 250 seeds rejected. The journal now keeps it until a registration finds no such journal. A third journal that appears before then is still missed.

In seed 1422 a swapped disk took a later journal away, and the simulator repeated the drain, which now rightly fails, for ever. It now acknowledges that error too, on a host that has had a journal fault. A reviewing tester (a model) judged that weaker: it should require a new cause since the last successful drain.

**Cost.** Each registration lists the shard's journals.

**Test.** `test_a_drain_fails_while_a_later_journal_has_a_backlog`.
