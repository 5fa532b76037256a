# An emptied node never found its peers

An independent tester (a model) replaced all first nodes of a pool, and restarted it with one empty disk. That node's first map
named only removed nodes, and its peers waited for it, so no control leader sent it a newer map. In a second case, a reinstalled first
node founded an empty pool beside its restarting peers, and confirmed changes that were later gone.

Maps were only fetched, or sent by the control leader. A node that is not polled now also sends its map to a peer that has an older one. A sole
control voter waits for that map once it has heard such a peer ([340](340-restored-first-node.md)).

Tests: `test_emptied_node_gets_the_map_although_all_nodes_of_its_own_are_gone` and
`test_first_node_from_before_the_growth_joins_the_running_nodes[reinstalled]`.
