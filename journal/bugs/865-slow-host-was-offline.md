# A host with a long round trip was listed as offline

**Found by** an independent tester (a model). With a round trip of 1.2 s the host committed, but `host evict` and `host forget` needed none of their flags.

**Cause.** A node waited one second for the host's status, and the commands took a missing status for a missing host.

**Fix.** The connection's failure detector decides, whose timeout grows with the round trip. A host whose call has neither failed nor ended after 3 s is connected, with an unknown backlog.

**Cost.** `status` and `host list` can take 3 s. `QueryHostsReply` has an extension.

**Test.** `test_a_host_with_a_long_round_trip_is_not_evicted_or_forgotten`.

**Regression,** found by a reviewing tester (a model). A writer whose status was late matched no warning, and was missing from `hivefs_pool_offline_writers`. `host_offline` and that metric include it again.
Test: `test_status_warns_of_a_writer_whose_status_is_late`.
