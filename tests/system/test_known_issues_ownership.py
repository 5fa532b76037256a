"""Open bugs of the ownership of files."""

import contextlib
import os
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from harness.known_issues import expect_known_issue


def connect_database(path):
    return contextlib.closing(sqlite3.connect(path, isolation_level=None))


def test_an_unused_connection_yields_its_database(start_cluster):
    cluster = start_cluster(write_wait="1s")
    paths = [cluster.get_mount(index) / "database" for index in range(2)]
    with connect_database(paths[0]) as connection:
        connection.execute("CREATE TABLE jobs (id)")
    with connect_database(paths[0]), connect_database(paths[1]) as remote:
        with expect_known_issue(
            "a descriptor yields only once it has used a lock", raises=sqlite3.OperationalError
        ):
            remote.execute("INSERT INTO jobs VALUES (1)")


def test_a_disconnected_host_overwrites_a_page_that_a_reader_awaits(start_cluster):
    cluster = start_cluster(nodes=1, fault_injection=True)
    (cluster.get_mount(1) / "file").write_bytes(b"remote")
    with open(cluster.get_mount(0) / "file", "r+b") as file, ThreadPoolExecutor(2) as pool:
        cluster.partition("host-0")
        try:
            pool.submit(os.pread, file.fileno(), 1, 0)
            time.sleep(0.5)
            with expect_known_issue(
                "a READ keeps its page locked", raises=TimeoutError, is_race=True
            ):
                pool.submit(os.pwrite, file.fileno(), b"R", 0).result(2)
        finally:
            cluster.heal("host-0")
