# Two refusals of a credential lasted for good

**Found by** an independent tester of the operator's tools.

**A node.** If `revoke-older` preceded the installation of a node's new file by a second, 12 of 40 `mkdir` calls never returned, with health `ok`. A call between two nodes had been refused, and the leader logged
that as the request's final outcome. The host took the outcome for a refusal of its own connection, and repeated the request, which returned it again. The leader now retries after such a refusal.
`test_calls_end_after_the_nodes_have_refused_one_of_them` shows it.

**A mount.** A running mount adopted any valid file of its pool, also another host's. Nodes accepted the new connections and refused each request on them, so the right file was never read again.
A process now ignores a file of another name or role, and logs that. `test_a_running_mount_ignores_the_credential_of_another_host` shows it.
