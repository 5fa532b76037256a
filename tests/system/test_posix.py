"""POSIX features and limits, changed on one host and checked on another."""

import errno
import mmap
import os
import stat
import sys

from harness.commands import run_command
from harness.files import KIB, MIB, generate_bytes, hash_file, write_file
from harness.posix import USER_ID, expect_errno, requires_root, run_as_user

TIB = 1 << 40
OTHER_ID = 23456


def get_permissions(path):
    return stat.S_IMODE(path.stat().st_mode)


@requires_root
def test_remote_chmod_applies_at_once(mounts):
    (mounts[0] / "file").write_text("secret")
    for permissions, is_readable in [(0o644, True), (0o600, False), (0o604, True)]:
        (mounts[0] / "file").chmod(permissions)
        assert run_as_user(mounts[1], "cat file") == is_readable
        assert not run_as_user(mounts[1], "echo >>file")


@requires_root
def test_setgid_and_sticky_directory(mounts):
    directory = mounts[0] / "shared"
    directory.mkdir()
    os.chown(directory, 0, OTHER_ID)
    directory.chmod(0o3777)
    (directory / "protected").touch()
    assert run_as_user(mounts[1], "umask 027; mkdir shared/child; echo >shared/file")
    assert not run_as_user(mounts[1], "rm -f shared/protected")
    assert get_permissions(directory / "child") == 0o2750
    status = (directory / "file").stat()
    assert (status.st_uid, status.st_gid, status.st_mode) == (USER_ID, OTHER_ID, 0o100640)


@requires_root
def test_unprivileged_change_clears_set_id_bits(mounts):
    for script in ["echo >>file", ": >file", "truncate -s 1 file", "fallocate -l 9999 file"]:
        (mounts[0] / "file").write_text("program")
        (mounts[0] / "file").chmod(0o6777)
        assert run_as_user(mounts[1], script)
        assert [get_permissions(mount / "file") for mount in mounts] == [0o777] * 2, script


@requires_root
def test_acls_match_a_local_directory_and_grant_access(mounts, tmp_path):
    script = f"""umask 077; mkdir tree; cd tree
        setfacl -m u:{USER_ID}:rx,d:u:{USER_ID}:rwx,d:o:r .
        mkdir child; echo >granted; echo >masked; echo >removed; mkfifo pipe; ln -s granted link
        chmod 640 masked; setfacl -b removed; setfacl -k child; echo >child/plain"""
    for root in (tmp_path, mounts[0]):
        run_command("sh", "-ec", script, cwd=root)
    listing = "sh", "-c", "find tree | sort | xargs getfacl -n"
    assert run_command(*listing, cwd=mounts[1]).stdout == run_command(*listing, cwd=tmp_path).stdout
    assert run_as_user(mounts[1], "echo >>tree/granted; cat tree/masked")
    assert not run_as_user(mounts[1], "echo >>tree/masked")
    run_command("setfacl", "-x", f"u:{USER_ID}", mounts[0] / "tree/granted")
    assert not run_as_user(mounts[1], "echo >>tree/granted")


@requires_root
def test_special_files_and_nanosecond_times(mounts):
    for file_type in (stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFCHR, stat.S_IFBLK):
        device = os.makedev(240, 70000) if file_type in (stat.S_IFCHR, stat.S_IFBLK) else 0
        times = (-1_000_000_001, 2**33 * 10**9 + 999_999_999)
        os.mknod(mounts[0] / str(file_type), file_type | 0o600, device)
        os.utime(mounts[0] / str(file_type), ns=times)
        status = (mounts[1] / str(file_type)).stat()
        assert (status.st_mode, status.st_rdev) == (file_type | 0o600, device)
        assert (status.st_atime_ns, status.st_mtime_ns) == times


def test_shared_mapping_outlives_its_descriptor(cluster, mounts):
    content = generate_bytes(MIB)
    with open(mounts[0] / "file", "w+b") as file:
        file.truncate(len(content))
        mapping = mmap.mmap(file.fileno(), 0)
    with mapping:
        mapping[:] = content
        mapping.flush()
        assert (mounts[1] / "file").read_bytes() == content
        mapping[:4] = b"last"
    cluster.kill("host-0")
    cluster.start("host-0")
    assert (mounts[1] / "file").read_bytes() == b"last" + content[4:]


def test_write_only_descriptor_and_dirty_mapping_share_a_page(mounts):
    path = mounts[0] / "file"
    with open(path, "wb", buffering=0) as writer:
        writer.write(b"0000")
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:1] = b"m"
            os.pwrite(writer.fileno(), b"w", 1)
            assert mapping[:] == b"mw00"
    assert (mounts[1] / "file").read_bytes() == b"mw00"


