"""Every version must open the pools and undrained journals that earlier versions wrote.

At a release, keep the old archives, and add one with:
    python3 tests/system/test_format_fixtures.py tests/fixtures/pool-VERSION.tar.xz
"""

import contextlib
import fcntl
import hashlib
import json
import os
import re
import shutil
import socket
import sys
import tempfile
import tomllib

import pytest

from harness.cluster import Cluster
from harness.commands import REPOSITORY, run_command, run_hivefs, wait_until
from harness.files import KIB, MIB, generate_bytes, write_file
from harness.releases import NEWEST_STAMP_VERSION, read_stamp_version

ARCHIVE_PATHS = sorted(REPOSITORY.glob("tests/fixtures/pool-*.tar.xz"))
COMMITTED_FILES = {
    "random": generate_bytes(40 * KIB, seed=1),
    "text": b"".join(b"line %d\n" % index for index in range(60_000)),
    "sparse": bytes(MIB) + b"end",
}
JOURNALED_CONTENT = generate_bytes(8 * KIB, seed=2) + bytes(MIB) + b"end"
STAMP_VERSIONS = {"0.1.0": 2, "0.2.0": 2, "0.3.0": 3, "0.4.0": 4}
BLOCK_SIZE = 4 * KIB
SUPERBLOCK_COUNT = 4
ORIGIN_SLICE = slice(1176, 1200)


def describe_tree(root):
    """Returns the attributes and the content's digest of each path below `root`."""
    return {
        str(path.relative_to(root)): [
            *(getattr(path.lstat(), f"st_{name}") for name in ("ino", "mode", "nlink", "mtime_ns")),
            path.is_file() and hashlib.sha256(path.read_bytes()).hexdigest(),
        ]
        for path in root.rglob("*")
    }


def change_tree(cluster, name):
    """Uses each kind of operation, within and across shards, from two hosts."""
    first, second = (cluster.get_mount(index) / "trees" / name for index in range(2))
    for index in range(8):
        ((first, second)[index % 2] / str(index)).mkdir(parents=True)
        write_file(first / f"{index}/file", generate_bytes(100, seed=index))
    for index in range(7):
        os.link(second / f"{index}/file", second / f"{index + 1}/link")
        (first / f"{index}/file").rename(first / f"{index + 1}/moved")
    with open(first / "image", "wb", buffering=0) as image:
        image.write(COMMITTED_FILES["text"] * 4)
        for index in range(300):
            os.pwrite(image.fileno(), name.encode(), index * 16 * KIB)
    (first / "image").rename(first / "published")
    run_command("cp", second / "published", second / "clone")
    os.truncate(first / "clone", MIB)
    (second / "clone").chmod(0o640)
    (second / "1").rename(second / "2/subdirectory")
    shutil.rmtree(first / "3")
    for index in range(2):
        cluster.drain(index)


def create_archive(cluster, archive_path):
    """Leaves state in the key-value stores, in the Raft logs and in a journal. One node lags."""
    cluster.up(nodes=4, hosts=2, disks=2, journal_size="2MiB")
    change_tree(cluster, "collected")
    directory = cluster.get_mount(0) / "directory"
    directory.mkdir()
    for name, content in COMMITTED_FILES.items():
        write_file(directory / name, content)
    cluster.drain(0)
    cluster.collect_garbage()
    (directory / "symlink").symlink_to("text")
    os.setxattr(directory / "text", "user.name", b"value")
    cluster.kill("node-3")
    change_tree(cluster, "recent")
    description = describe_tree(cluster.get_mount(1) / "trees")
    (cluster.directory / "trees.json").write_text(json.dumps(description))
    orphan_descriptor = os.open(directory / "orphan", os.O_RDWR | os.O_CREAT)
    fcntl.flock(orphan_descriptor, fcntl.LOCK_EX)
    (directory / "orphan").unlink()
    descriptor = os.open(directory / "journaled", os.O_WRONLY | os.O_CREAT)
    cluster.drain(0)
    cluster.kill("node-*")
    os.write(descriptor, JOURNALED_CONTENT)
    os.close(descriptor)
    cluster.kill("host-*")
    write_archive(cluster, archive_path)


def write_archive(cluster, archive_path):
    members = ["--exclude=*.pem", "--exclude=*.authority", "admin.toml", "config"]
    members += [path.name for path in cluster.directory.glob("trees.json")]
    members += cluster.list_targets()
    run_command("tar", "-cSJf", archive_path, "-C", cluster.directory, *members)


