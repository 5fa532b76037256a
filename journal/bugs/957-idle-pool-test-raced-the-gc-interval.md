# A test raced the GC interval

**Found by** a developer (a model). `test_idle_pool_frees_the_containers_of_a_restarted_node` once timed out on a busy machine.

**Cause.** The epoch that a restarted node requests starts at the end of `gc_interval`. Its default of 60 s equalled the test's timeout, and the logs of that run show a margin of about 3 s.

**Fix.** The test sets `gc_interval` to 5 s. An idle pool still starts no epoch without the request.
