# Three cases that no process can recognize (open)

**Found by** independent testers and the developers (models): [340](340-restored-first-node.md), [620](620-replicas-that-a-map-omits.md), [622](622-first-map-from-a-revoked-node.md) and [722](722-restore-undoes-revocations.md).

A process acts on its disks, its clock and the messages that it receives. For each bad run there is a good one in which all three are equal, and in which a promise requires the same action.

| Bad run | Good run | Promise |
|---|---|---|
| Machines are stopped and copied. The pool grows. The copies start at time T, and reach no later node. | The machines stay off until T. | A pool serves after a power cut with no command. |
| The same, with a revocation instead of the growth. The revoked host connects. | The machines stay off until T. The host connects. | The same. |
| A node is revoked while it is down. It starts, and a new process reaches only it. | Nothing is revoked, and the other nodes are down. | `status` and `confirm-disk` work without a quorum. |

In the third case a mount could wait for a majority of its configured nodes. But whoever holds the revoked key can send a map in which the others were removed, and one remaining configured node must suffice for a host.

**Inputs that we considered.** A gap in the clock is also that of a power cut. File birth times and inode numbers survive the restore of a disk image. A host that has seen a later map could refuse the old one, but any other host still writes. Each complete remedy needs state outside the backup, such as a witness service or a hardware counter, or a command after every start.

**Tests.** The expected failures in `test_known_issues_revocation.py`, and `test_first_machine_from_before_the_growth_waits_for_the_other_nodes`.
