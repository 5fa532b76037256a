"""One machine of a benchmark that may span many: a node, a mount and a load generator.

All members run the same steps. They synchronize, and pass their figures to member 0, through files
in the pool under test.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from local_cluster import (
    BUILD_DIRECTORY,
    HIVEFS,
    LocalCluster,
    Report,
    get_cpu_seconds,
    get_status_field,
    run_command,
)

HOST_ROLES = ("mount", "load", "holder")


def create_pool(directory: Path, addresses: list[str], journal_size: str) -> None:
    """Writes the configuration of a pool with one member at each address."""
    nodes = [f"--node=node-{index}={address}" for index, address in enumerate(addresses)]
    run_command(HIVEFS, "init", directory, *nodes)
    for index, address in enumerate(addresses):
        header = f"nodes = {json.dumps(addresses[index:] + addresses[:index])}\n"
        # The benchmark starts each GC epoch itself.
        (directory / f"config/node-{index}/node.toml").write_text(
            f'{header}credential = "node.pem"\n[node]\nid = {index + 1}\nshard_map = "pool.map"\n'
            f'listen_address = "{get_listen_address(address)}"\n'
            'gc_interval = "7d"\ndead_node_timeout = "10m"\n'
        )
        for role in HOST_ROLES:
            name = f"{role}-{index}"
            run_command(HIVEFS, "host", "add", name, "--config", directory / "admin.toml")
            (directory / f"config/{name}/host.toml").write_text(
                f'{header}credential = "host.pem"\n[mount]\njournal_size = "{journal_size}"\n'
            )


def get_listen_address(address: str) -> str:
    return address if address.startswith("127.") else f"0.0.0.0:{address.rpartition(':')[2]}"


class PoolMember:
    def __init__(self, pool: Path, index: int, directories: list[Path], node_memory: str) -> None:
        """`pool` is from create_pool. The node uses all `directories`, and the hosts the last."""
        self.index = index
        self.count = len(list(pool.glob("config/node-*")))
        self.neighbor = (index + 1) % self.count
        self.admin = LocalCluster(pool)
        self.directory = directories[-1]
        self.mount = self.directory / "mount"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.poll_seconds = min(0.005 * self.count, 0.25)
        self.directory.mkdir(parents=True, exist_ok=True)
        # A mount accepts a journal on tmpfs only if its configuration is there too.
        for role in HOST_ROLES:
            destination = self.directory / f"{role}.config"
            shutil.copytree(pool / f"config/{role}-{index}", destination, dirs_exist_ok=True)
        template = pool / f"config/node-{index}/node.toml"
        self.node_config = template.with_name("member.toml")
        paths = json.dumps([str(directory / "node") for directory in directories])
        self.node_config.write_text(
            f'{template.read_text()}data_directories = {paths}\nmemory = "{node_memory}"\n'
        )

    def get_host_flags(self, role: str) -> list[str]:
        config = self.directory / f"{role}.config/host.toml"
        return [f"--config={config}", f"--journal={self.directory / role}.journal"]

    def start_process(self, name: str, *arguments: str) -> None:
        with open(self.directory / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen([HIVEFS, *arguments], stdout=log, stderr=log)

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def start_node(self) -> None:
        self.start_process("node", "node", "run", f"--config={self.node_config}")

    @contextlib.contextmanager
    def run_mount(self, role: str) -> Iterator[Path]:
        path = self.directory / role
        path.mkdir(exist_ok=True)
        flags = ["--foreground", "--connect-timeout=10m", "--no-polling"]
        self.start_process(role, "mount", str(path), *flags, *self.get_host_flags(role))
        try:
            self.wait_until(lambda: os.path.ismount(path))
            yield path
        finally:
            process = self.processes.pop(role)
            process.send_signal(signal.SIGCONT)
            process.terminate()
            process.wait()

    @contextlib.contextmanager
    def run_processes(self) -> Iterator[None]:
        self.start_node()
        try:
            with self.run_mount("mount"):
                yield
                self.run_step("end", dict)
            self.wait_until(self.are_all_unmounted)  # The other members need the node until then.
        finally:
            self.kill_process("node")

    def are_all_unmounted(self) -> bool:
        hosts = self.admin.query_admin("status", check=False)["hosts"] or []
        return all(host["state"] != "connected" for host in hosts)

    def wait_until(self, condition: Callable[[], object]) -> None:
        while not condition():
            for name, process in self.processes.items():
                if process.poll() is not None:
                    log = (self.directory / f"{name}.log").read_text(errors="replace")
                    raise RuntimeError(f"{name} of member {self.index} has exited: {log[-2000:]}")
            time.sleep(self.poll_seconds)

    def run_load(self, *arguments: object) -> Report:
        command = (BUILD_DIRECTORY / "pool_load", *arguments, *self.get_host_flags("load"))
        return dict(json.loads(run_command(*command)))

    def run_step(self, name: str, action: Callable[[], Report]) -> None:
        """Runs `action` on all members at once, unless an earlier run has finished this step.

        Member 0 prints the combined figures: the maximum of `seconds` and of each `max_` field,
        and the sum of the others.
        """
        directory = self.mount / "steps" / name
        finished = directory.with_suffix(".finished")
        if finished.exists():
            return
        start_time = time.monotonic()
        start_pid = self.processes["node"].pid
        start_cpu = get_cpu_seconds(start_pid)
        if not (directory / f"{self.index}.json").exists():
            report = action()
            pid = self.processes["node"].pid
            report.setdefault("seconds", time.monotonic() - start_time)
            report["node_cpu_seconds"] = get_cpu_seconds(pid) - start_cpu * (pid == start_pid)
            report["max_node_mib"] = get_status_field(pid, "VmHWM") // 1024
            directory.mkdir(parents=True, exist_ok=True)
            publish_json(directory / f"{self.index}.json", report)
        if self.index == 0:
            self.wait_until(lambda: len(list(directory.glob("*.json"))) == self.count)
            reports = [json.loads(path.read_text()) for path in directory.glob("*.json")]
            print(json.dumps({"step": name} | combine_reports(reports)), flush=True)
            publish_json(finished, time.time() + 4 * self.poll_seconds)
        self.wait_until(finished.exists)
        time.sleep(max(0, json.loads(finished.read_text()) - time.time()))

    def read_report(self, step_name: str, index: int) -> Report:
        return dict(json.loads((self.mount / "steps" / step_name / f"{index}.json").read_text()))

    def run_admin_step(self, name: str, action: Callable[[], Report]) -> None:
        """Only member 0 acts, so `node_cpu_seconds` covers its node alone."""
        self.run_step(name, action if self.index == 0 else dict)


def publish_json(path: Path, value: object) -> None:
    temporary = path.with_suffix(".partial")
    temporary.write_text(json.dumps(value))
    temporary.rename(path)


def combine_reports(reports: list[Report]) -> Report:
    combined = {}
    for name in {name: None for report in reports for name in report}:
        values = [report[name] for report in reports if name in report]
        is_maximum = name == "seconds" or name.startswith("max_")
        combined[name] = round(max(values) if is_maximum else sum(values), 3)
    return combined
