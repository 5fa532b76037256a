# Overlapping idle appenders starved another host

**Found by** an independent tester (a model). While one host started `sleep 0.9 >> log` three times a second, another host's `echo >> log` got `EBUSY` after 31 s.

**Cause.** A new appending descriptor does not yield until its first write, or for a second, so that its position is exact. Those periods never ended together.

**Fix.** After the host has declined recalls for that reason alone for 3 s, new appenders wait in their open until the release, for at most half a second past the last period. Giving them no period would have made their positions inexact.

The first version began at the first recall. A reviewing tester (a model) showed that each `job >>log 2>>log` then waited for its own first descriptor, and took up to seven times as long.

**Cost.** Such an open waits up to 1.5 s.

**Test.** `test_overlapping_idle_appenders_give_another_host_its_turn`.
