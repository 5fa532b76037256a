"""Clients that never finish a handshake neither stop a node nor fill its log."""

import contextlib
import os
import resource
import socket
import ssl
import time
import tomllib

from harness.files import MIB, generate_bytes, hash_file, write_file

CONNECTION_COUNT = 5000


def create_client_hello():
    output = ssl.MemoryBIO()
    client = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname="node")
    with contextlib.suppress(ssl.SSLWantReadError):
        client.do_handshake()
    return output.read()


def test_node_serves_hosts_during_a_flood_and_closes_it(start_cluster):
    cluster = start_cluster(nodes=1)
    address = tuple(tomllib.loads(cluster.admin_config.read_text())["nodes"][0].split(":"))
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    client_hello = create_client_hello()
    with contextlib.ExitStack() as stack:
        connections = []
        for index in range(CONNECTION_COUNT):
            connections.append(stack.enter_context(socket.create_connection(address, timeout=60)))
            connections[-1].sendall(client_hello if index % 10 else b"GET / HTTP/1.0\r\n\r\n")
        expected_hash = write_file(cluster.get_mount(0) / "file", generate_bytes(MIB))
        cluster.drain(0)
        assert hash_file(cluster.get_mount(1) / "file") == expected_hash
        for connection in connections:
            with contextlib.suppress(ConnectionResetError):
                while connection.recv(4096):
                    pass
    assert 0 < cluster.read_log("node-0").count("TLS handshake failed") < CONNECTION_COUNT / 20


def test_idle_http_connections_take_few_descriptors(start_cluster):
    cluster = start_cluster(nodes=1, hosts=0, http=True)
    node = cluster.list_targets()["node-0"]
    address = tuple(node["http_address"].split(":"))
    descriptor_count = len(os.listdir(f"/proc/{node['pid']}/fd"))
    with contextlib.ExitStack() as stack:
        for _ in range(300):
            with contextlib.suppress(TimeoutError):
                stack.enter_context(socket.create_connection(address, timeout=0.005))
                time.sleep(0.002)
        assert len(os.listdir(f"/proc/{node['pid']}/fd")) < descriptor_count + 100
    with socket.create_connection(address, timeout=30) as connection:
        connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        assert connection.recv(12) == b"HTTP/1.1 200"
