# Growth did not wait for the reader of a page beyond the size

**Found by** our own simulator. The kernel-visible seed 6440149 read zeros on a build with the attempt of [645](645-growth-behind-a-cached-write.md), whose code was not the cause. No run on real mounts has shown this.

**Cause.** A `READ` that raced with a truncation cached page 1 as zeros, beyond the size. A read call took that page, and was descheduled before it took the size.
Another host then extended the file. The mount evicted the last page, page 0, concluded that no call held any padding, and dropped page 1 without
the wait of [303](303-readers-of-a-dropped-last-page.md). The reader took the new size, and copied the zeros.

**Fix.** While pages beyond the size may be cached, an eviction does not release the readers. With only this change, the seed's log is the same up to that growth, which now waits 284 ms for the reader.

**Cost.** The first growth after a truncation probes each thread that has read the open file, and can wait 250 ms for one that `/proc` hides.

**Test.** `FileUpdaterTest.GrowthWaitsForTheReaderOfAPageBeyondTheSize` fails without the fix. Later commits have changed the seed's schedule.