def test_direct_io_is_coherent_with_cached_reads(mounts):
    path = mounts[0] / "file"
    path.write_bytes(bytes(64 * KIB))
    with (
        open(path, "rb") as cached,
        open(os.open(path, os.O_RDWR | os.O_DIRECT), "r+b", buffering=0) as direct,
        mmap.mmap(-1, 8 * KIB) as buffer,
    ):
        assert cached.read() == bytes(64 * KIB)
        buffer[:] = generate_bytes(len(buffer))
        os.pwrite(direct.fileno(), buffer, 4 * KIB)
        assert os.pread(cached.fileno(), len(buffer), 4 * KIB) == buffer[:]
    assert (mounts[1] / "file").read_bytes()[4 * KIB : 12 * KIB] == generate_bytes(8 * KIB)


def read_data_ranges(path):
    ranges = {}
    with open(path, "rb", buffering=0) as file:
        while True:
            try:
                begin = file.seek(file.tell(), os.SEEK_DATA)
            except OSError as error:
                if error.errno != errno.ENXIO:
                    raise
                return ranges
            ranges[begin] = os.pread(file.fileno(), file.seek(begin, os.SEEK_HOLE) - begin, begin)


def test_sparse_file_of_16_tib(mounts, tmp_path):
    ranges = {offset: generate_bytes(64 * KIB, offset) for offset in (0, TIB, 15 * TIB)}
    with open(mounts[0] / "sparse", "wb") as file:
        file.truncate(16 * TIB)
        for offset, content in ranges.items():
            os.pwrite(file.fileno(), content, offset)
    run_command("fallocate", "--punch-hole", "-o", TIB, "-l", 64 * KIB, mounts[0] / "sparse")
    del ranges[TIB]
    for index, mount in enumerate(mounts):
        output_directory = mount / str(index)
        output_directory.mkdir()
        run_command("cp", mount / "sparse", output_directory / "copy")
        run_command("tar", "-Scf", tmp_path / "archive", "-C", mount, "sparse")
        run_command("tar", "-xf", tmp_path / "archive", "-C", output_directory)
        for path in (mount / "sparse", *output_directory.iterdir()):
            assert (path.stat().st_size, path.stat().st_blocks * 512) == (16 * TIB, 128 * KIB)
            assert read_data_ranges(path) == ranges


def test_copy_of_an_image_stores_no_new_chunk(cluster, mounts):
    digest = write_file(mounts[0] / "image", generate_bytes(16 * MIB))
    cluster.drain(0)
    chunk_count = cluster.assert_consistent()["chunk_count"]
    run_command("cp", mounts[1] / "image", mounts[1] / "copy")
    assert hash_file(mounts[0] / "copy") == digest
    assert cluster.get_status()["chunk_count"] == chunk_count


def test_names_are_arbitrary_bytes_and_limits_give_the_usual_errno(mounts):
    first, second = map(os.fsencode, mounts)
    name = bytes(value for value in range(1, 256) if value != ord("/")) + b"x"
    path = os.path.join(first, name)
    write_file(path, b"content")
    assert os.listdir(second) == [name]
    with expect_errno(errno.ENAMETOOLONG):
        os.mkdir(path + b"x")
    os.symlink("x" * 4095, mounts[0] / "link")
    assert os.readlink(mounts[1] / "link") == "x" * 4095
    os.truncate(path, 1 << 60)
    with expect_errno(errno.EFBIG):
        os.truncate(path, (1 << 60) + 1)
    with open(path, "ab", buffering=0) as file, expect_errno(errno.EFBIG):
        file.write(b"x")
    os.setxattr(path, "user.first", bytes(64 * KIB))
    with expect_errno(errno.ENOSPC):
        os.setxattr(path, "user.second", bytes(64 * KIB))
    assert os.getxattr(os.path.join(second, name), "user.first") == bytes(64 * KIB)


def test_handled_signals_do_not_fail_requests(mounts):
    # Python does not repeat mkdir and rmdir after EINTR.
    script = """if True:
        import os, signal, sys
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.0003, 0.0003)
        for _ in range(200):
            os.mkdir(sys.argv[1] + "/directory")
            os.rmdir(sys.argv[2] + "/directory")
        signal.setitimer(signal.ITIMER_REAL, 0)"""
    run_command(sys.executable, "-c", script, *mounts)
    assert os.listdir(mounts[0]) == []
