"""The Debian package, and the steps of docs/getting-started/deployment.md in network namespaces."""

import contextlib
import json
import os
import shutil
import signal
import subprocess

import pytest

from harness.commands import HIVEFS, run_command, wait_until
from harness.files import MIB, generate_bytes, hash_file, write_file

NODE_NAMES = ["n1", "n2", "n3"]
HOST_NAMES = ["render-1", "render-2"]
MACHINE_NAMES = [*NODE_NAMES, "n4", *HOST_NAMES, "admin"]


def test_debian_package_has_the_program_and_its_system_files(tmp_path):
    run_command("cpack", "--config", HIVEFS.parent / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("*.deb")
    dependencies = run_command("dpkg-deb", "--field", package, "Depends").stdout
    assert "fuse3" in dependencies
    assert "librocksdb" in dependencies
    run_command("dpkg-deb", "--extract", package, tmp_path / "root")
    prefix = tmp_path / "root/usr"
    unit = (prefix / "lib/systemd/system/hivefs-node.service").read_text()
    assert "ExecStart=/usr/bin/hivefs node run" in unit
    assert '"/usr/bin/hivefs" mount' in (prefix / "sbin/mount.hivefs").read_text()
    man_page = run_command("zcat", prefix / "share/man/man1/hivefs.1.gz").stdout
    assert ".SS hivefs node confirm-disk" in man_page

    script = 'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _complete_hivefs'
    assert "Example:" in run_command(prefix / "share/hivefs/restart-nodes", "--help").stdout
    completion = prefix / "share/bash-completion/completions/hivefs"
    command = ["bash", "-c", script + '; echo "${COMPREPLY[@]}"', completion, prefix / "bin/hivefs"]
    assert run_command(*command, "node", "r").stdout.split() == ["run", "remove"]
    assert run_command(*command, "host", "forget", "x", "--ac").stdout == "--accept-data-loss\n"


class Machines:
    """Network namespaces on one bridge, with an installed hivefs and a directory each."""

    def __init__(self, directory):
        self.directory = directory
        self.program = directory / "prefix/bin/hivefs"
        self.processes = []

    def get_namespace(self, name):
        return f"hivefs-{os.getpid()}-{name}"

    def get_address(self, name):
        return f"10.74.0.{MACHINE_NAMES.index(name) + 1}"

    def create_network(self):
        switch = self.get_namespace("switch")
        commands = [f"netns add {switch}", f"-n {switch} link add name br0 up type bridge"]
        for name in MACHINE_NAMES:
            namespace = self.get_namespace(name)
            commands += [
                f"netns add {namespace}",
                f"-n {switch} link add name {name} type veth peer eth0 netns {namespace}",
                f"-n {switch} link set dev {name} up master br0",
                f"-n {namespace} address add {self.get_address(name)}/24 dev eth0",
                f"-n {namespace} link set eth0 up",
                f"-n {namespace} link set lo up",
            ]
        for command in commands:
            run_command("ip", *command.split())

    def destroy_network(self):
        for namespace in map(self.get_namespace, [*MACHINE_NAMES, "switch"]):
            for pid in run_command("ip", "netns", "pids", namespace, check=False).stdout.split():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
            run_command("ip", "netns", "delete", namespace, check=False)
        for process in self.processes:
            process.kill()
            process.wait()

    def build_command(self, name, *arguments):
        return ["nsenter", f"--net=/run/netns/{self.get_namespace(name)}", *arguments]

    def run_admin(self, *arguments, **options):
        environment = {"HIVEFS_CONFIG": str(self.directory / "pool/admin.toml")}
        command = self.build_command("admin", self.program, *arguments)
        return run_command(*command, cwd=self.directory, env=environment, **options)

    def copy_files(self, name):
        """Returns the machine's equivalent of /etc/hivefs."""
        return shutil.copytree(self.directory / "pool/config" / name, self.directory / name / "etc")

    def describe_node(self, name):
        return f"{name}={self.get_address(name)}:7400@rack-{name}"

    def start_node(self, name):
        config_path = self.copy_files(name) / "node.toml"
        command = self.build_command(name, self.program, "node", "run", "--config", config_path)
        self.processes.append(subprocess.Popen(command))

    def mount_host(self, name):
        config_path = self.copy_files(name) / "host.toml"
        mount_point = self.directory / name / "mnt"
        mount_point.mkdir()
        options = f"rw,_netdev,nofail,journal={self.directory}/{name}/journal,journal-size=32M"
        helper = self.directory / "prefix/sbin/mount.hivefs"
        command = self.build_command(name, helper, config_path, mount_point, "-n", "-o", options)
        run_command(*command, env={})
        return mount_point


@pytest.fixture
def machines(tmp_path):
    if os.geteuid() != 0:
        pytest.skip("only root can create network namespaces")
    run_command("cmake", "--install", HIVEFS.parent, "--prefix", tmp_path / "prefix")
    machines = Machines(tmp_path)
    try:
        machines.create_network()
        yield machines
    finally:
        machines.destroy_network()


def test_pool_is_deployed_and_a_dead_node_is_replaced_as_documented(machines):
    data_flag = "--data-directory={name}/data"
    node_flags = [f"--node={machines.describe_node(name)}" for name in NODE_NAMES]
    machines.run_admin("init", "pool", *node_flags, data_flag)
    for name in NODE_NAMES:
        machines.start_node(name)
    wait_until(lambda: machines.run_admin("status", "--check", check=False).returncode == 0)
    for name in HOST_NAMES:
        machines.run_admin("host", "add", name)
    writer, reader = map(machines.mount_host, HOST_NAMES)
    digest = write_file(writer / "file", generate_bytes(48 * MIB))
    run_command(machines.directory / "prefix/sbin/umount.fuse.hivefs", writer)
    assert not writer.is_mount()

    machines.processes[0].kill()
    machines.run_admin("node", "add", machines.describe_node("n4"), data_flag)
    machines.start_node("n4")
    machines.run_admin("node", "remove", "n1")
    machines.run_admin("fsck", "--deep")
    nodes = json.loads(machines.run_admin("node", "list", "--json").stdout)["nodes"]
    assert [node["name"] for node in nodes] == ["n2", "n3", "n4"]
    assert hash_file(reader / "file") == digest
