"""Open bugs of the ownership of files."""

import contextlib
import sqlite3

import pytest


def connect_database(path):
    return contextlib.closing(sqlite3.connect(path, isolation_level=None))


@pytest.mark.xfail(reason="a descriptor yields only once it has used a lock", strict=False)
def test_an_unused_connection_yields_its_database(start_cluster):
    cluster = start_cluster(write_wait="1s")
    paths = [cluster.get_mount(index) / "database" for index in range(2)]
    with connect_database(paths[0]) as connection:
        connection.execute("CREATE TABLE jobs (id)")
    with connect_database(paths[0]), connect_database(paths[1]) as remote:
        remote.execute("INSERT INTO jobs VALUES (1)")
