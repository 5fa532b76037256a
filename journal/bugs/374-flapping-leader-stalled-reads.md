# A leader with a flapping link stalled reads for 12 s

**Found by** an independent tester (a model), in the unreleased fix of [369](369-leader-deposed-by-its-own-load.md). One node of three
was cut off from its peers every 20 s, while hosts still reached it. Reads took 1.5, 2.3, 3.7, 6.6 and then 12.1 s.

**Cause.** The time until a step-down doubled after every loss of the quorum, up to 11 s, and hosts wait at the old leader until then.

**Fix.** Another node's leadership shows that the step-down was right, and resets the time. Its limit is now 5.6 s, so that reads
end within 10 s in the remaining case too.

**Cost.** None was seen: the congested leader of 369 still finishes at the same ten rates.

**Test.** `LeaderThatIsReplacedRepeatedlyStepsDownAsPromptlyEachTime`.
