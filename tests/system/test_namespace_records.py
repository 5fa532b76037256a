"""What a host may decide alone in a directory, and which directories it may own."""

import os

import pytest

from harness.commands import wait_until
from harness.files import write_file

COLLIDING_NAMES = ("jnlmcfklomdammml", "dbggdfgljelmcinc")


def test_rename_to_a_colliding_name_fails_in_an_owned_directory(cluster, mounts):
    directory = mounts[0] / "directory"
    directory.mkdir()
    write_file(directory / COLLIDING_NAMES[0], b"first")
    write_file(directory / "temporary", b"second")
    with pytest.raises(FileExistsError):
        os.rename(directory / "temporary", directory / COLLIDING_NAMES[1])
    cluster.drain(0)
    assert (mounts[1] / "directory/temporary").read_bytes() == b"second"


def test_host_that_dies_while_pruning_a_shared_directory_blocks_nothing(cluster, mounts):
    (mounts[1] / "cache").mkdir()
    for index in range(200):
        (mounts[1] / f"cache/{index}").touch()
    wait_until(lambda: not cluster.list_owned_paths())
    names = os.listdir(mounts[0] / "cache")
    for name in names[:100]:
        (mounts[0] / "cache" / name).unlink()
    cluster.kill("host-0")
    assert cluster.list_owned_paths() == []
    for name in ("new", names[100]):
        write_file(mounts[1] / "cache" / name, b"content")
