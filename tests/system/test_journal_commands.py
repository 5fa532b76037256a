"""`journal inspect` and `journal export`, and the reports of torn and damaged journals."""

import contextlib
import json
import os
import time
from pathlib import Path

import pytest

from harness.commands import run_hivefs
from harness.files import KIB, generate_bytes, overwrite_blocks
from harness.offline_writes import read_journal_attributes

CONTENTS = {name: generate_bytes(300 * KIB, name) for name in ("first", "second", "last")}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="8MiB")


@pytest.fixture
def journal(cluster, mounts):
    """The journal of a killed host that has rewritten `first` and `last` and extended `second`."""
    with contextlib.ExitStack() as stack:
        stack.enter_context(contextlib.suppress(OSError))  # Closing fails after the kill.
        files = {name: stack.enter_context(open(mounts[0] / name, "wb", 0)) for name in CONTENTS}
        for file in files.values():
            file.write(b"base")
        cluster.drain(0)
        cluster.partition("host-0")
        for name, file in files.items():
            if name != "second":
                file.truncate(file.seek(0))
            file.write(CONTENTS[name])
            os.fsync(file.fileno())
        cluster.kill("host-0")
    cluster.heal("host-0")
    return cluster.directory / "host-0" / "journal"


def flip_bit(journal, content):
    image = bytearray(journal.read_bytes())
    image[image.index(content[:64])] ^= 1
    overwrite_blocks(journal, image)


def test_export_copies_uncommitted_data_and_leaves_journal_unchanged(journal, mounts, tmp_path):
    image = journal.read_bytes()
    run_hivefs("journal", "export", journal, tmp_path / "export")
    manifest = json.loads((tmp_path / "export" / "manifest.json").read_text())
    entries = {entry["inode"]: entry for entry in manifest["files"]}
    first, second = (entries[(mounts[1] / name).stat().st_ino] for name in ("first", "second"))
    assert first["state"] == "complete"
    assert Path(first["exported_path"]).read_bytes() == CONTENTS["first"]
    assert second["state"] == "partial"
    assert second["missing_ranges"][-1] == [4 + 300 * KIB, None]
    assert Path(second["exported_path"]).read_bytes()[4:] == CONTENTS["second"]
    assert journal.read_bytes() == image
    result = run_hivefs("journal", "export", journal, tmp_path / "export", check=False)
    assert "not empty" in result.stderr


def test_inspect_reports_damage_and_not_a_torn_tail(journal):
    assert "complete" in run_hivefs("journal", "inspect", journal).stdout
    flip_bit(journal, CONTENTS["first"])
    result = run_hivefs("journal", "inspect", journal, "--json", check=False)
    report = json.loads(result.stdout)
    assert result.returncode == 1
    assert len(report["damage"]) == 1 and report["torn_bytes"] == 0
    assert [entry["state"] for entry in report["files"]].count("complete") == 1


def test_torn_tail_is_dropped_and_reported(cluster, mounts):
    """Builds the image of a power loss in which only the first blocks of one group are written."""
    journal = cluster.directory / "host-0" / "journal"
    with contextlib.suppress(OSError), open(mounts[0] / "log", "wb", 0) as file:
        cluster.partition("host-0")
        file.write(CONTENTS["first"])
        os.fsync(file.fileno())
        time.sleep(0.5)
        image = bytearray(journal.read_bytes())
        attributes = read_journal_attributes(journal)
        file.write(CONTENTS["last"])
        os.fsync(file.fileno())
        cluster.kill("host-0")
    later_image = journal.read_bytes()
    written = slice(16 * KIB, later_image.rindex(CONTENTS["last"][-64:]))
    image[written] = later_image[written]
    overwrite_blocks(journal, image)
    for attribute in attributes:
        os.setxattr(*attribute)

    cluster.heal("host-0")
    cluster.start("host-0")
    cluster.drain(0)
    assert "torn tail" in cluster.read_log("host-0")
    assert "damaged" not in cluster.read_log("host-0")
    assert (mounts[1] / "log").read_bytes() == CONTENTS["first"]


def test_inspect_refuses_mounted_journal_and_other_files(cluster):
    for path, message in [
        (cluster.directory / "host-0" / "journal", "in use"),
        (cluster.admin_config, "not a hivefs journal"),
        (cluster.directory / "absent", "No such file"),
    ]:
        assert message in run_hivefs("journal", "inspect", path, check=False).stderr
