# A salvage waited for a reply from the crashed mount

**Found by** a developer (a model), in the duration of a unit test. It crashes a salvage after 0, 0.5, 1 ms and so on until one completes, and had grown from 5 s to over 130 s.
It was first divided into 16 parts, on the wrong assumption that each crash slows the later ones.

**Cause.** Since [713](713-drain-ignored-a-later-journal.md), each registration pinged the host's other undrained journals. After a power cut, the nodes still have the connections of the old id,
so the registration of its successor waited for the ping's timeout of 1.8 s. The test then needed thousands of crashes to pass that wait.

**Fix.** Only the registration of a new journal pings. For any other, both outcomes of the ping gave the same reply. The test is undivided again.

**Cost.** None.

**Test.** `ExportTest.ASalvageAwaitsNoReplyFromTheCrashedMount`.
