# An unsynced append that a power cut removed looked like a wrong read

**Found by** a developer (a model), in one recorded history with faults. Its checker reported that a `sendfile` had returned 16 bytes that the final file lacks.

**Cause.** The checker, not the filesystem. It compares each read of an appended file with the final content, also across a crash of the reader's host.

| Time | Event |
|---|---|
| 0 ms | An append of 16 bytes begins on host 1. It waits for the ownership, and returns after 13 ms. |
| 27 ms | A `sendfile` on host 1 begins. It returns those bytes at their correct offset, after host 0's appends. |
| 30 ms | The power cut of host 1 begins. The writer has not synced, and its `close` gets `ENOTCONN`. |
| 2.2 s | Host 0 appends at that offset. |

The append was [not durable](../../docs/reference/semantics.md#durability). The reader's `close` does not sync for another descriptor's writes.

**Search for the race of the last page.** Appenders on two hosts took turns beside `read` and `sendfile` callers with held, reopened and inherited
descriptors, on busy cores and without faults. In 70 s, with about 1,700 changes of the appending host, none of 16 million calls returned a wrong byte.
The [known gaps](../../docs/reference/known-issues.md) remain, and no run on real mounts has shown them.

**Fix and test.** None: the read was correct.
