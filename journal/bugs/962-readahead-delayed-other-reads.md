# Readahead delayed other reads on a slow link

**Found by** a model, as a lead. On a link of 1 MiB/s, a small read beside a sequential one took up to 40 s.

**Cause.** The window grew to 48 MiB whatever the rate of the link, and later replies queue behind it.

**Fix.** A window is at most 4 MiB plus two seconds of the host's recent downloads. The reader's own rate would not do, because it consumes a whole window at once when a late chunk arrives.

In simulation, the small read took 17 to 39 s before (6 runs), and at most 7.5 s after (16 runs). The sequential read was no slower.

**Cost.** After a pause of a few seconds, readahead starts again from 4 MiB. The limit is for each stream, so many streams still queue more.

**Test.** `ASequentialReadFillsASlowLinkAndDelaysOtherReadsBriefly`.
