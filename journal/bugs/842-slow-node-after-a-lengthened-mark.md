# A recovered node kept a lengthened mark that a slow one needed

**Found by** the developers (models), in [523](523-recovered-node-kept-the-only-mark.md). After one node of three had been slow twice, another with a link of 128 KiB/s was not marked.

**Fix.** A node whose routine probe of 16 KiB takes 100 ms, and four times the median, also takes a lengthened mark.
Successive marks then still took 2.4, 3 and 5 s. By the code, each round in which only the slow node probed the healthy one counted as a stall
of both, so most nodes seemed to stall. With only two probers, a high latency now counts as a stall only if it is an outlier.

**Cost.** Two nodes that are so slow only under load exchange the mark. Less slow ones still do not, and wait for its end.

**Test.** `test_a_slow_node_is_marked_right_after_another_has_recovered_twice`.
