# A damaged stamp on a second disk prevented a node's start

**Found by** an independent tester (a model). A node should survive the loss of any disk but its first.

**Cause and fix.** Only an I/O error counted as a failed disk. Now a damaged stamp does too, and the node leaves that directory alone. It costs nothing.

**Left unchanged.** Damage to the version field cannot be told from a newer format, which a node must refuse.

**Test.** `test_a_node_starts_without_a_second_disk_whose_stamp_is_damaged`.
