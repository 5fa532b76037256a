"""scripts/run-stages, which runs the stages of `make test` and `.ci/run`."""

import os
import signal
import subprocess

import psutil
import pytest

from harness.commands import REPOSITORY, wait_until

CORES = sorted(os.sched_getaffinity(0))[:2]
START_DAEMON = "setsid sleep 300 >/dev/null 2>&1 & echo $$! >pid.new; mv pid.new pid"


@pytest.fixture
def start_runner(tmp_path):
    """Returns a function that runs stages, given as {name: (recipe, lines of stages.toml)}."""
    runners = []

    def start(stages, *names, is_concurrent=True):
        rules = "".join(f"{name}:\n\t@{recipe}\n" for name, (recipe, _) in stages.items())
        (tmp_path / "Makefile").write_text(rules)
        table = "".join(f"[{name}]\n{keys}\n" for name, (_, keys) in stages.items())
        (tmp_path / "stages.toml").write_text(table)
        command = [REPOSITORY / "scripts/run-stages", "--table=stages.toml", *(names or ["all"])]
        command += ["--min-concurrent-cores=1"] * is_concurrent
        environment = os.environ | {"JOBS": str(len(CORES)), "MAKEFLAGS": ""}
        runners.append(
            subprocess.Popen(
                command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE, text=True
            )
        )
        return runners[-1]

    yield start
    for runner in runners:
        runner.terminate()
        runner.communicate(timeout=60)


def read_pid(path):
    wait_until(path.exists, 30)
    return int(path.read_text())


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_a_failed_stage_skips_only_the_stages_that_require_it(start_runner, is_concurrent):
    stages = {
        "broken": ("echo the cause; false", ""),
        "dependent": ("true", 'requires = ["broken"]'),
        "later": ("true", 'after = ["broken"]'),
        "independent": ("true", "reserved_share = 1"),
    }
    runner = start_runner(stages, is_concurrent=is_concurrent)
    output = runner.communicate(timeout=60)[0]
    assert runner.returncode == 1
    assert "the cause" in output and "dependent skipped: requires broken" in output
    assert output.endswith("stages: 2 passed, 1 failed, 1 skipped\n")


def test_only_the_named_stages_and_their_requirements_run(start_runner, tmp_path):
    stages = {
        "first": ("echo first >>order", ""),
        "other": ("false", ""),
        "second": ("echo second >>order", 'requires = ["first"]\nafter = ["other"]'),
    }
    runner = start_runner(stages, "second")
    assert runner.wait(60) == 0
    assert (tmp_path / "order").read_text() == "first\nsecond\n"


@pytest.mark.skipif(len(CORES) < 2, reason="needs two cores")
def test_a_sharing_stage_leaves_reserved_cores_and_returns_to_them(start_runner, tmp_path):
    wait_for_file = "until test -e {}; do sleep 0.05; done".format
    stages = {
        "reserving": (
            f"echo $$$$ >new; mv new reserving-pid; {wait_for_file('end')}",
            'after = ["delay"]\nreserved_share = 0.5',
        ),
        "delay": (wait_for_file("start"), ""),
        "sharing": (f"{START_DAEMON}; sleep 300", ""),
    }
    start_runner(stages)
    sharing_pid = read_pid(tmp_path / "pid")
    assert os.sched_getaffinity(sharing_pid) == set(CORES)
    (tmp_path / "start").touch()
    assert os.sched_getaffinity(read_pid(tmp_path / "reserving-pid")) == {CORES[0]}
    wait_until(lambda: os.sched_getaffinity(sharing_pid) == {CORES[1]}, 30)
    (tmp_path / "end").touch()
    wait_until(lambda: os.sched_getaffinity(sharing_pid) == set(CORES), 30)


def test_the_daemons_of_a_failed_stage_end_with_it(start_runner, tmp_path):
    runner = start_runner({"broken": (f"{START_DAEMON}; false", "")})
    assert runner.wait(60) == 1
    assert not psutil.pid_exists(read_pid(tmp_path / "pid"))


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_the_daemons_of_a_stage_end_with_the_runner(start_runner, tmp_path, signal_number):
    runner = start_runner({"endless": (f"{START_DAEMON}; sleep 300", "mounts = true")})
    daemon_pid = read_pid(tmp_path / "pid")
    runner.send_signal(signal_number)
    assert runner.wait(60) != 0
    wait_until(lambda: not psutil.pid_exists(daemon_pid), 30)
