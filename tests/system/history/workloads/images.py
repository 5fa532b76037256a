"""Files that are changed in place. Each is one register, whose value is a digest of its content.

A writer takes the ownership, reads the file, and predicts the digest after each of its calls. So
the only valid digests are those of a prefix of the calls, of which the last may be incomplete.
"""

import ctypes
import errno
import functools
import mmap
import os
import time

from history.content import PAGE_SIZE, compute_digest, compute_page_checksums, pick_segment
from history.records import DEAD_MOUNT_ERRORS
from history.workloads.workload import Workload

SHARED_IMAGES = ("images/shared-0", "images/shared-1")
# Rewriting it takes the ownership, and changes no byte.
MAGIC = b"image\n"
MAX_OFFSET = 384 * 1024
MAX_SIZE = 1024 * 1024
MAX_READ_COUNT = 3
PUNCH_HOLE_MODE, ZERO_RANGE_MODE = 0x03, 0x10
LIBC = ctypes.CDLL(None, use_errno=True)


def call_fallocate(descriptor, mode, offset, length):
    if LIBC.fallocate(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length)):
        raise OSError(ctypes.get_errno(), "fallocate failed")


def overwrite_range(content, offset, data):
    return content[:offset].ljust(offset, b"\0") + data + content[offset + len(data) :]


