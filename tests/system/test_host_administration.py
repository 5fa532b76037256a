"""`host list`, `evict`, `forget`, and what each credential may do."""

import contextlib
import errno
import fcntl
import os
import shutil
import subprocess

import pytest

from harness.commands import HIVEFS, run_command, run_hivefs, wait_until
from harness.releases import start_previous_cluster

SHIFTED_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET;
  return result;
}
"""


def make_clock_environment(tmp_path, offset_seconds):
    source, library = tmp_path / "clock.c", tmp_path / "clock.so"
    source.write_text(SHIFTED_CLOCK)
    run_command("cc", "-shared", "-fPIC", f"-DOFFSET={offset_seconds}", "-o", library, source)
    return {**os.environ, "LD_PRELOAD": str(library)}


def find_host(cluster, name):
    hosts = cluster.query_admin("host", "list")["hosts"]
    return next(host for host in hosts if host["name"] == name)


def kill_owner(cluster, name):
    """Kills host-0 while it has `name` open for writing."""
    file = open(cluster.get_mount(0) / name, "wb")
    cluster.kill("host-0")
    with contextlib.suppress(OSError):
        file.close()


def test_dead_owner_is_listed_and_forgotten_only_with_accepted_data_loss(start_cluster):
    cluster = start_cluster(write_wait="200ms")
    (cluster.get_mount(1) / "shot").mkdir()
    name = "shot/frame\n\udcff"
    assert "is connected" in cluster.run_admin("host", "evict", "host-0", check=False).stderr
    kill_owner(cluster, name)

    host = find_host(cluster, "host-0")
    assert (host["state"], host["owned_paths"]) == ("offline", [r"/shot/frame\n\xff"])
    assert [warning["code"] for warning in cluster.get_status()["warnings"]] == ["host_offline"]
    assert cluster.query_admin("info", "/" + name)["owner"] == "host-0"
    assert "--accept-data-loss" in cluster.run_admin("host", "forget", "host-0", check=False).stderr
    with pytest.raises(OSError, match=f"Errno {errno.EBUSY}"):
        (cluster.get_mount(1) / name).write_text("content")

    cluster.run_admin("host", "forget", "host-0", "--accept-data-loss")
    (cluster.get_mount(1) / name).write_text("content")
    assert cluster.get_status()["warnings"] == []


def test_lost_journal_is_forgotten_while_its_host_keeps_working(cluster):
    kill_owner(cluster, "file")
    journal = find_host(cluster, "host-0")["journal"]
    (cluster.directory / "host-0/journal").unlink()
    cluster.start("host-0")
    codes = [warning["code"] for warning in cluster.get_status()["warnings"]]
    assert codes == ["host_exported", "host_offline"]
    command = ["host", "forget", "host-0", "--journal", "", "--accept-data-loss"]
    assert "the journal id is empty" in cluster.run_admin(*command, check=False).stderr
    cluster.run_admin("host", "forget", "host-0", "--journal", journal, "--accept-data-loss")
    run_hivefs("drain", cluster.get_mount(0), "--acknowledge-loss")
    (cluster.get_mount(0) / "file").write_text("content")
    assert (cluster.get_mount(1) / "file").read_text() == "content"
    assert cluster.get_status()["warnings"] == []


def test_forgotten_host_cannot_connect_until_it_has_a_new_credential(cluster):
    (cluster.get_mount(0) / "file").write_text("old")
    cluster.run_cluster_command("stop", "host-0")
    config_path = cluster.get_config_path("host-0")
    cluster.run_admin("host", "forget", "host-0")
    assert "revoked" in run_hivefs("status", "--config", config_path, check=False).stderr
    cluster.kill("node-*")
    cluster.start("node-*")
    with pytest.raises(AssertionError, match="revoked.*hivefs credential renew"):
        cluster.start("host-0")

    cluster.run_admin("credential", "renew", config_path.with_suffix(".pem"))
    cluster.start("host-0")
    (cluster.get_mount(0) / "file").write_text("new")
    assert (cluster.get_mount(1) / "file").read_text() == "new"
    hosts = cluster.query_admin("host", "list")["hosts"]
    assert [host["state"] for host in hosts if host["name"] == "host-0"] == ["connected"]


@pytest.mark.parametrize("has_fast_issuer", [False, True])
def test_forget_revokes_a_credential_from_ahead_of_its_clock(
    start_cluster, tmp_path, has_fast_issuer
):
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", "host-0")
    config_path = cluster.get_config_path("host-0")
    credential = config_path.with_suffix(".pem")
    if has_fast_issuer:
        environment = make_clock_environment(tmp_path, 3600)
        cluster.run_admin("credential", "renew", credential, env=environment)
        cluster.run_admin("host", "forget", "host-0")
    else:
        moved_credential = credential.rename(tmp_path / "host.pem")
        environment = make_clock_environment(tmp_path, -3600)
        cluster.run_admin("host", "forget", "host-0", "--force", env=environment)
        moved_credential.rename(credential)
    assert "revoked" in run_hivefs("status", "--config", config_path, check=False).stderr
    cluster.run_admin("credential", "renew", credential, env=environment)
    run_hivefs("status", "--config", config_path)


def test_forget_revokes_a_future_credential_of_another_machine(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", "host-0")
    config_path = cluster.get_config_path("host-0")
    credential = config_path.with_suffix(".pem").rename(tmp_path / "host.pem")
    cluster.run_admin("credential", "renew", credential, env=make_clock_environment(tmp_path, 3600))
    cluster.run_admin("host", "forget", "host-0", "--force")
    credential.rename(config_path.with_suffix(".pem"))
    assert "revoked" in run_hivefs("status", "--config", config_path, check=False).stderr


def test_a_forgotten_name_is_usable_after_a_credential_from_the_future(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", "host-0")
    config_path = cluster.get_config_path("host-0")
    credential = config_path.with_suffix(".pem")
    cluster.run_admin("credential", "renew", credential, env=make_clock_environment(tmp_path, 3600))
    cluster.run_admin("host", "forget", "host-0")
    cluster.run_admin("credential", "renew", credential)
    assert "revoked" not in run_hivefs("status", "--config", config_path, check=False).stderr


def test_each_forget_revokes_the_generation_of_another_machine(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", "host-0")
    config_path = cluster.get_config_path("host-0")
    credential = config_path.with_suffix(".pem")

    def is_revoked():
        return "revoked" in run_hivefs("status", "--config", config_path, check=False).stderr

    assert "revoked no" in cluster.run_admin("host", "readmit", "host-0", check=False).stderr
    for generation in (1, 2):
        # The forgetting machine has neither the credential nor a record of earlier revocations.
        credential.rename(tmp_path / "host.pem")
        cluster.run_admin("host", "forget", "host-0", "--force")
        shutil.rmtree(cluster.directory / "revocations")
        (tmp_path / "host.pem").rename(credential)
        environment = make_clock_environment(tmp_path, 3600)
        cluster.run_admin("credential", "renew", credential, env=environment)
        assert is_revoked()
        cluster.run_admin("host", "readmit", "host-0")
        report = cluster.query_admin("credential", "renew", credential)
        assert report["credentials"][0]["generation"] == generation
        assert not is_revoked()
        shutil.rmtree(cluster.directory / "revocations")


def test_generations_start_with_the_node_level_and_admit_an_earlier_mount(start_cluster):
    cluster = start_previous_cluster(start_cluster, nodes=1, hosts=1)
    cluster.restart_with(HIVEFS, "node-0")
    credential = cluster.get_config_path("host-0").with_suffix(".pem")
    for generation in (0, 1):
        cluster.run_cluster_command("stop", "host-0")
        output = cluster.run_admin("host", "forget", "host-0").stdout
        assert ("upgrade finish" in output) == (generation == 0)
        with pytest.raises(AssertionError, match="revoked"):
            cluster.start("host-0")
        report = cluster.query_admin("credential", "renew", credential)
        assert report["credentials"][0]["generation"] == generation
        cluster.start("host-0")
        cluster.run_admin("upgrade", "finish")


def test_revoke_older_covers_a_renewed_credential_from_the_future(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, hosts=1)
    cluster.run_cluster_command("stop", "host-0")
    config_path = cluster.get_config_path("host-0")
    credential = config_path.with_suffix(".pem")
    cluster.run_admin("credential", "renew", credential, env=make_clock_environment(tmp_path, 3600))
    leaked_credential = credential.read_bytes()
    cluster.run_admin("credential", "renew", credential)
    cluster.run_admin("credential", "revoke-older", credential)
    run_hivefs("status", "--config", config_path)
    credential.write_bytes(leaked_credential)
    assert "revoked" in run_hivefs("status", "--config", config_path, check=False).stderr


def test_older_node_and_admin_credentials_are_refused_after_their_revocation(cluster):
    node_path = cluster.get_config_path("node-0").with_suffix(".pem")
    admin_path = cluster.admin_config.with_suffix(".pem")
    old_node_credential, old_admin_credential = node_path.read_bytes(), admin_path.read_bytes()
    cluster.run_admin("credential", "renew", node_path, admin_path)
    cluster.run_admin("credential", "revoke-older", node_path, admin_path)
    cluster.wait_until_healthy()

    cluster.kill("node-0")
    node_path.write_bytes(old_node_credential)
    command = [HIVEFS, "node", "run", "--config", cluster.get_config_path("node-0")]
    with subprocess.Popen(command) as process, contextlib.ExitStack() as cleanup:
        cleanup.callback(process.kill)
        wait_until(lambda: "node node-0 is revoked" in cluster.read_log("node-1"))
    admin_path.write_bytes(old_admin_credential)
    assert "revoked" in cluster.run_admin("status", check=False).stderr


def test_host_credential_cannot_administer_or_run_a_node(cluster):
    host_config = cluster.get_config_path("host-0")
    for command in ("gc", "node remove node-0", "node confirm-disk node-0", "host evict host-1"):
        result = run_hivefs(*command.split(), "--config", host_config, check=False)
        assert result.returncode == 1
        assert "does not permit" in result.stderr

    cluster.kill("node-0")
    node_credential = cluster.get_config_path("node-0").with_suffix(".pem")
    node_credential.write_text(host_config.with_suffix(".pem").read_text())
    with pytest.raises(AssertionError, match="is the credential of host host-0"):
        cluster.start("node-0")


def test_read_only_host_reads_and_cannot_write(cluster, mounts):
    (mounts[0] / "file").write_text("content")
    cluster.run_admin("host", "add", "host-2", "--read-only")
    config_text = cluster.get_config_path("host-0").read_text().replace("host-0", "host-2")
    cluster.get_config_path("host-2").write_text(config_text)
    cluster.start("host-2")
    assert (cluster.get_mount(2) / "file").read_text() == "content"
    with pytest.raises(OSError, match=f"Errno {errno.EROFS}"):
        (cluster.get_mount(2) / "file").write_text("other")
    for set_lock in (fcntl.flock, fcntl.lockf):
        with open(cluster.get_mount(2) / "file") as reader, open(mounts[0] / "file", "a") as writer:
            set_lock(reader, fcntl.LOCK_SH)
            with pytest.raises(BlockingIOError):
                set_lock(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
            with pytest.raises(OSError, match=f"Errno {errno.EROFS}"):
                fcntl.flock(reader, fcntl.LOCK_EX)
            reader.close()
            set_lock(writer, fcntl.LOCK_EX)
    for command in (["host", "list"], ["top", "--count=1", "--interval=100ms"]):
        assert "host-2" in [host["name"] for host in cluster.query_admin(*command)["hosts"]]


def test_all_credentials_are_renewed_while_mounts_keep_working(cluster, mounts):
    paths = [cluster.directory / "admin.pem", *cluster.directory.glob("config/*/*.pem")]
    old_credentials = {path.read_text() for path in paths}
    cluster.run_admin("credential", "renew", *paths)
    assert old_credentials.isdisjoint(path.read_text() for path in paths)
    cluster.kill("node-0")
    cluster.start("node-0")
    cluster.wait_until_healthy()
    (mounts[0] / "file").write_text("content")
    assert (mounts[1] / "file").read_text() == "content"


def test_command_fails_if_its_output_cannot_be_written(cluster):
    command = [HIVEFS, "credential", "show", cluster.admin_config.with_suffix(".pem")]
    with open("/dev/full", "wb") as output:
        assert subprocess.run(command, stdout=output, timeout=30).returncode == 1


def test_a_host_with_a_long_round_trip_is_not_evicted_or_forgotten(start_cluster):
    cluster = start_cluster(fault_injection=True, hosts=1)
    cluster.partition("host-0", delay_ms=600)
    (cluster.get_mount(0) / "directory").mkdir()
    for command, reason in (("evict", "is connected"), ("forget", "--accept-data-loss")):
        result = cluster.run_admin("host", command, "host-0", check=False)
        assert result.returncode == 1 and reason in result.stderr
    assert find_host(cluster, "host-0")["state"] == "connected"
