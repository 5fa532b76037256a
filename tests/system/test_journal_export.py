"""`journal export` labels each file truthfully, and exports all that it can."""

import json
import os
import resource
import signal
from pathlib import Path

import pytest

from harness.commands import run_hivefs
from harness.files import MIB
from harness.offline_writes import open_while_partitioned, write_durably

SUPERBLOCK_BYTES = 4 * 4096


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="8MiB")


@pytest.fixture
def journal(cluster):
    return cluster.directory / "host-0/journal"


def test_another_hosts_append_is_a_missing_range(cluster, mounts, journal, tmp_path):
    (mounts[0] / "job").mkdir()
    with open(journal, "rb") as file:
        superblocks = file.read(SUPERBLOCK_BYTES)
    for host_index, line in [(0, b"first\n"), (1, b"second\n"), (0, b"third\n")]:
        with open(mounts[host_index] / "job/log", "ab") as file:
            file.write(line)
    inode = (mounts[0] / "job/log").stat().st_ino
    cluster.kill("host-0")
    # The journal keeps committed records for as long as an earlier one is uncommitted.
    with open(journal, "r+b") as file:
        file.write(superblocks)

    report = json.loads(run_hivefs("journal", "export", journal, tmp_path / "out", "--json").stdout)
    (entry,) = (entry for entry in report["files"] if entry["inode"] == inode)
    assert entry["state"] == "partial"
    assert entry["missing_ranges"] == [[0, 13], [19, None]]
    assert Path(entry["exported_path"]).read_bytes()[13:] == b"third\n"
