# `gc --wait` failed after a slow node had settled

**Found by** an independent tester (a model). With five nodes and one slow link, it waited a minute for that node's repairs, and then named all other nodes.

**Cause.** Their surplus copies wait for the slow holder, and they give up after 15 s. The command reported these outdated replies.

**Fix.** If the last reply has no error but an earlier one has, all nodes settle once more.

**Cost.** A failing command can take twice as long, and repeats its scrub.

**Test.** `SettlingOutlastsTheRepairsOfASlowNode`.
