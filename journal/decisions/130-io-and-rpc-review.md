# Review of `src/io` and `src/rpc`

## Problem

Nothing had checked what these layers assume about Linux, OpenSSL and RocksDB. The fault tests cannot:
they replace the very calls whose behaviour is assumed.

## Faults found

| Assumption | Reality | Change |
|---|---|---|
| An `RWF_DSYNC` direct write makes the new file size durable. | Not on ext4 before Linux commit 91562895f803 (6.7, later backported). Container appends are such writes, so a rack's power loss could have cut confirmed chunks off every replica. Found by reading; the test kernel has the fix. | An append is followed by `fdatasync`. The test models the old kernel. |
| A dead peer's connection ends. | Only when something is sent on it. A node never sends on an idle bulk connection, so each power loss of a host leaked one, until the limit of 16,384 refused all hosts. | TCP keepalive on every socket. |
| A refused connection means that our credential is wrong. | One node with an expired credential or a wrong clock refuses too. The router returned the error and kept the route, so a follower could fail every call to a shard. | The router tries the other replicas first. |
| Limits per connection bound a node's memory. | 2,000 connections could hold 384 MiB each. | One budget for all hosts, below. |
| io_uring fails only as the system call would. | It returns `ECANCELED` when it cannot start a worker thread, and the Raft log would have ended the process. | The operation is repeated on a thread. No test provokes this. |

The extra `fdatasync` has no measurable cost: 7.42, 6.89 and 6.88 node CPU s/GB for new data against
11.2, 6.88 and 6.85 before, alternating on an idle machine whose hypervisor was busy in the first pair.

## The memory budget

| Option | Verdict |
|---|---|
| Stop reading connections while the budget is exhausted | Pings stop too, so an overloaded node looks dead. Handlers that wait for another host's request would deadlock. |
| Refuse every request while it is exhausted | One host could lock out all others. |
| Refuse a request only if its connection also exceeds an equal share (chosen) | Small requests always pass. The bound is twice the budget. |

The check precedes the allocation, and a refused payload is read and discarded. The first version
missed that small reads which are admitted together all produce large replies. Those are now dropped
beyond a second budget, and the caller retries.

## Checked and correct

- AES-GCM keys are updated after 2^23 records; RFC 8446 permits 2^24.5.
- Short reads and writes are continued. `IOV_MAX` is respected.
- After a failed sync no caller trusts a later one: the log ends the process, the journal stops, and a
  container is sealed.
- The OpenSSL error queue is cleared before each handshake call, and no `SSL` object changes threads
  during one.
- RocksDB iterators check their status and own their upper bound.

## Left as it is

`CreateDirectories` does not sync the parent of a directory that already exists. That matters only if a
process is killed between its `mkdir` and the next call, and the power then fails before writeback.
