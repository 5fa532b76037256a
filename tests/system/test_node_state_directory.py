"""A manual `node run` finds the records of the systemd unit, and those of 0.2.0."""

import os

import pytest

from harness.commands import HIVEFS, run_command

SCRIPT = """
cd "$1"
mount -t tmpfs none /etc
mount -t tmpfs none /var/lib
ln -s "$PWD/config/node-0" /etc/hivefs
rm -f config/node-0/*.{disks,generation,authority}
mv node-0 disk
mkdir node-0 /var/lib/hivefs-node
mount --bind disk node-0
STATE_DIRECTORY=$2 "$0" node run --config config/node-0/node.toml &
until compgen -G "$2/*.authority" && compgen -G "$2/*.disks"; do kill -0 $!; sleep 0.1; done
kill $!
wait
umount --lazy node-0  # The kernel releases the files of an io_uring after its process has ended.
timeout 10 "$0" node run --config config/node-0/node.toml
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="unshare needs root")
@pytest.mark.parametrize("state_directory", ["/var/lib/hivefs-node", "/etc/hivefs"])
def test_a_manual_run_refuses_an_unmounted_first_disk(start_cluster, state_directory):
    cluster = start_cluster(nodes=1, hosts=0, replicas=1)
    cluster.kill("node-0")
    command = ["unshare", "--mount", "bash", "-ec", SCRIPT, HIVEFS, cluster.directory]
    result = run_command(*command, state_directory, check=False)
    assert result.returncode == 1 and "not mounted" in result.stderr, result.stderr
    assert not os.listdir(cluster.directory / "node-0")
