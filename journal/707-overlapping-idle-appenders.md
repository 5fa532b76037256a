# Overlapping idle appenders starved another host

**Found by** an independent tester (a model). While one host started `sleep 0.9 >> log` three times a second, another host's `echo >> log` got `EBUSY` after 31 s.

**Cause.** A new appending descriptor does not yield until its first write, or for a second, so that its position is exact. Those periods never ended together.

**Fix.** After the host has declined a recall for that reason alone, new appenders wait in their open until the release, for at most half a second past the last period. Giving them no period would have made their positions inexact.

**Cost.** Such an open waits up to 1.5 s.

**Test.** `test_overlapping_idle_appenders_give_another_host_its_turn`.
