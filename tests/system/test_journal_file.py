"""The file that a mount uses as its journal."""

import pytest

from harness.files import MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(fault_injection=True, journal_size="8MiB", write_wait="1s")


@pytest.fixture
def journal(cluster):
    return cluster.directory / "host-0/journal"


def test_a_new_journal_is_created_at_the_target_of_a_symlink(cluster, journal):
    target = cluster.directory / "cache-disk/journal"
    cluster.run_cluster_command("stop", "host-0")
    journal.unlink()
    journal.symlink_to(target)
    with pytest.raises(AssertionError, match="No such file"):
        cluster.start("host-0")
    target.parent.mkdir()
    cluster.start("host-0")
    assert journal.is_symlink()
    assert target.stat().st_size == 8 * MIB
