# A manual `node run` missed the unit's records

**Found by** an independent tester (a model). It started and wrote below an unmounted first disk that the unit refused.

**Cause.** Only systemd set the state directory. A manual run used the directory of `node.toml`, so it also lacked the disk generation and the authority.

**Fix.** A run with the file `/etc/hivefs/node.toml`, under any name, uses `/var/lib/hivefs-node`, unless that is absent and cannot be created.

**Cost.** A container with that configuration path must keep `/var/lib/hivefs-node` on a volume.

**Test.** `test_node_state_directory.py`.
