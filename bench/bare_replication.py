#!/usr/bin/env python3
"""Measures the hardware's limit for new data: the main job's transfers and syncs, and nothing else.

Run `serve` on each node's machine, and then `send` on all host machines at once. Each sender keeps
one block in flight to each node. The node forwards the block to the next two nodes, and replies
once all three have synced it. With `--erasure-code K+M`, it and the next K+M-1 nodes each store a
Kth of the block. There is no hashing, coding, encryption, index or consensus.
"""

import argparse
import json
import os
import socket
import socketserver
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from multi_machine import sleep_until

BLOCK_SIZE = 1 << 20
FILE_BLOCK_COUNT = 16  # A connection's file is overwritten cyclically, to bound the disk space.
FROM_HOST, FROM_NODE, ACKNOWLEDGEMENT = b"h", b"n", b"a"


def connect(address: str, role: bytes) -> socket.socket:
    host, _, port = address.rpartition(":")
    connection = socket.create_connection((host, int(port)))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(role)
    return connection


def await_acknowledgement(connection: socket.socket) -> None:
    if connection.recv(1) != ACKNOWLEDGEMENT:
        raise ConnectionError("a node has closed its connection")


def store_blocks(
    connection: socket.socket, followers: Sequence[str], fragment_size: int, directory: str
) -> None:
    is_leader = connection.recv(1) == FROM_HOST
    connections = [connect(address, FROM_NODE) for address in followers if is_leader]
    block = bytearray(BLOCK_SIZE if is_leader else fragment_size)
    fragment = memoryview(block)[:fragment_size]
    block_count = 0
    with tempfile.TemporaryFile(dir=directory) as file:
        while connection.recv_into(block, len(block), socket.MSG_WAITALL) == len(block):
            for follower in connections:
                follower.sendall(fragment)
            os.pwrite(file.fileno(), fragment, block_count % FILE_BLOCK_COUNT * fragment_size)
            os.fdatasync(file.fileno())
            block_count += 1
            for follower in connections:
                await_acknowledgement(follower)
            connection.sendall(ACKNOWLEDGEMENT)


def serve(arguments: argparse.Namespace) -> None:
    nodes, index = arguments.nodes, arguments.index
    data_count, parity_count = map(int, arguments.erasure_code.split("+"))
    offsets = range(1, data_count + parity_count)
    followers = [nodes[(index + offset) % len(nodes)] for offset in offsets]

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            store_blocks(self.request, followers, BLOCK_SIZE // data_count, arguments.directory)

    socketserver.ThreadingTCPServer.request_queue_size = socket.SOMAXCONN
    address = (arguments.listen_host, int(nodes[index].rpartition(":")[2]))
    socketserver.ThreadingTCPServer(address, Handler).serve_forever()


def send(arguments: argparse.Namespace) -> None:
    block = os.urandom(BLOCK_SIZE)

    def measure_rate(address: str) -> float:
        byte_count = 0
        with connect(address, FROM_HOST) as connection:
            sleep_until(arguments.start_time)
            while time.time() < arguments.start_time + arguments.seconds:
                connection.sendall(block)
                await_acknowledgement(connection)
                byte_count += BLOCK_SIZE
        return float(byte_count / (time.time() - arguments.start_time) / 1e9)

    with ThreadPoolExecutor(len(arguments.nodes)) as executor:
        rates = list(executor.map(measure_rate, arguments.nodes))
    print(json.dumps({"gb_per_second": sum(rates), "gb_per_second_by_node": rates}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    server = commands.add_parser("serve")
    server.add_argument("--index", type=int, required=True, help="of this machine in the nodes")
    server.add_argument("--directory", required=True, help="on the node's data disk")
    server.add_argument("--erasure-code", default="1+2", metavar="K+M", help="1+2 is 3 replicas")
    server.add_argument("--listen-host", default="0.0.0.0")
    server.set_defaults(run_command=serve)
    sender = commands.add_parser("send")
    sender.add_argument("--start-time", type=float, required=True, help="a common Unix time")
    sender.add_argument("--seconds", type=float, default=15)
    sender.set_defaults(run_command=send)
    for command in (server, sender):
        command.add_argument("nodes", nargs="+", metavar="HOST:PORT")
    arguments = parser.parse_args()
    arguments.run_command(arguments)


if __name__ == "__main__":
    main()
