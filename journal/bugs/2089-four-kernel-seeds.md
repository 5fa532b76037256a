# Four kernel seeds that failed while the schedules changed

Each change of the simulator gives a seed another schedule, so these numbers apply only to their commits.

| Seed | Symptom | State |
|---|---|---|
| 116 at 066e6876 | A host reported a loss without a cause. A writeback had got `EBUSY`, which now counts as a loss for `drain`. | No bug. The checker accepts a logged discard, and the seed then passes. The mount also logs a discard that follows an acknowledgement. |
| 85 at 066e6876 | A read got `ESTALE`. The kernel refused a lower size for over 4 s, while a node was down. | **Open.** The first guess was that the wait for the hive had used up those 4 s. With the limit counted from the first refusal, the read failed 0.8 s later, so that change was undone. [2423](2423-read-gets-estale-beside-a-waiting-truncation.md) fixes a case with this symptom. |
| 253 before 1618d209 | A restarted `stat` waited 11 s for a directory's lock, and got a second `ESTALE`. | **Open.** It is the known issue of restarted calls that wait for over 10 s. |
| 449, after the second reading | An append got `EINTR` although it stayed within one page. The preceding write had entered that page, and the mount had no proof yet that the kernel had stored its size. | **Open**, as a part of the known issue. The model, just narrowed to writes that enter a page, now excuses those that extend the file. Since [2420](2420-appends-refused-beside-readers.md), the mount reads the kernel's size before a refusal. |
