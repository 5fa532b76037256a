# File locks with one writer at a time

## Problem

Lock files and SQLite keep one file open for writing on several hosts, but write ownership is
exclusive from `open`, because a store to a mapping cannot be refused later.

## Decision

An open that changes nothing succeeds without ownership if a live owner declines. It is a direct-I/O
handle, which cannot be mapped shared, and its first write acquires. An owner whose writable handles
have all used locks yields while it holds none. `models/ownership.pml` checks this in 27,278 states,
and finds a violation for each of seven removed rules.

Yielding for every handle was rejected: two hosts that append without locks would interleave
silently, and an owner that had just yielded could not write while cut off.

Every lock call is one Raft entry on the inode's shard, also between processes of one host. Keeping
the locks of an owned file on its host would speed up single-host SQLite, but needs a handover of
locks at each release. It is not built.

## What the model missed

It has no failures. The simulator found a lost update: A locks, writes, syncs, unlocks, and loses
power before its commit. B locks, reads the last committed version, and waits to write. A returns,
and B's write succeeds on top of bytes that it never saw.

| Fix | Covers | Cost |
|---|---|---|
| No lock is granted while the file's owner is silent | The locked file | The lock is unavailable meanwhile |
| An exclusive unlock first commits all of the host's earlier changes | Other files that a lock file protects | One commit, or the host's whole backlog |

Both are in. The kernel ends a `flock` lock only after `close` has returned, so the first version
also committed inside `close`, without a bound. That hung a cut-off host at its next `exec`, because
each child closes its copy of the descriptor. That wait is now 100 ms at most.

The simulator also found a healthy owner that counted as silent: after a node's power cut, a host
that sent it nothing kept a half-open connection, so no recall arrived. A host now renews its lease
twice a second on each shard where it owns an inode.
