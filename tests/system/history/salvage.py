"""Records what remains of a host's files after the salvage of its journal."""

import contextlib
import os
import re
import shutil
from pathlib import Path

from history.content import compute_digest, decode_log
from history.workloads.streams import verify_stream
from history.workloads.trees import STAGES

EXPORT_DIRECTORY = "lost+found"
# An inode whose name the damage has cost appears as "/<inode N>".
DAMAGED_PATH_PATTERN = re.compile(r"journal damage affects /(.+): its later changes")


def list_regular_files(root):
    paths = (Path(directory, name) for directory, _, names in os.walk(root) for name in names)
    return [path for path in paths if not path.is_symlink() and path.is_file()]


def list_private_files(host):
    """Returns the files that only `host` writes. Others are read before they are replaced."""
    pattern = f"*-{host.removeprefix('host-')}.*"
    trees = (tree for stage in STAGES for tree in Path(stage).glob(pattern))
    files = (path for tree in trees for path in list_regular_files(tree))
    return [Path("images", host), *Path("streams").glob(f"{host}.*"), *files]


def resolve_image_link(path):
    """An image can be named by any of its hard links. Keeps the suffixes of an export."""
    return re.sub(r"^links/(host-\d+)\.host-\d+", r"images/\1", path)


def describe_content(path):
    """Returns the value that the writer of `path` has recorded, if the content is right."""
    if path.parent.name == "streams":
        value, details = verify_stream(path)
        return details["difference"] or value
    return compute_digest(path.read_bytes())


def record_salvage(recorder, host, log):
    """Runs in the root of the mount. Removes the exports, and returns the affected paths."""
    last_salvage_log = log.rpartition("this mount continues as journal")[2]
    reported_paths = DAMAGED_PATH_PATTERN.findall(last_salvage_log)
    damaged_paths = list(map(resolve_image_link, reported_paths))
    with recorder.record_call("salvage", host=host) as result:
        exports, record_ids, whole_ids, committed_digests = [], [], [], []
        for path in list_regular_files(EXPORT_DIRECTORY):
            if path.suffix == ".partial":
                continue
            exports.append([resolve_image_link("/".join(path.parts[2:])), describe_content(path)])
            if path.parent.name == "logs":
                records = decode_log(path.read_bytes(), is_final=True)
                record_ids += records["ids"]
                whole_ids += [each for each in records["ids"] if each not in records["cut_sizes"]]
        for path in list_private_files(host):
            with contextlib.suppress(FileNotFoundError):
                committed_digests.append(describe_content(path))
        result["details"] = {"exports": exports, "ids": record_ids, "digests": committed_digests}
        result["details"] |= {"damaged_paths": damaged_paths, "whole_ids": whole_ids}
        if os.path.exists(EXPORT_DIRECTORY):
            shutil.rmtree(EXPORT_DIRECTORY)
    return damaged_paths + [path.removesuffix(".incomplete") for path, _ in exports]
