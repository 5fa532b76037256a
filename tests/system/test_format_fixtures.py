"""Every version must open the pools and undrained journals that earlier versions wrote.

When a format changes, keep the old archives, and add one with:
    python3 tests/system/test_format_fixtures.py tests/fixtures/pool-VERSION.tar.xz
"""

import contextlib
import os
import socket
import sys
import tempfile
import tomllib

import pytest

from harness.cluster import Cluster
from harness.commands import REPOSITORY, run_command, run_hivefs, wait_until
from harness.files import KIB, MIB, generate_bytes, write_file

ARCHIVE_PATHS = sorted(REPOSITORY.glob("tests/fixtures/pool-*.tar.xz"))
COMMITTED_FILES = {
    "random": generate_bytes(40 * KIB, seed=1),
    "text": b"".join(b"line %d\n" % index for index in range(60_000)),
    "sparse": bytes(MIB) + b"end",
}
JOURNALED_CONTENT = generate_bytes(8 * KIB, seed=2) + bytes(MIB) + b"end"


def create_archive(cluster, archive_path):
    """Leaves state in the key-value store, in the Raft log and in the journal."""
    cluster.up(nodes=1, hosts=1, journal_size="2MiB")
    directory = cluster.get_mount(0) / "directory"
    directory.mkdir()
    for name, content in COMMITTED_FILES.items():
        write_file(directory / name, content)
    cluster.drain(0)
    cluster.collect_garbage()
    (directory / "symlink").symlink_to("text")
    os.setxattr(directory / "text", "user.name", b"value")
    descriptor = os.open(directory / "journaled", os.O_WRONLY | os.O_CREAT)
    cluster.drain(0)
    cluster.kill("node-0")
    os.write(descriptor, JOURNALED_CONTENT)
    os.close(descriptor)
    cluster.kill("host-0")
    members = ["--exclude=*.pem", "admin.toml", "config", "node-0", "host-0"]
    run_command("tar", "-cJf", archive_path, "-C", cluster.directory, *members)


def issue_credentials(cluster):
    """An archive holds no keys, so its pool gets a new authority."""
    run_hivefs("init", cluster.directory / "keys", "--node=127.0.0.1:1", "--replicas=1")
    (cluster.directory / "keys/authority.pem").rename(cluster.directory / "authority.pem")
    for path in [cluster.admin_config, *cluster.directory.glob("config/*/*.toml")]:
        identity = [f"--role={path.stem}", f"--name={path.parent.name}"]
        cluster.run_admin("credential", "issue", *identity, path.with_suffix(".pem"))


def reserve_address(ip_address):
    """Returns None while a concurrent test run uses the archived pool's address."""
    with contextlib.suppress(OSError):
        return socket.create_server((ip_address, 17399))


@pytest.fixture(params=ARCHIVE_PATHS, ids=lambda path: path.name)
def archived_cluster(request, tmp_path, start_cluster):
    cluster = Cluster(tmp_path / "cluster-0")
    cluster.directory.mkdir()
    run_command("tar", "-xf", request.param, "-C", cluster.directory)
    issue_credentials(cluster)
    ip_address = tomllib.loads(cluster.admin_config.read_text())["nodes"][0].partition(":")[0]
    with wait_until(lambda: reserve_address(ip_address)):
        yield start_cluster(hosts=2, journal_size=None)
        cluster.kill_all()


def test_archived_pool_opens_and_its_journal_is_replayed(archived_cluster):
    archived_cluster.drain(0)
    directory = archived_cluster.get_mount(1) / "directory"
    for name, content in {**COMMITTED_FILES, "journaled": JOURNALED_CONTENT}.items():
        assert (directory / name).read_bytes() == content, name
    assert os.getxattr(directory / "symlink", "user.name") == b"value"
    archived_cluster.assert_consistent()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as cluster_directory, contextlib.ExitStack() as cleanup:
        cleanup.callback(Cluster(cluster_directory).down)
        create_archive(Cluster(cluster_directory), sys.argv[1])
