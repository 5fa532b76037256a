"""Fixtures of the system tests. Each test's processes, mounts and files end with the test."""

import fcntl
import functools
import threading
import time

import pytest

from harness.async_io import call_without_io_uring
from harness.cluster import Cluster, detach_mounts, remove_directory
from harness.failure_records import save_failure_record
from harness.posix import KERNEL_VERSION
from harness.redundancy import Redundancy

LOG_TAIL_LINE_COUNT = 25


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """Serializes the tests that are marked `large`, before their timeouts start."""
    with open(__file__) as lock_file:
        if item.get_closest_marker("large"):
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Attaches the end of each daemon's log to the report of a failed test."""
    report = (yield).get_result()
    if report.failed:
        item.has_failed = True
        for cluster in getattr(item, "clusters", []):
            for target, log in cluster.read_logs().items():
                tail = "\n".join(log.splitlines()[-LOG_TAIL_LINE_COUNT:])
                report.sections.append((f"{cluster.directory.name} {target}", tail))


@pytest.fixture
def tmp_path(tmp_path, request):
    """pytest's directory, but deleted after the test, together with the mounts under it."""
    yield tmp_path
    if getattr(request.node, "has_failed", False):
        detach_mounts(tmp_path)
        save_failure_record(tmp_path, request.node.nodeid)
    if not request.config.getoption("keep_files"):
        remove_directory(tmp_path)


@pytest.fixture(params=["probed"] + ["asynchronous"] * (KERNEL_VERSION >= (6, 12)))
def direct_io_mode(request):
    """Repeats a test with FUSE_ASYNC_DIO, which the probe of an older kernel selects anyway."""
    return request.param


def pytest_generate_tests(metafunc):
    marker = metafunc.definition.get_closest_marker("erasure_codes")
    if marker and not metafunc.config.getoption("erasure_code"):
        codes = [None, *marker.args]
        metafunc.parametrize("redundancy", codes, indirect=True, ids=["replicas", *marker.args])


@pytest.fixture
def redundancy(request):
    """That of each cluster whose test sets neither `replicas` nor `erasure_code`."""
    code = getattr(request, "param", request.config.getoption("erasure_code"))
    return Redundancy.from_erasure_code(code)


@pytest.fixture
def start_cluster(request, tmp_path, redundancy):
    """Returns a function that starts a Cluster, with the flags of `cluster up` as arguments.

    Journals are 64 MiB unless `journal_size` is given; None selects the program's default.
    """
    clusters = request.node.clusters = []

    def start(journal_size="64MiB", **options):
        cluster = Cluster(tmp_path / f"cluster-{len(clusters)}")
        clusters.append(cluster)
        code = redundancy.erasure_code
        if code and not {"replicas", "erasure_code"} & set(options):
            node_count = max(options.get("nodes", 0), redundancy.record_count)
            options |= {"erasure_code": code, "nodes": node_count}
        cluster.up(journal_size=journal_size, **options)
        return cluster

    def abort_clusters():
        for cluster in clusters:
            cluster.kill_all()
        detach_mounts(tmp_path)

    # The signal of pytest-timeout cannot interrupt a request that a mount has already received.
    marker = request.node.get_closest_marker("timeout")
    timeout = marker.args[0] if marker else request.config.getoption("timeout")
    timeout = float(timeout or request.config.getini("timeout"))
    deadline = time.monotonic() + timeout
    watchdog = threading.Timer(timeout + 1, abort_clusters)
    watchdog.start()
    is_asynchronous = (
        "direct_io_mode" in request.fixturenames
        and request.getfixturevalue("direct_io_mode") == "asynchronous"
    )
    yield functools.partial(call_without_io_uring, start) if is_asynchronous else start
    watchdog.cancel()
    has_timed_out = time.monotonic() > deadline
    abort_clusters()
    crashes = [crash for cluster in clusters for crash in cluster.find_crashes()]
    if crashes or has_timed_out:
        request.node.has_failed = True  # The report of this teardown follows that of `tmp_path`.
    if crashes:
        pytest.fail("\n".join(crashes), pytrace=False)
    # pytest can lose the exception of a signal that was delayed by a blocked system call.
    assert not has_timed_out, f"the test exceeded its timeout of {timeout} s"


@pytest.fixture
def cluster(start_cluster):
    """3 nodes and 2 hosts."""
    return start_cluster()


@pytest.fixture
def mounts(cluster):
    """The two mount points of `cluster`."""
    return cluster.get_mount(0), cluster.get_mount(1)


@pytest.fixture
def choose_size(pytestconfig):
    """Returns a function that selects the second of two sizes with --full-size."""
    return lambda small, full: full if pytestconfig.getoption("full_size") else small
