"""Small runs of the corpus benchmark, which verifies all data and runs fsck."""

import importlib
import json
import sys

import pytest

from harness.commands import REPOSITORY, run_command, run_hivefs
from harness.files import MIB


@pytest.fixture
def corpus(tmp_path, monkeypatch):
    """Has the layout of a real corpus, but needs no download."""
    monkeypatch.syspath_prepend(REPOSITORY / "bench")
    builder = importlib.import_module("build_corpus")
    images, toolchains, frames = builder.create_part_directories(tmp_path / "corpus")
    tree = toolchains / "headers"
    run_command("cp", "-R", "/usr/include/linux", tree)
    builder.archive_tree(tree)
    builder.create_image(images / "headers.raw", tree, "32M")
    builder.convert_to_qcow2(images / "headers.raw")
    builder.build_frame(frames, 0)
    return tmp_path / "corpus"


def run_row(corpus, row, *flags):
    command = [sys.executable, REPOSITORY / "bench/corpus_benchmark.py", corpus, f"--rows={row}"]
    return json.loads(run_command(*command, "--directory", corpus.parent, *flags).stdout)[row]


@pytest.mark.parametrize("row", ["images", "toolchains"])
def test_hosts_upload_and_nodes_store_a_third_of_the_bytes(corpus, row):
    report = run_row(corpus, row)
    assert report["stored_bytes"] <= report["uploaded_bytes"] < 0.33 * report["distinct_bytes"]


def test_frames_are_stored_unchanged_in_chunks_of_the_pools_size(corpus):
    report = run_row(corpus, "frames", "--chunk-size=16KiB")
    assert report["stored_bytes"] == 8 * MIB
    assert report["chunk_count"] == pytest.approx(512, rel=0.2)


def test_an_unsupported_chunk_size_is_refused(tmp_path):
    flags = ["--node=127.0.0.1:1", "--replicas=1", "--chunk-size=1MiB"]
    result = run_hivefs("init", tmp_path, *flags, check=False)
    assert result.returncode != 0
    assert "expected 16KiB, 32KiB or 64KiB" in result.stderr


def test_overwrites_of_a_clone_cost_their_size_until_its_base_is_deleted(tmp_path):
    report = run_row(tmp_path / "corpus", "clone", "--clone-mib=16")
    assert report["added_bytes"] <= 1.5 * report["written_bytes"]
    assert report["added_bytes_without_base"] == 0
