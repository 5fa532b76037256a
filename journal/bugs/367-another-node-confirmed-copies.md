# A node confirmed copies for another whose address led to it

**Found by** an independent tester (a model), who made a holder's address lead to another node. A voter then dropped a copy
that the pool needed.

**Cause.** As in [424](424-address-of-another-node.md), the answer from an address counted as that of the node in the map.
One holder confirmed its copies twice, so all holders seemed to have the chunk. A read likewise took two answers of one node
for proof that no replica had an intact copy, and gave `EIO` where it should wait.

**Fix.** The replies to `ConfirmCopies`, `Read`, `Locate` and `Settle` name the answering node, and another node's reply counts as
a failed call. The other calls by address were read for the same mistake:

| Call | Why it is safe |
|---|---|
| Raft messages, node reports, `fsck` listings | They already name the node. |
| Digests | A replica gives the digest of a marker once. |
| Snapshot pages | They hold committed state, and the leader then probes the intended node. |
| Probes and space reports | They affect only timing. |

**Cost.** A node id in each of these replies.

**Test.** `HolderDoesNotAnswerForAnotherWhoseAddressLeadsToIt`. Without the checks, the voter keeps 0 of 3 copies, and the read fails.
