"""Each host unpacks small trees with tar. All hosts walk them with find, and remove them with rm.

A tree is one register. It is whole, absent, or in between while one of these programs has not
finished. Its name, "HOST.TIME", determines its content.
"""

import contextlib
import errno
import io
import os
import random
import subprocess
import tarfile
import time

from history.content import describe_difference
from history.workloads.workload import Workload, get_key, read_file

WHOLE, PARTIAL = "whole", "partial"
TYPE_LETTERS = {tarfile.DIRTYPE: "d", tarfile.REGTYPE: "f", tarfile.SYMTYPE: "l"}
ERROR_NUMBERS = {os.strerror(number): number for number in errno.errorcode}


def generate_members(root):
    """Yields the header and the content of each entry, in depth-first order."""
    generator, directories = random.Random(root), []
    for index in range(generator.choice([10, 30, 120])):
        member = tarfile.TarInfo(f"{directories[-1]}/{index}" if directories else root)
        member.type = generator.choices(list(TYPE_LETTERS), [3, 14, 1] if index else [1, 0, 0])[0]
        member.mode = 0o777 if member.issym() else 0o700 | generator.randrange(0o100)
        member.uid, member.gid, member.mtime = (generator.randrange(2**20) for _ in range(3))
        member.linkname = f"target-{index}" * member.issym()
        member.size = int(2 ** generator.uniform(-1, 16)) * member.isreg()
        yield member, generator.randbytes(member.size)
        if member.isdir():
            directories.append(member.name)
        elif len(directories) > 1 and generator.random() < 0.25:
            directories.pop()


def format_attributes(member):
    fields = (TYPE_LETTERS[member.type], f"{member.mode:o}", member.uid, member.gid, member.mtime)
    return " ".join(map(str, (*fields, member.linkname)))


def parse_error_number(message, next_message):
    """tar omits a short write's errno. It is that of the next call on the file, or else ENOSPC."""
    prefix, _, reason = message.rpartition(": ")
    if not reason.startswith("Wrote only "):
        return ERROR_NUMBERS.get(reason, errno.EPROTO)
    is_same_file = next_message.startswith(f"{prefix}: ")
    return parse_error_number(next_message, "") if is_same_file else errno.ENOSPC


def run_program(*arguments, ignored_error=None, input=b""):
    """Returns the output, or raises the first error that the program reports."""
    process = subprocess.run(arguments, input=input, capture_output=True, env={"LC_ALL": "C"})
    messages = process.stderr.decode().splitlines()
    for message, next_message in zip(messages, [*messages[1:], ""]):
        number = parse_error_number(message, next_message)
        if number != ignored_error:
            raise OSError(number, message)
    assert messages or process.returncode == 0, process
    return process.stdout.decode()


def verify_tree(root):
    """Returns the register's value, and None or a description of what no partial tree has."""
    command = ("find", root, "-printf", r"%p %y %m %U %G %Ts %l\n")
    lines = run_program(*command, ignored_error=errno.ENOENT).splitlines()
    entries, value = dict(line.split(" ", 1) for line in lines), WHOLE
    if len(entries) < len(lines):
        return PARTIAL, f"repeated entries in {lines}"
    for member, expected in generate_members(root):
        attributes, content = entries.pop(member.name, None), b""
        if attributes and member.isreg():
            with contextlib.suppress(FileNotFoundError):
                content = read_file(member.name)
        if difference := describe_difference(content, expected, 0):
            return PARTIAL, f"{member.name}: {difference}"
        if (attributes, content) != (format_attributes(member), expected):
            value = PARTIAL
    return value if lines else None, f"unexpected entries {entries}" if entries else None


class ArchiveWorkload(Workload):
    mean_delay_seconds = 0.7

    def change_tree(self, root, value, *command, **options):
        fields = {"writes": {get_key(root): value}, "details": {"partial_value": PARTIAL}}
        with self.record_call(command[0], root, **fields) as result:
            try:
                run_program(*command, **options)
            except OSError as error:
                result["details"] = {**fields["details"], "message": error.strerror}
                raise

    def remove_tree(self, root):
        self.change_tree(root, None, "rm", "-rf", root)


class ArchiveExtractor(ArchiveWorkload):
    def create_files(self):
        os.mkdir("archives")

    def run_step(self):
        root, buffer = f"archives/{self.host}.{time.time_ns()}", io.BytesIO()
        with tarfile.open(fileobj=buffer, mode="w", format=tarfile.GNU_FORMAT) as archive:
            for member, content in generate_members(root):
                archive.addfile(member, io.BytesIO(content))
        self.change_tree(root, WHOLE, "tar", "-x", "--numeric-owner", input=buffer.getvalue())
        if self.random.random() < 0.2:
            self.remove_tree(root)


class ArchiveScanner(ArchiveWorkload):
    mean_delay_seconds = 0.4

    def run_step(self):
        host = self.random.choice(self.hosts)
        names = sorted(name for name in self.read_directory("archives") if name.startswith(host))
        roots = [f"archives/{name}" for name in names]
        # tar may still be writing the newest tree.
        if roots:
            self._scan_tree(roots.pop())
        for root in self.random.sample(roots, min(len(roots), 2)):
            if self.random.random() < 0.7:
                self._scan_tree(root)
            self.remove_tree(root)

    def read_final_state(self):
        for name in self.read_directory("archives", "durability"):
            self._scan_tree(f"archives/{name}", "durability")

    def _scan_tree(self, root, promise=None):
        with self.record_call("scan_archive", root, promise=promise) as result:
            value, difference = verify_tree(root)
            result.update(reads={get_key(root): value}, details={"difference": difference})
