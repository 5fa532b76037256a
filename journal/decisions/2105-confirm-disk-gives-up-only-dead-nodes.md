# `confirm-disk` gives up only nodes that are down

Four bugs (1611 twice, 2101, 2102) had one form: the command ended a recovery in which a running voter had not responded yet. Each earlier fix closed one interval in which that could happen.

| Option | Outcome |
|---|---|
| Skip the replica for 2 s after the start of a refresh of its vote floor | It was built. It covers no first recovery, and so no missed split, and a longer delay defeats it. |
| Keep the higher of the old and the new floor | It covers no first recovery either, and a shard whose survivor then fails could never continue. |
| Wait for every node that sends heartbeats | A former voter that has removed its replica never responds, so the shard would wait for ever. A starting node sends no heartbeats until it has replayed its log. |
| Wait for every running node that has or will open a replica | Chosen. The node's report shows which replicas it has, and a refusal for lack of a handler shows that it is starting. |

The command also passes the nodes that it reaches itself, because a partition can hide the survivor from the confirmed node while `status` shows it as up. A node that was running at any time during the command is not given up by that command.

A command that still waits after 10 s exits 0 and names the nodes, as it already did for a silent successor. The response can depend on the confirmation of another node, as when the survivor needs a control leader to learn of a split. So a loop over the nodes must not stop at the first.

## A replica that returns too late

A node that was down cannot be told from one that is gone, so its replicas can still be given up by mistake.

| Option | Outcome |
|---|---|
| Keep it stopped until another confirmation | GC and all splits would stop whenever a dead node returns, and the manual promises that it rejoins with no command. |
| Hard links to the node's whole store | They pin the space of all replicas, and need a new operation in each disk implementation. |
| Copy the replica's rows to a store of their own | Chosen. It takes as much space as the rebuild frees. |

A chunk index is not copied, because the search of the containers and the recount rebuild it. The containers are not kept either: that would pin the node's whole capacity. So the copy has the names, attributes and extents of the abandoned files, but their chunks last only until GC has freed them.
