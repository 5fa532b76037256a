# A waiting `chmod` reverted another host's ACL

Found by an independent tester (a model). A second one found the former owner's `chmod`.

## Symptom

Host 1's `chmod` waits for host 0, which removes a user from the ACL, syncs and closes. Afterwards the user has the entry again.

## Cause

The host turned the call into absolute values before its retry loop: the ACL with the new mask, the mode without set-ID bits, and the
mode that a new ACL implies. The check that the caller owns the file was as old. So a waiting `setfacl` restored set-ID bits, a waiting
`chown` reverted a `chmod` or kept a new set-user-ID bit, and a user's waiting `chmod 4755` applied after root had taken the file.

## Options

| Option | Outcome |
|---|---|
| Derive again in each attempt | Not exact: the leader recalls the owner inside an attempt, and the owner's records commit first. |
| Acquire the inode, and journal the change | Only a directory's sole writer may own it. |
| Refuse the request if the inode's version has changed | A `chmod` of a directory that many hosts fill might never succeed. |
| **Send the intent, and derive the values where the change applies** | Chosen. |

## Fix

`AttributeDerivation` is an extension of the request. `ResolveDerivation` turns it into values: on the shard for a request, and on
the owner just before it appends a record. So records stay absolute, and old log entries keep their effect. A change that only the
file's owner may make gets `ESTALE` if the owner has changed. The kernel then repeats a call with a path, and checks it again.

A tester of the fix found the same mistake for the group: the kernel keeps set-group-ID only for a member of the group that it has cached. So a change that
leaves that bit set also gets `ESTALE` if the group has changed, during the wait or unknown to the kernel.

The cost is a few bytes in each request. [450](450-permission-checks-of-waiting-name-changes.md) covers what a create inherits.

## Test

`test_waiting_attribute_changes.py`. Six of its cases show this bug on 0.2.0.

## Not changed

A user's waiting `truncate -s 0` still applies after root's `chmod 600`. It opened the file while that was allowed, and a descriptor keeps its access.
