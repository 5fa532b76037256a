"""Command-line hooks. pytest reads this file before it parses its arguments."""

import os

import pytest

CORES_PER_WORKER = 4


def pytest_addoption(parser):
    group = parser.getgroup("hivefs")
    group.addoption("--fault-seed", type=int, default=1, help="seed of the fault schedules")
    group.addoption("--fault-seconds", type=int, default=20, help="least duration of fault tests")
    group.addoption("--power-cuts", type=int, default=60, help="number of host power cuts")
    group.addoption("--full-size", action="store_true", help="do not scale scenarios down")
    group.addoption("--keep-files", action="store_true", help="keep each test's directory")
    group.addoption("--shard", default="0/1", help="INDEX/COUNT: run every COUNT-th test")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    index, count = map(int, config.getoption("shard").split("/"))
    items[:] = items[index::count]


def pytest_xdist_auto_num_workers():
    return max(1, int(os.environ.get("JOBS", len(os.sched_getaffinity(0)))) // CORES_PER_WORKER)
