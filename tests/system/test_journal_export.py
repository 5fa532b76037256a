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


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, MIB))


def test_a_file_that_cannot_be_written_costs_no_other(cluster, journal, tmp_path):
    with open_while_partitioned(cluster, ["a", "b", "c"]) as descriptors:
        by_inode = sorted(descriptors.values(), key=lambda each: os.fstat(each).st_ino)
        for descriptor, size in zip(by_inode, [2 * MIB, 6, 6]):
            os.ftruncate(descriptor, size)
            write_durably(descriptor, b"synced")

    output = tmp_path / "out"
    options = {"check": False, "preexec_fn": limit_file_size}
    result = run_hivefs("journal", "export", journal, output, **options)
    assert result.returncode == 1
    contents = [path.read_bytes() for path in output.glob("*/**/*") if path.is_file()]
    assert contents == 2 * [b"synced"]
    entries = json.loads((output / "manifest.json").read_text())["files"]
    assert ["export_error" in entry for entry in entries] == [True, False, False]
