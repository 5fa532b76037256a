"""A wrapper of `hivefs cluster`."""

import contextlib
import json
import re
import shutil
import subprocess
from pathlib import Path

from harness.commands import HIVEFS, run_command, run_hivefs, wait_until

CRASH_PATTERN = re.compile(r"check failed|Sanitizer|runtime error:|terminate called|\*\*\* SIG")


def format_flags(options):
    """Converts {"journal_size": "64M", "http": True} to ["--journal-size=64M", "--http"]."""
    return [
        "--" + name.replace("_", "-") + ("" if value is True else f"={value}")
        for name, value in options.items()
        if value is not None and value is not False
    ]


class Cluster:
    """A target is "node-N", "host-N" or a glob. Keyword arguments become command-line flags."""

    def __init__(self, directory):
        self.directory = Path(directory).resolve()
        self.admin_config = self.directory / "admin.toml"

    def get_mount(self, host_index):
        return self.directory / "mnt" / str(host_index)

    def get_config_path(self, target):
        return self.directory / "config" / target / f"{target.split('-')[0]}.toml"

    def run_cluster_command(self, subcommand, *targets, **options):
        return run_hivefs("cluster", subcommand, self.directory, *targets, *format_flags(options))

    def up(self, **options):
        self.run_cluster_command("up", **options)

    def down(self):
        self.run_cluster_command("down")

    def kill(self, *targets):
        self.run_cluster_command("kill", *targets)

    def start(self, *targets):
        self.run_cluster_command("start", *targets)

    @contextlib.contextmanager
    def run_mount_process(self, target, path, *flags, prefix=()):
        config = self.get_config_path(target)
        command = [*prefix, HIVEFS, "mount", path, "-f", "--config", config, *flags]
        process = subprocess.Popen(command)
        try:
            yield process
        finally:
            process.kill()
            process.wait(30)

    def pause(self, *targets):
        self.run_cluster_command("pause", *targets)

    def resume(self, *targets):
        self.run_cluster_command("resume", *targets)

    def partition(self, *targets, **options):
        self.run_cluster_command("partition", *targets, **options)

    def heal(self, *targets):
        self.run_cluster_command("heal", *targets)

    def cut_power(self, *targets, seed=None):
        """Returns the report of what was discarded."""
        result = self.run_cluster_command("power-cut", *targets, seed=seed, json=True)
        return json.loads(result.stdout)

    def list_targets(self):
        """Returns the state, pid, log and http_address of each target, by name."""
        listing = json.loads(self.run_cluster_command("list", json=True).stdout)
        return {target["name"]: target for target in listing["targets"]}

    def drain(self, host_index, timeout=120):
        run_hivefs("drain", self.get_mount(host_index), "--timeout", timeout, timeout=timeout + 30)

    def run_admin(self, *arguments, **options):
        """Runs an administration command; `options` are those of run_command."""
        return run_hivefs(*arguments, "--config", self.admin_config, **options)

    def query_admin(self, *arguments, **options):
        """Returns the parsed --json output of an administration command."""
        return json.loads(self.run_admin(*arguments, "--json", **options).stdout)

    def list_owned_paths(self):
        hosts = self.query_admin("host", "list", "--max-paths=1000")["hosts"]
        return [path for host in hosts for path in host["owned_paths"]]

    def get_status(self):
        return self.query_admin("status", check=False)

    def wait_until_healthy(self, timeout=60, ignored_codes=()):
        """Waits until health is ok, or all warnings have one of `ignored_codes`."""

        def is_healthy():
            status = self.get_status()
            codes = {warning["code"] for warning in status["warnings"]}
            return status["health"] == "ok" or codes <= set(ignored_codes)

        wait_until(is_healthy, timeout, "health is ok", 0.2)

    def collect_garbage(self):
        self.run_admin("gc", "--wait")

    def assert_consistent(self):
        """Runs `gc --wait`, requires a clean `fsck --deep`, and returns its report."""
        self.collect_garbage()
        report = self.query_admin("fsck", "--deep")
        assert not report.get("unsettled_chunks"), report
        return report

    def read_log(self, target):
        return (self.directory / "logs" / f"{target}.log").read_text(errors="backslashreplace")

    def read_logs(self):
        paths = sorted(self.directory.glob("logs/*.log"))
        return {path.stem: self.read_log(path.stem) for path in paths}

    def find_crashes(self):
        """Returns an excerpt of each log that shows a failed assertion or a sanitizer report."""
        return [
            f"{target}: {log[max(0, match.start() - 300):][:4000]}"
            for target, log in self.read_logs().items()
            if (match := CRASH_PATTERN.search(log))
        ]

    def kill_all(self):
        """Also fails every system call that is blocked on one of the mounts."""
        if self.admin_config.exists():
            run_hivefs("cluster", "kill", self.directory, "*", check=False)


def detach_mounts(directory):
    """Aborts and detaches every mount under `directory`."""
    lines = Path("/proc/self/mounts").read_text(errors="surrogateescape").splitlines()
    for line in reversed(lines):
        path = re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), line.split(" ")[1])
        if not path.startswith(f"{directory}/"):
            continue
        # Only root can force an unmount.
        flags = ["--force", "--lazy", "--no-canonicalize", "--internal-only"]
        if run_command("umount", *flags, path, check=False).returncode != 0:
            run_command("fusermount3", "-u", "-z", path, check=False)


def remove_directory(directory):
    detach_mounts(directory)
    shutil.rmtree(directory, ignore_errors=True)
