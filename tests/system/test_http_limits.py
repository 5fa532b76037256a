"""The unauthenticated HTTP address: slow and oversized requests, and exhausted resources."""

import gzip
import resource
import socket
import subprocess
import time
import urllib.request

import pytest

from harness.commands import wait_until
from harness.files import MIB


def read_metrics(target, headers=()):
    url = f"http://{target['http_address']}/metrics"
    request = urllib.request.Request(url, headers=dict(headers))
    with urllib.request.urlopen(request, timeout=30) as reply:
        return reply.read()


@pytest.fixture
def address(start_cluster):
    cluster = start_cluster(nodes=1, hosts=1, http=True)
    return tuple(cluster.list_targets()["host-0"]["http_address"].split(":"))


@pytest.mark.parametrize(
    "prefix, part, count, delay",
    [
        (b"GET /metrics HTTP/1.1\r\nX: ", b"a", 100, 0.2),
        (b"GET /metrics HTTP/1.1\r\nX: ", b"a" * MIB, 64, 0),
        (
            b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
            b"100000\r\n" + bytes(MIB) + b"\r\n",
            64,
            0,
        ),
    ],
    ids=["slow-header", "long-header", "chunked-body"],
)
def test_an_endless_request_is_closed(address, prefix, part, count, delay):
    with socket.create_connection(address, timeout=30) as connection:
        connection.sendall(prefix)
        with pytest.raises(ConnectionError):
            for _ in range(count):
                connection.sendall(part)
                time.sleep(delay)
    with urllib.request.urlopen(f"http://{':'.join(address)}/metrics", timeout=30) as reply:
        assert b"hivefs_" in reply.read()


def test_ranges_do_not_multiply_the_reply(address):
    request = urllib.request.Request(
        f"http://{':'.join(address)}/metrics", headers={"Range": "bytes=0-" + ",0-" * 100}
    )
    with urllib.request.urlopen(request, timeout=30) as reply:
        lines = [line for line in reply.read().splitlines() if line.startswith(b"# TYPE")]
    assert lines and len(lines) == len(set(lines))


def test_a_long_range_header_is_ignored_with_a_small_stack(start_cluster):
    limits = resource.getrlimit(resource.RLIMIT_STACK)
    # Threads get this size also if the stack is unlimited.
    resource.setrlimit(resource.RLIMIT_STACK, (2 * MIB, limits[1]))
    try:
        cluster = start_cluster(nodes=1, hosts=1, http=True)
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, limits)
    for name in ("host-0", "node-0"):
        target = cluster.list_targets()[name]
        assert b"hivefs_" in read_metrics(target, {"Range": "bytes=0-" + "1" * 8100})


def test_replies_are_compressed_on_request(start_cluster):
    target = start_cluster(nodes=1, hosts=1, http=True).list_targets()["node-0"]
    assert b"hivefs_" in gzip.decompress(read_metrics(target, {"Accept-Encoding": "gzip"}))


@pytest.mark.parametrize("error", ["ENFILE", "ENOBUFS", "ECONNABORTED"])
def test_metrics_continue_after_accept_fails(start_cluster, tmp_path, error):
    cluster = start_cluster(nodes=1, hosts=1, http=True)
    target = cluster.list_targets()["host-0"]
    trace = tmp_path / "trace"
    command = ["strace", "-f", "-p", str(target["pid"]), "-o", trace, "--trace=accept,accept4"]
    with subprocess.Popen([*command, f"--inject=accept,accept4:error={error}"]) as tracer:
        try:
            wait_until(lambda: trace.exists() and "INJECTED" in trace.read_text(), 30)
        finally:
            tracer.terminate()
    assert b"hivefs_" in read_metrics(target)
    assert "cannot accept an HTTP connection" in cluster.read_log("host-0")
