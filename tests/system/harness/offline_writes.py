"""Produces a host journal with fsynced changes that the hive has never seen."""

import contextlib
import os


@contextlib.contextmanager
def open_while_partitioned(cluster, names, host_index=0):
    """Opens or creates `names`, partitions the host, and yields the descriptors by name.

    Afterwards the host has lost power and is stopped, and the partition has ended.
    """
    host, mount = f"host-{host_index}", cluster.get_mount(host_index)
    descriptors = {}
    try:
        for name in names:
            descriptors[name] = os.open(mount / name, os.O_RDWR | os.O_CREAT, 0o640)
        cluster.drain(host_index)
        cluster.partition(host)
        yield descriptors
    finally:
        cluster.cut_power(host)
        cluster.heal(host)
        for descriptor in descriptors.values():
            with contextlib.suppress(OSError):
                os.close(descriptor)


def write_durably(descriptor, content, offset=0):
    assert os.pwrite(descriptor, content, offset) == len(content)
    os.fsync(descriptor)


def read_journal_attributes(journal):
    """Returns the arguments of os.setxattr that restore the attributes of a journal's progress."""
    paths = (journal, journal.parent)
    return [(path, name, os.getxattr(path, name)) for path in paths for name in os.listxattr(path)]
