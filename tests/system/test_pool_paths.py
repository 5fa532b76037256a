"""Commands that take a path in a local mount."""

from harness.commands import run_command
from harness.files import write_file
from harness.posix import requires_root


def test_path_in_a_mount_of_another_pool_is_refused(cluster, start_cluster):
    other = start_cluster(nodes=1, replicas=1, hosts=1)
    result = cluster.run_admin("info", other.get_mount(0), check=False)
    assert "is in a mount of another pool" in result.stderr


@requires_root
def test_path_in_a_bind_mount_selects_the_file_that_it_shows(cluster, mounts, tmp_path):
    (mounts[0] / "show/covered").mkdir(parents=True)
    write_file(mounts[0] / "show/file", b"inner")
    cluster.drain(0)
    target = tmp_path / "target"
    run_command("mount", "--mkdir", "--bind", mounts[0] / "show", target)
    assert cluster.query_admin("info", target / "file")["size"] == len(b"inner")
    run_command("mount", "-t", "tmpfs", "tmpfs", target / "covered")
    result = cluster.run_admin("info", target / "covered", check=False)
    assert "covers the pool's files" in result.stderr
