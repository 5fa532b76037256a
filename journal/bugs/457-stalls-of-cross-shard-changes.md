# Not reproduced: stalls of 5 s in changes across directories

An independent tester (a model) saw mixed links, removals and renames stall for 5 s in 2 of 7 runs, with no fault. That equals `kVoteTimeout`.

We ran such loads on three hosts with two to four threads each, in fixed directories and in new ones that were also moved and removed.
None of about 129,000 operations in 145 s took over 1.5 s, so nothing is changed, and no test shows it.

One cycle is possible by the code, and unconfirmed: a vote recalls an owner while its transaction has intents on other shards, and a record of
that owner cannot commit beside a conflicting intent. Two such transactions would wait for each other until the timeout.