def issue_credentials(cluster):
    """An archive holds no keys, so its pool gets a new authority."""
    run_hivefs("init", cluster.directory / "keys", "--node=127.0.0.1:1", "--replicas=1")
    (cluster.directory / "keys/authority.pem").rename(cluster.directory / "authority.pem")
    for path in [cluster.admin_config, *cluster.directory.glob("config/*/*.toml")]:
        identity = [f"--role={path.stem}", f"--name={path.parent.name}"]
        cluster.run_admin("credential", "issue", *identity, path.with_suffix(".pem"))


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 * (checksum & 1))
    return checksum ^ 0xFFFFFFFF


def clear_journal_origin(path):
    """A mount takes an extracted journal for a copy (docs/development/formats/journal.md)."""
    with open(path, "r+b") as journal:
        for offset in range(0, SUPERBLOCK_COUNT * BLOCK_SIZE, BLOCK_SIZE):
            block = bytearray(os.pread(journal.fileno(), BLOCK_SIZE, offset))
            if any(block[ORIGIN_SLICE]):
                block[ORIGIN_SLICE] = bytes(len(block[ORIGIN_SLICE]))
                block[-4:] = compute_crc32c(block[:-4]).to_bytes(4, "little")
                os.pwrite(journal.fileno(), block, offset)


def reserve_address(ip_address):
    """Returns None while a concurrent test run uses the archived pool's address."""
    with contextlib.suppress(OSError):
        return socket.create_server((ip_address, 17399))


@contextlib.contextmanager
def start_archived_cluster(archive_path, tmp_path, start_cluster, cluster_index=0, hosts=2):
    cluster = Cluster(tmp_path / f"cluster-{cluster_index}")
    cluster.directory.mkdir()
    run_command("tar", "-xf", archive_path, "-C", cluster.directory)
    for journal_path in cluster.directory.glob("host-*/journal"):
        clear_journal_origin(journal_path)
    issue_credentials(cluster)
    ip_address = tomllib.loads(cluster.admin_config.read_text())["nodes"][0].partition(":")[0]
    with wait_until(lambda: reserve_address(ip_address)):
        yield start_cluster(hosts=hosts, journal_size=None)
        cluster.kill_all()


@pytest.fixture(params=ARCHIVE_PATHS, ids=lambda path: path.name)
def archived_cluster(request, tmp_path, start_cluster):
    with start_archived_cluster(request.param, tmp_path, start_cluster) as cluster:
        yield cluster


def test_pool_whose_log_links_a_reaped_inode_starts_again(tmp_path, start_cluster):
    """Release 0.1.0 aborts on that entry. A killed `ln work-0-N/file published-0` caused it."""
    archive_path = REPOSITORY / "tests/fixtures/stopped-pool-0.1.0.tar.xz"
    with start_archived_cluster(archive_path, tmp_path, start_cluster) as cluster:
        cluster.drain(0)
        cluster.assert_consistent()
        assert "published-0" not in os.listdir(cluster.get_mount(1))
        assert len(list(cluster.get_mount(1).glob("work-0-*/scratch-*"))) == 9


def test_archived_pool_opens_and_its_journal_is_replayed(request, archived_cluster):
    archived_cluster.drain(0)
    directory = archived_cluster.get_mount(1) / "directory"
    for name, content in {**COMMITTED_FILES, "journaled": JOURNALED_CONTENT}.items():
        assert (directory / name).read_bytes() == content, name
    assert os.getxattr(directory / "symlink", "user.name") == b"value"
    if (path := archived_cluster.directory / "trees.json").exists():
        assert describe_tree(directory.parent / "trees") == json.loads(path.read_text())
    archived_cluster.assert_consistent()
    # Releases before 0.3.0 refuse the disks from now on, and all earlier ones after the finish.
    stamps = sorted(archived_cluster.directory.glob("node-0/**/node.stamp"))
    versions = [int.from_bytes(path.read_bytes()[8:12]) for path in stamps]
    archived_version = STAMP_VERSIONS[re.search(r"\d\.\d\.\d", request.node.callspec.id)[0]]
    assert versions[0] == max(3, archived_version)
    assert versions[1:] == [min(3, archived_version)] * (len(stamps) - 1)
    archived_cluster.run_admin("upgrade", "finish", "--hosts")
    assert read_stamp_version(archived_cluster, "node-0") == NEWEST_STAMP_VERSION
    archived_cluster.assert_consistent()


def test_a_new_copy_is_deduplicated_against_an_archived_pool(archived_cluster):
    archived_cluster.drain(0)
    write_file(archived_cluster.get_mount(0) / "copy", COMMITTED_FILES["text"])
    archived_cluster.drain(0)
    original, copy = (
        archived_cluster.query_admin("info", path)["extents"]
        for path in ("/directory/text", "/copy")
    )
    assert [extent["hash"] for extent in copy] == [extent["hash"] for extent in original]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as cluster_directory, contextlib.ExitStack() as cleanup:
        cleanup.callback(Cluster(cluster_directory).down)
        create_archive(Cluster(cluster_directory), sys.argv[1])
