"""Which local addresses a node listens on."""

import os

import pytest

from harness.commands import HIVEFS, run_command, run_hivefs

# In namespaces of its own, where 192.0.2.1 stands for the address by which others know the machine.
SCRIPT = """
mount --bind "$1/hosts" /etc/hosts && ip link set lo up && ip address add 192.0.2.1 dev lo || exit
"$0" node run --config "$1/pool/config/n1/node.toml" 2>"$1/log" >&2 &
trap 'kill $!' EXIT
until grep -qs 'is serving' "$1/log"; do kill -0 $! || exit; sleep 0.1; done
for address in 127.0.0.1 127.0.1.1 192.0.2.1; do (: </dev/tcp/$address/7400) && echo $address; done
true
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create namespaces")
@pytest.mark.parametrize(
    "host, expected_addresses",
    [
        ("own-name", ["127.0.0.1", "127.0.1.1", "192.0.2.1"]),
        ("localhost", ["127.0.0.1"]),
        ("127.0.1.1", ["127.0.1.1"]),
    ],
)
def test_node_is_reachable_under_its_name(tmp_path, host, expected_addresses):
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\n127.0.1.1 own-name\n")
    flags = [f"--node=n1={host}:7400", "--replicas=1", f"--data-directory={tmp_path}/data"]
    run_hivefs("init", tmp_path / "pool", *flags)
    result = run_command("unshare", "--mount", "--net", "bash", "-c", SCRIPT, HIVEFS, tmp_path)
    assert result.stdout.split() == expected_addresses
