"""`pool set --erasure-code` converts a running pool (docs/development/erasure-coding.md)."""

import pytest

from harness.commands import HIVEFS
from harness.files import MIB, generate_bytes, hash_file, write_file
from harness.releases import NEWEST_LEVEL, start_previous_cluster
from test_erasure_coding import (
    assert_files_read_on_a_new_mount,
    list_first_records,
    write_files,
)


def set_code(cluster, code, *flags, **options):
    return cluster.run_admin("pool", "set", "--erasure-code", code, *flags, **options)


def assert_refused(cluster, code, message, *flags):
    result = set_code(cluster, code, *flags, check=False)
    assert result.returncode != 0 and message in result.stderr, result.stderr


@pytest.mark.sanitized
def test_conversion_halves_the_space_and_shows_why_it_pauses(start_cluster):
    cluster = start_cluster(
        nodes=6, racks=3, replicas=3, dead_node_timeout="1h", fault_injection=True
    )
    hashes = write_files(cluster, "frame", 4, 8 * MIB)
    assert_refused(cluster, "6+2", "at least 8 nodes")
    assert_refused(cluster, "5+1", "at least 6 racks")
    assert_refused(cluster, "4", "expected K+M")
    cluster.kill("node-5")
    assert_refused(cluster, "4+2", "node-5 does not answer", "--timeout=4s")
    assert cluster.get_status()["erasure_code"] is None
    cluster.start("node-5")

    set_code(cluster, "4+2", "--no-wait")
    cluster.cut_power("node-5")
    hashes |= write_files(cluster, "during", 1, 4 * MIB)
    assert "because node-5 is down" in cluster.run_admin("status", check=False).stdout
    assert_refused(cluster, "4+2", "chunks remain; paused in", "--timeout=2s")
    assert_files_read_on_a_new_mount(cluster, hashes)
    cluster.cut_power("node-*")
    cluster.start("node-*")

    set_code(cluster, "4+2")
    assert cluster.get_status()["unconverted_chunk_count"] == 0
    assert_refused(cluster, "3+2", "cannot be changed")
    cluster.assert_consistent()
    status = cluster.get_status()
    assert status["stored_bytes"] < 1.51 * status["distinct_bytes"]
    racks = [int(record["node"][5:]) % 3 for record in list_first_records(cluster, "frame-0")]
    assert sorted(racks) == [0, 0, 1, 1, 2, 2]
    assert_files_read_on_a_new_mount(cluster, hashes)


def test_mounts_and_journals_of_the_previous_release_work_in_a_converted_pool(start_cluster):
    cluster = start_previous_cluster(start_cluster, nodes=6, replicas=3, dead_node_timeout="1h")
    hashes = write_files(cluster, "before", 2, 8 * MIB)
    cluster.programs |= dict.fromkeys(cluster.nodes, HIVEFS)
    cluster.kill("node-*")
    hashes["before-0"] = write_file(cluster.get_mount(0) / "before-0", generate_bytes(MIB, "new"))
    cluster.kill("host-0")
    cluster.start(*cluster.nodes)
    assert_refused(cluster, "4+2", "hivefs upgrade finish")
    cluster.wait_until_healthy(ignored_codes=("host_offline", "upgrade_unfinished"))
    cluster.run_admin("upgrade", "finish")
    set_code(cluster, "4+2")
    assert cluster.get_levels() == (NEWEST_LEVEL, 0)

    cluster.start("host-0")
    hashes |= write_files(cluster, "after", 2, 8 * MIB)
    cluster.assert_consistent()
    assert {name: hash_file(cluster.get_mount(1) / name) for name in hashes} == hashes
    cluster.kill(*(record["node"] for record in list_first_records(cluster, "after-0")[:2]))
    assert_files_read_on_a_new_mount(cluster, hashes)
