# A recovered node kept a lengthened mark that a slow one needed

**Found by** the developers (models), in [523](523-recovered-node-kept-the-only-mark.md). After one node of three had been slow twice, another with a link of 128 KiB/s was not marked.

**Fix.** A node whose routine probe of 16 KiB takes 100 ms, and four times the median, also takes a lengthened mark.

**Cost.** Two nodes that are so slow only under load exchange the mark. Less slow ones still do not, and wait for its end.

**Test.** `test_a_slow_node_is_marked_right_after_another_has_recovered_twice`.
