# `sendfile` returned zeros after a throttled write

Seed 20095 of `simulator --kind=kernel` failed with "has a zero at offset 266", among 3,000 fresh seeds. Later changes have re-rolled it. No real kernel has shown it.

| Time, s | Event; the host models Linux 6.12, and the file's writer is cached |
|---|---|
| 10.519 | A write of 266 bytes has been throttled for 150 ms, so the mount starts to drop its page. That drop waits for the write's page lock. |
| 10.869 | The write is answered, and its caller reads the page back. |
| 10.871 | A new thread takes that padded page for `sendfile`, without a request. The drop now removes the page. |
| 10.932 | The next write extends the file. It has waited only for the threads that have sent requests, because the reader's descriptor is tracked. |
| 11.098 | The new thread compares its offset with the size, and sends the padding. |

This is an instance of a known issue: the wait misses an unknown thread's splice on a tracked descriptor. The workload avoids that race before Linux 6.12, but not beside a throttled writer.

A throttled write now makes the file's read-only descriptors untracked, so growth waits for all threads. The scan takes 5 to 30 ms, and the write has already waited 150 ms.
`FileUpdaterTest.ThrottledExtensionWaitsForAnUnknownReader` covers it.

Deleting the tracked mode would close the whole issue. But each append of hosts that take turns beside a reader, and each growth after a truncation, would then need that scan. That was not measured.
