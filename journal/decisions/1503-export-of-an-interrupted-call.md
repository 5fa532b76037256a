# 1503: The audit rejected the export of an interrupted call (no bug)

**Symptom.** `test_promises_hold_under_journal_faults` failed once: after a power cut and an eviction, the exported image had a content that was "never written",
427,164 bytes long. That run's records were not kept.

**Experiment.** Six audits ran only that episode, with unaligned copies made twelve times as likely. In 66 evictions, five exports were rejected in this way. Each equalled a predicted prefix of
that host's last call, four copies and one `pwrite`, which had waited 0.2 to 0.5 s and then failed with the power cut. That the first failure had this cause is an inference.

**Cause.** Since [1442](../bugs/1442-space-for-accepted-writes.md) a write request waits for journal space. A call of several requests can therefore stop between two of them for as long as
its host is cut off, while the journal holds the first. The result is a prefix of the writes, as promised. The audit's reads already accepted it, but its check of exports did not.

**Change.** An export may be a predicted prefix of a call that has failed on that host since its last drain. It then includes every earlier write. A prefix of a call that succeeded is still a violation.
A second reader (a model) found two gaps in the first form, which also accepted the prefixes of other hosts and of earlier episodes, and prefixes that were committed instead of exported. Both are closed.
