"""A mount's caches evict, and stay right, when a tree exceeds them."""

import itertools
import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.threads import repeat_in_threads

DIRECTORY_COUNT = 20
NAMES = [str(index) for index in range(400)]


def get_anonymous_kib(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def create_directory(directory):
    directory.mkdir()
    for name in NAMES:
        os.mknod(directory / name)


def test_repeated_walks_of_a_changing_tree_do_not_accumulate_memory(cluster, mounts, choose_size):
    cluster.kill("host-1")
    with cluster.get_config_path("host-1").open("a") as config:
        config.write('memory = "16MiB"\n')  # Its inode cache holds about half of the tree.
    cluster.start("host-1")
    pid = cluster.list_targets()["host-1"]["pid"]
    sizes = {str(index): 0 for index in range(choose_size(DIRECTORY_COUNT, 5000))}
    directory_cycle = itertools.cycle(list(sizes))

    def extend_file():
        directory = next(directory_cycle)
        os.truncate(mounts[0] / directory / NAMES[0], sizes[directory] + 1)
        sizes[directory] += 1

    def check_directory(directory):
        min_size = sizes[directory]
        listing = {entry.name: entry.stat() for entry in os.scandir(mounts[1] / directory)}
        assert listing.keys() == set(NAMES)
        assert listing[NAMES[0]].st_size >= min_size

    memory_kib = []
    with ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
        list(pool.map(create_directory, [mounts[0] / directory for directory in sizes]))
        with repeat_in_threads(extend_file, 1):
            for _ in range(choose_size(8, 4)):
                list(pool.map(check_directory, sizes))
                memory_kib.append(get_anonymous_kib(pid))
    print("memory after each walk, in KiB:", memory_kib)
    # Retaining the inodes of every walk would more than double the memory.
    assert memory_kib[-1] < 1.5 * max(memory_kib[:2]), memory_kib
