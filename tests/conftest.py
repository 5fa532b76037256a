"""Command-line hooks. pytest reads this file before it parses its arguments."""

import os
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).with_name("system") / "durations.txt"
MIN_RECORDED_SECONDS = 10


def pytest_addoption(parser):
    group = parser.getgroup("hivefs")
    group.addoption("--fault-seed", type=int, default=1, help="seed of the fault schedules")
    group.addoption("--fault-seconds", type=int, default=20, help="least duration of fault tests")
    group.addoption("--power-cuts", type=int, default=60, help="number of host power cuts")
    group.addoption("--full-size", action="store_true", help="do not scale scenarios down")
    group.addoption("--erasure-code", help="K+M for each cluster whose test sets no redundancy")
    group.addoption("--keep-files", action="store_true", help="keep each test's directory")
    group.addoption("--shard", default="0/1", help="INDEX/COUNT: run every COUNT-th test")
    group.addoption("--cores-per-worker", type=int, default=4, help="for --numprocesses=auto")
    group.addoption("--record-durations", action="store_true", help="update durations.txt")


def read_durations():
    """Returns the seconds of each long test function's longest case, by the function's name."""
    rows = (line.split() for line in DURATIONS_PATH.read_text().splitlines()[1:])
    return {name: int(seconds) for seconds, name in rows}


@pytest.hookimpl(hookwrapper=True)
def pytest_collection_modifyitems(config, items):
    """Starts the longest tests first, so that the workers and the shards end together."""
    for item in items:
        # These tests exclude each other, so a second worker would only wait.
        if item.get_closest_marker("large"):
            item.add_marker(pytest.mark.xdist_group("large"))
    yield
    if config.getoption("loadgroup", False):  # Set in the workers of --dist=loadgroup.
        durations = read_durations()
        items.sort(
            key=lambda item: (
                not item.get_closest_marker("large"),
                -durations.get(item.originalname, 0),
            )
        )
    index, count = map(int, config.getoption("shard").split("/"))
    items[:] = items[index::count]


def pytest_terminal_summary(terminalreporter, config):
    if not config.getoption("record_durations"):
        return
    durations = {}
    for reports in terminalreporter.stats.values():
        for report in reports:
            if getattr(report, "when", None) == "call":
                name = report.location[2].split("[")[0]
                durations[name] = max(durations.get(name, 0), round(report.duration))
    lines = ["# Seconds and test function. `pytest --record-durations` updates this file."]
    for name, seconds in sorted((read_durations() | durations).items()):
        if seconds >= MIN_RECORDED_SECONDS:
            lines.append(f"{seconds} {name}")
    DURATIONS_PATH.write_text("\n".join(lines) + "\n")


def pytest_xdist_auto_num_workers(config):
    core_count = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))
    return max(1, core_count // config.getoption("cores_per_worker"))
