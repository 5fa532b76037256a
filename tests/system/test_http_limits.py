"""Slow and oversized requests to the unauthenticated HTTP address."""

import socket
import time
import urllib.request

import pytest

from harness.files import MIB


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
