# 110: Four faults that had been accepted

Each had been documented as a limit, and two were excused by a checker. Each now has a directed test
that fails on the earlier code, and both checkers are strict again.

## A power cut during a handshake gave stale opens for 5 s

A restarted machine resets a connection only when a segment arrives for it. A host that awaited a
handshake message sent none. Reading the code showed a second case: after an unanswered ping,
requests are suspended, so a node that stalls and then loses power had the same effect.

| Option | Cost | Result |
|---|---|---|
| A shorter handshake timeout | Fails handshakes in a replay storm | Rejected earlier |
| A second, hedged handshake | Up to 2,000 more signatures on a node that is already slow; misses the ping case | Not built |
| Send something on the same connection | One frame every 375 ms while a peer is silent | Built |

Inside the TLS handshake no frame can be sent, so TCP keepalive runs there, at its minimum of 1 s. That
is below the 1.8 s after which an owner counts as silent. The test on real sockets imitates a power
cut with `TCP_REPAIR`, which closes a socket without a segment.

The change broke a router test by shifting its random numbers. Its shard map had no node names, so the
host asked a random address for each new map, and the test had passed by chance. The map now has names.

## Failed mounts hid that a journal was restored

An epoch only counts mounts, so two copies of a journal can reach the same number, or pass each other.

- *Count only mounts that registered.* Registration is not atomic across shards.
- *Keep two tokens, and rotate them once all shards have the newer.* Constant space, but a copy made
  between a rotation and its confirmation stays unrecognized.
- *Keep the random nonces of the last 128 mounts in the superblock.* A shard whose registered nonce is
  not among them has seen another copy. Built. It adds at most 1.2 KB to a registration. After 128
  consecutive mounts that never reach a shard, a true journal counts as outdated, which loses nothing.

## An eviction dropped confirmed renames

They were only in the mount's log. Applying them is wrong, because other hosts may have used the names
since. The eviction already retains every file that the host owned, so the renamed file is now exported
under its new path. Removals and directory renames have nothing to export; a text file lists all such
changes. Its first location, beside the export directory, broke a test that expects only directories in
`lost+found`, as an operator's script would.

## The mark of an unreadable uncommitted chunk was only in memory

After a second restart the leader answered `stored`, and the host dropped the only intact copy. Verifying
all staged bytes at each start would be stateless, but lengthens every restart and misses a transient
read error. The mark is now flushed before the entry is replicated without the bytes.
