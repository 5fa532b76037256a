# A busy appender starved other hosts

**Found by** an independent tester (a model): beside a host that appended each millisecond, another host's append took 20 s and 51 s.
That script passed in our first run. Repeating its append showed waits of 23 s, and of 59 s beside a loop with no pause.

**Causes.** Both come from reading the code. They were fixed together, so their shares are unknown.

1. A throttled write pins the ownership while it waits. The owner declined a recall whenever it saw a pin, although the release takes
   the inode lock, which waits for that write.
2. After a release, the former owner's next write asked for the file at once. The other host's request first needed the
   reply to its recall and a revocation, so it usually lost, and then backed off.

**Fix.** A pin is checked only under the inode lock. A host that has yielded waits before it asks again: twice as long as its release
took, between 2 and 500 ms. Only fairness depends on that time.

A queue of acquisitions on the leader would be exact. But a recall waits for the owner's unanswered acquisitions, which could then be
queued behind that recall.

**Cost.** Hosts that alternate without a pause wait that long at each turn.

**Test.** `test_a_busy_appender_gives_another_host_its_turn` in `test_yielding_owners.py`.
