# Appending hosts take turns

A job that held a log open with `>>` kept its ownership, so another host's `>>` failed after 30 s.

| Option | Outcome |
|---|---|
| Yield to any writer, as descriptors with locks do | A host that then keeps the file makes the first job lose its lines, and a remote `unlink` of a live log succeeds |
| **Yield only to another appender** | Chosen. The acquisition and the recall carry a flag. |

The first version yielded between an open and its first write. The kernel had then taken an outdated offset, and a
test of file positions failed at its 45th append. A descriptor now keeps the ownership until its first write, for at
most a second.

The kernel splits a write above 1 MiB into requests, and no request marks the last one. The owner therefore takes the
inode lock before it yields, so that another host's bytes never land inside a write call.
