"""Reports and exports do not name a file by a link that was removed."""

import os

import pytest

from harness.commands import wait_until
from harness.offline_writes import open_while_partitioned, write_durably


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, fault_injection=True, journal_size="8MiB")


def reuse_newest_link(path, link):
    os.link(path, link)
    link.unlink()
    link.symlink_to("other")


def list_owned_paths(cluster):
    cluster.drain(0)
    return [path for host in cluster.get_status()["hosts"] for path in host["owned_paths"]]


def test_host_list_omits_a_removed_link(cluster, mounts):
    with open(mounts[0] / "file", "wb"):
        reuse_newest_link(mounts[0] / "file", mounts[0] / "latest")
        wait_until(lambda: list_owned_paths(cluster) == ["/file"], 20)


def test_host_list_marks_the_former_name_of_a_moved_or_removed_file(cluster, mounts):
    (mounts[0] / "directory").mkdir()
    with open(mounts[0] / "file", "wb") as moved, open(mounts[0] / "removed", "wb") as removed:
        path = (mounts[0] / "file").rename(mounts[0] / "directory/file")
        reuse_newest_link(path, mounts[0] / "latest")
        (mounts[0] / "removed").unlink()
        expected = {
            f"<inode {os.fstat(file.fileno()).st_ino}, last named /{name}>"
            for file, name in ((moved, "latest"), (removed, "removed"))
        }
        wait_until(lambda: set(list_owned_paths(cluster)) == expected, 20)


def test_an_export_omits_a_removed_link(cluster, mounts):
    (mounts[0] / "file").touch()
    reuse_newest_link(mounts[0] / "file", mounts[0] / "latest")
    with open_while_partitioned(cluster, ["file"]) as descriptors:
        write_durably(descriptors["file"], b"synced")
    cluster.run_admin("host", "evict", "host-0", "--force")
    cluster.start("host-0")
    wait_until(lambda: list(mounts[1].glob("lost+found/*/file")), 20)
    assert [path.read_bytes() for path in mounts[1].glob("lost+found/*/*")] == [b"synced"]
