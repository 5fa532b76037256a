# A read returned zeros after another host had extended the file twice

Seed 31220 of `simulator --kind=kernel` failed with "word 0 of record 0" in an appended log, among 3,000 fresh seeds. Later changes have re-rolled it. No real kernel has shown it.

| Time, s | Event; the reader's host models Linux 6.1 |
|---|---|
| 57.595007 | A removal of pages ends, which permits the size 61,704. The file already has 62,096 bytes, so a second removal starts. The kernel's size is 61,384, below the last page at 61,440, so that removal does not spare it. |
| 57.595048 | The size rises to 61,704, beside the second removal. |
| 57.595764 | A reader gets the last page, padded from 62,096 on. |
| 57.595791 | The second removal drops it. A removal under readers records no drop, because it means to spare the last page. |
| 57.775 | Appends have raised the size without a wait, and the reader returns the padding. |

The removal compared the last page with the kernel's size at its own start. It now also uses the size that the preceding removal has permitted, which is the highest that can arrive meanwhile.
The seed passes with that change, and `FileUpdaterTest.RemovalKeepsALastPageThatAConcurrentSizeExposes` fails without it.

Sparing the last page always would delete the condition, but would add an eviction, with its open and its lookups, to each growth into a new page.
