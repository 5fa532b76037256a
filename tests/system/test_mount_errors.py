"""Each mistake gets an error that names its cause, and damages nothing."""

import contextlib
import json
import socket
import ssl
import struct
import tomllib

import pytest

from harness.commands import run_hivefs, wait_until
from harness.files import MIB, generate_bytes, hash_file, write_file
from harness.releases import NEWEST_LEVEL

FRAME_HEADER = struct.Struct("<IIIIQ")  # docs/development/formats/wire.md
WIRE_VERSION = 3
HELLO_PAYLOAD = bytes([1, NEWEST_LEVEL])  # One field: the feature level.
HELLO_FRAME = FRAME_HEADER.pack(0x45564948, len(HELLO_PAYLOAD), WIRE_VERSION, 0, 0) + HELLO_PAYLOAD
REQUEST_FRAME_TYPE = 2


@pytest.fixture(autouse=True)
def verify_existing_file(cluster, mounts):
    expected_hash = write_file(mounts[0] / "file", generate_bytes(MIB))
    yield
    cluster.up()
    assert hash_file(mounts[1] / "file") == expected_hash


def read_node_addresses(cluster):
    return tomllib.loads(cluster.admin_config.read_text())["nodes"]


def get_host_credential(cluster):
    return cluster.get_config_path("host-0").with_name("host.pem")


def run_failing_mount(directory, nodes, credential, journal):
    """Returns the error message."""
    config = directory / "host.toml"
    config.write_text(f'nodes = {json.dumps(nodes)}\ncredential = "{credential}"\n')
    mount_point = directory / "mount"
    mount_point.mkdir()
    flags = [f"--config={config}", f"--journal={journal}", "--journal-size=64MiB"]
    result = run_hivefs(
        "mount", mount_point, "--foreground", "--connect-timeout=1s", *flags, check=False
    )
    assert result.returncode == 1
    assert not mount_point.is_mount()
    return result.stderr


def test_wrong_address(cluster, tmp_path):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed_socket.getsockname()[1]}"
        message = run_failing_mount(
            tmp_path, [address], get_host_credential(cluster), tmp_path / "journal"
        )
    assert address in message and "refused" in message


def test_journal_in_use(cluster, tmp_path):
    journal = cluster.directory / "host-0/journal"
    message = run_failing_mount(
        tmp_path, read_node_addresses(cluster), get_host_credential(cluster), journal
    )
    assert str(journal) in message and "in use" in message


def test_journal_of_another_pool(cluster, start_cluster, tmp_path):
    other_cluster = start_cluster(nodes=1, hosts=1)
    other_cluster.down()
    journal = other_cluster.directory / "host-0/journal"
    journal_hash = hash_file(journal)
    message = run_failing_mount(
        tmp_path, read_node_addresses(cluster), get_host_credential(cluster), journal
    )
    assert str(journal) in message and " pool" in message
    assert hash_file(journal) == journal_hash


def test_missing_credential(cluster, tmp_path):
    credential = tmp_path / "absent.pem"
    message = run_failing_mount(
        tmp_path, read_node_addresses(cluster), credential, tmp_path / "journal"
    )
    assert str(credential) in message and "No such file" in message


@pytest.mark.parametrize(
    "message",
    [
        generate_bytes(100),
        HELLO_FRAME + FRAME_HEADER.pack(999, 0, 0, 0, 0),
        HELLO_FRAME + FRAME_HEADER.pack(REQUEST_FRAME_TYPE, 2**32 - 1, 0, 0, 1),
    ],
    ids=["no-hello", "unknown-type", "oversized"],
)
def test_malformed_message(cluster, message):
    context = ssl.create_default_context(cafile=get_host_credential(cluster))
    context.check_hostname = False
    context.load_cert_chain(get_host_credential(cluster))
    address = tuple(read_node_addresses(cluster)[0].split(":"))
    with context.wrap_socket(socket.create_connection(address, timeout=10)) as connection:
        connection.sendall(message)
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            while connection.recv(4096):
                pass
    wait_until(lambda: "malformed message" in cluster.read_log("node-0"), timeout=5)
    assert cluster.list_targets()["node-0"]["state"] == "running"
