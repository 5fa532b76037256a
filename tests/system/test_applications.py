"""Real programs run on one mount, and their results are checked from another."""

import concurrent.futures
import os
import random
import shutil

from harness.commands import run_command
from harness.files import KIB, MIB, assert_trees_equal, generate_bytes

HEADER_TREE = "/usr/include/linux/netfilter"


def test_git_clone_and_fsck(mounts, tmp_path, choose_size):
    origin = tmp_path / "origin"
    shutil.copytree(HEADER_TREE, origin)
    (origin / "blob").write_bytes(generate_bytes(choose_size(20, 520) * MIB))
    git = "git", "-c", "user.name=test", "-c", "user.email=test@example.invalid", "-C"
    for arguments in (["init"], ["add", "."], ["commit", "-m", "first"]):
        run_command(*git, origin, *arguments)
    first, second = (mount / "clone" for mount in mounts)
    run_command("git", "clone", "--no-local", origin, first)
    run_command(*git, second, "fsck", "--full")
    assert run_command(*git, second, "status", "--porcelain").stdout == ""
    (second / "blob").write_bytes(b"changed")
    run_command(*git, second, "commit", "-am", "second")
    run_command(*git, first, "gc")
    run_command(*git, second, "fsck", "--full")
    assert run_command(*git, first, "show", "HEAD:blob").stdout == "changed"


def test_parallel_build_runs_on_another_host(mounts):
    project = mounts[0] / "googletest"
    shutil.copytree("/usr/src/googletest/googletest", project)
    (project / "Makefile").write_text(
        "CPPFLAGS = -I. -Iinclude\n"
        "sample: src/gtest-all.o src/gtest_main.o samples/sample1.o samples/sample1_unittest.o\n"
        "\t$(CXX) -o $@ $^\n"
    )
    run_command("make", "-j4", "CXX=clang++-19", "-C", project)
    assert "[  PASSED  ] 6 tests" in run_command(mounts[1] / "googletest/sample").stdout
    run_command("make", "--question", "-C", mounts[1] / "googletest")


def test_rsync_and_tar_keep_all_metadata(mounts, tmp_path):
    source = tmp_path / "source"
    shutil.copytree(HEADER_TREE, source)
    (source / "file").write_bytes(b"content")
    os.link(source / "file", source / "ipset/hard-link")
    os.symlink("file", source / "symlink")
    os.mkfifo(source / "pipe")
    os.setxattr(source / "file", "user.key", b"value")
    run_command("setfacl", "-m", "u:12345:r,d:g:23456:rx", source / "ipset")
    run_command("rsync", "-aHAX", f"{source}/", mounts[0] / "rsync")
    (mounts[0] / "tar").mkdir()
    tar = "tar", "--acls", "--xattrs", "--preserve-permissions", "-f", tmp_path / "archive", "-C"
    run_command(*tar, source, "-c", ".")
    run_command(*tar, mounts[0] / "tar", "-x")
    for name in ("rsync", "tar"):
        options = "--dry-run", "--itemize-changes", "--checksum", "--delete"
        assert run_command("rsync", "-aHAX", *options, f"{source}/", mounts[1] / name).stdout == ""


def test_qemu_image_is_written_while_a_node_joins(cluster, mounts, tmp_path):
    (tmp_path / "raw").write_bytes(generate_bytes(8 * MIB) + bytes(56 * MIB))
    generator = random.Random(0)
    commands = "".join(
        f"aio_write -q -P {index % 256} {slot * 128 * KIB} {generator.randint(1, 32) * 4 * KIB}\n"
        for index, slot in enumerate(generator.sample(range(512), 400))
    )
    with concurrent.futures.ThreadPoolExecutor() as pool:
        growth = pool.submit(cluster.up, nodes=4)
        for root, cache_mode in ((mounts[0], "none"), (tmp_path, "writeback")):
            run_command("qemu-img", "convert", "-O", "qcow2", tmp_path / "raw", root / "image")
            run_command("qemu-io", "-t", cache_mode, root / "image", input=commands + "aio_flush\n")
        growth.result()
    run_command("qemu-img", "check", mounts[1] / "image")
    run_command("qemu-img", "compare", mounts[1] / "image", tmp_path / "image")


def test_fio_verifies_from_another_host(mounts, tmp_path):
    job = "--name=job --size=8m --numjobs=2 --rw=randwrite --bsrange=4k-128k --verify=crc32c"
    run_command("fio", *job.split(), f"--directory={mounts[0]}", cwd=tmp_path)
    run_command("fio", *job.split(), f"--directory={mounts[1]}", "--verify_only", cwd=tmp_path)


def test_linker_pattern_of_small_writes_and_reads(cluster, mounts, choose_size):
    expected = bytearray(generate_bytes(choose_size(16, 256) * MIB))
    generator = random.Random(0)
    with open(mounts[0] / "output", "w+b", buffering=0) as file:
        file.write(expected)
        for _ in range(choose_size(5000, 100_000)):
            offset = generator.randrange(len(expected) - 10)
            expected[offset : offset + 10] = patch = generator.randbytes(10)
            os.pwrite(file.fileno(), patch, offset)
            offset = generator.randrange(len(expected))
            assert os.pread(file.fileno(), 8 * KIB, offset) == expected[offset : offset + 8 * KIB]
    assert (mounts[1] / "output").read_bytes() == expected
    nodes = cluster.query_admin("node", "list")["nodes"]
    print("uploaded bytes:", sum(node["uploaded_bytes"] for node in nodes))


def test_tree_published_by_rename_is_whole_after_its_writer_dies(cluster, mounts):
    shutil.copytree(HEADER_TREE, mounts[0] / "temporary")
    (mounts[0] / "temporary").rename(mounts[0] / "published")
    cluster.kill("host-0")
    assert_trees_equal(HEADER_TREE, mounts[1] / "published")