def describe_pages(content):
    checksums = compute_page_checksums(content)[: len(content) // PAGE_SIZE]
    return {"size": len(content), "pages": checksums}


def describe_copy(content, source, offset, length):
    """Returns the fields of a copy within `content`.

    The kernel makes an unaligned copy in writes, each of which ends with a page of the source or of
    the destination, or, for a direct descriptor, after a whole number of pages from the copy's
    start. An aligned copy is atomic.
    """
    data, end = content[source : source + length], offset + length
    new_content = overwrite_range(content, offset, data)
    details = describe_pages(new_content)
    if offset % PAGE_SIZE or (end % PAGE_SIZE and end < len(content)):
        details.update(prefix_values=[], prefix_pages=[])
        starts = {-source % PAGE_SIZE, -offset % PAGE_SIZE, 0}
        for size in (size for start in starts for size in range(start, length, PAGE_SIZE) if size):
            prefix = new_content[: offset + size] + content[offset + size :]
            index = (offset + size) // PAGE_SIZE
            page = prefix[index * PAGE_SIZE : (index + 1) * PAGE_SIZE]
            details["prefix_values"].append(compute_digest(prefix))
            details["prefix_pages"] += [(index, each) for each in compute_page_checksums(page)]
    return new_content, details


class ImageWorkload(Workload):
    def read_content(self, path):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            return os.pread(descriptor, MAX_SIZE, 0)
        finally:
            os.close(descriptor)

    def read_exactly(self, path, promise):
        """Reads a file that no other process can be changing."""
        with self.record_call("read_image", path, promise=promise) as result:
            content = self.read_content(path)
            result.update(reads={path: compute_digest(content)}, details=describe_pages(content))
        return content

    def read_concurrently(self, path):
        """A read may mix the pages of several versions. Two equal reads must be one version."""
        begin, previous_content = time.time(), None
        for _ in range(MAX_READ_COUNT):
            with self.record_call("read_pages", path) as result:
                content = self.read_content(path)
                if content != previous_content:
                    result["details"] = describe_pages(content)
            if content == previous_content:
                fields = {"begin": begin, "reads": {path: compute_digest(content)}}
                self.recorder.add_operation("observe_image", path, end=time.time(), **fields)
                return
            previous_content = content


class ImageWriter(ImageWorkload):
    def create_image(self, path):
        content = MAGIC + self.random.randbytes(MAX_OFFSET)
        with self._record_change("pwrite", path, None, content), open(path, "wb") as file:
            file.write(content)

    def change_image(self, path, change_count, delay_seconds):
        sync_flag, unconfirmed_ids = self.pick_sync_flag(), []
        access_mode = self.random.choice([os.O_RDWR, os.O_RDWR, os.O_WRONLY])
        flags = access_mode | sync_flag | self.pick_direct_flag()
        with self.open_file(path, flags, unconfirmed_ids) as descriptor:
            with self.record_call("take_ownership", path):
                os.pwrite(descriptor, MAGIC, 0)
            with self.record_call("hold_ownership", path):
                content = self.read_exactly(path, "exclusive writes")
                for _ in range(change_count):
                    if self.random.random() < 0.07:
                        content = self._store_through_mapping(
                            descriptor, path, content, unconfirmed_ids
                        )
                    kind, call, *versions = self._pick_change(descriptor, access_mode, content)
                    if kind == "clone_range":
                        content = call(path, unconfirmed_ids)
                    else:
                        with self._record_change(kind, path, unconfirmed_ids, *versions):
                            call()
                        content = versions[0]
                    write_flag = sync_flag if kind == "pwrite" else 0
                    self.sync_randomly(descriptor, path, write_flag, unconfirmed_ids)
                    if self.random.random() < 0.03:
                        self.read_exactly(path, "exclusive writes")
                    time.sleep(delay_seconds)

    def _store_through_mapping(self, owner_descriptor, path, content, unconfirmed_ids):
        """Opens `path` again: a descriptor from before the ownership may refuse a mapping."""
        offset = self.random.randrange(len(content) // PAGE_SIZE) * PAGE_SIZE
        data = MAGIC + self.random.randbytes(PAGE_SIZE - len(MAGIC))
        expected = overwrite_range(content, offset, data)
        with self.open_file(path, os.O_RDWR) as descriptor:
            # An eviction before this open may have discarded `content`. Only `owner_descriptor`
            # reports that, with EIO. SEEK_DATA reaches the mount, and neither writes nor syncs.
            with self.record_call("lseek", path):
                os.lseek(owner_descriptor, 0, os.SEEK_DATA)
            with mmap.mmap(descriptor, PAGE_SIZE, offset=offset) as mapping:
                with self._record_change("msync", path, unconfirmed_ids, expected):
                    mapping[:] = data
                    mapping.flush()
                self.sync_randomly(descriptor, path, os.O_SYNC, unconfirmed_ids)
        return expected

    def _record_change(self, kind, path, unconfirmed_ids, new_content, partial=None):
        details = describe_pages(new_content)
        fields = {"writes": {path: compute_digest(new_content)}, "details": details}
        if partial and partial != new_content:
            fields["details"]["partial_value"] = compute_digest(partial)
        return self.record_call(kind, path, unconfirmed_ids, **fields)

    def _copy_range(self, descriptor, content, source, offset, path, unconfirmed_ids):
        """Copies `content[source:offset]` to `offset`, and returns the new content.

        If a live mount refuses the rest of the copy, the file has exactly the reported bytes.
        """

        def predict_fields(length):
            new_content, details = describe_copy(content, source, offset, length)
            return new_content, {"writes": {path: compute_digest(new_content)}, "details": details}

        length, size, refusal = len(content[source:offset]), 0, None
        new_content, fields = predict_fields(length)
        with self.record_call("clone_range", path, unconfirmed_ids, **fields) as result:
            try:
                while size < length:
                    arguments = (length - size, source + size, offset + size)
                    size += os.copy_file_range(descriptor, descriptor, *arguments)
            except OSError as error:
                if size == 0 or errno.errorcode[error.errno] in DEAD_MOUNT_ERRORS:
                    raise
                result.update(predict_fields(size)[1])
                refusal = error
        if refusal:
            with self.record_call("clone_range", path):
                raise refusal
        return new_content

    def _pick_change(self, descriptor, access_mode, content):
        """Returns the kind of a change, a function that makes it, and the content after it.

        The kernel may send the partial first page of a write as a write of its own. For such a
        write, a fourth result is the content in between. The function of a copy records itself.
        """
        kinds = 6 * ["pwrite"] + ["ftruncate", "fallocate"]
        kind = self.random.choice(kinds + ["clone_range"] * (access_mode == os.O_RDWR))
        offset = self.random.randrange(PAGE_SIZE, MAX_OFFSET, self.random.choice([1, PAGE_SIZE]))
        length = self.random.choice([PAGE_SIZE, int(2 ** self.random.uniform(4, 17))])
        if kind == "ftruncate":
            expected = content[:offset].ljust(offset, b"\0")
            return kind, lambda: os.ftruncate(descriptor, offset), expected
        if kind == "fallocate":
            mode = self.random.choice([PUNCH_HOLE_MODE, ZERO_RANGE_MODE])
            expected = overwrite_range(content, offset, bytes(length))
            expected = expected[: len(content)] if mode == PUNCH_HOLE_MODE else expected
            return kind, lambda: call_fallocate(descriptor, mode, offset, length), expected
        source = self.random.randrange(min(offset, len(content)))
        if kind == "clone_range":
            return kind, functools.partial(self._copy_range, descriptor, content, source, offset)
        is_shared = self.random.random() < 0.1
        data = pick_segment(self.random) if is_shared else self.random.randbytes(length)

        def transfer_data():
            size = 0
            while size < len(data):
                size += os.pwrite(descriptor, data[size:], offset + size)

        versions = [overwrite_range(content, offset, data)]
        if offset % PAGE_SIZE:
            versions.append(overwrite_range(content, offset, data[: -offset % PAGE_SIZE]))
        return kind, transfer_data, *versions


class ImageOwner(ImageWriter):
    """Keeps its host's image open nearly always, so that faults strike an owner."""

    def create_files(self):
        os.mkdir("images")
        for path in (*SHARED_IMAGES, *(f"images/{host}" for host in self.hosts)):
            self.create_image(path)

    def run_step(self):
        self.change_image(f"images/{self.host}", self.random.choice([3, 30, 60]), 0.015)


class SharedImageWriter(ImageWriter):
    def run_step(self):
        path = self.random.choice(SHARED_IMAGES)
        if self.random.random() < 0.5:
            self.change_image(path, self.random.randint(1, 4), 0)
        else:
            self.read_concurrently(path)


class ImageReader(ImageWorkload):
    mean_delay_seconds = 0.15

    def run_step(self):
        self.read_concurrently(f"images/{self.random.choice(self.other_hosts)}")

    def read_final_state(self):
        for path in (*SHARED_IMAGES, *(f"images/{host}" for host in self.hosts)):
            self.read_exactly(path, "durability")


class ImageContender(Workload):
    """Makes changes that must wait or fail while another host has the image open for writing."""

    mean_delay_seconds = 0.5

    def create_files(self):
        os.mkdir("links")

    def run_step(self):
        owner, number = self.random.choice(self.other_hosts), self.random.randrange(1, 2**31)
        path, link_path = f"images/{owner}", f"links/{owner}.{self.host}"
        changes = [
            (os.chown, path, -1, number),
            (os.chmod, path, number % 0o1000),
            (os.utime, path, (number, number)),
            (os.setxattr, path, "user.audit", b"%d" % number),
            (os.unlink, link_path) if os.path.exists(link_path) else (os.link, path, link_path),
        ]
        function, *arguments = self.random.choice(changes)
        with self.record_call("take_ownership", path, details={"call": function.__name__}):
            function(*arguments)
