# `gc --wait` could leave surplus copies

**Found by** a developer (a model). `test_dead_node_is_replaced_within_its_rack_and_rejoins` failed in one of eight runs: `fsck` counted four replicas of ten chunks, just after the returned node had adopted chunks from a container.

**Cause,** from the log and the code. Settling drops surplus copies and then verifies the containers. That adopts a record again if its holders do not confirm it, as during a change of the map.

**Fix.** A node that has adopted a record settles once more.

**Cost.** That pass.

**Test.** Only the one above. No test forces the race.
