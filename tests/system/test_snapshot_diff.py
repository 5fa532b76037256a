"""`hivefs snapshot diff`, compared with a walk of both trees."""

import collections
import itertools
import os
import random

import pytest

from harness.commands import HIVEFS, run_command
from harness.files import MIB, generate_bytes, write_file
from harness.random_trees import change_randomly, walk_snapshot


def check_changes(changes, earlier, later):
    """Returns the kinds of `changes`."""
    (old_links, old_states), (new_links, new_states) = earlier, later
    removed, added, modified = [], [], {}
    for change in changes:
        kind, path, inode = change["change"], change["path"], change["inode"]
        if kind in ("removed", "renamed"):
            removed.append((inode, change.get("old_path", path)))
        if kind in ("added", "renamed"):
            added.append((inode, path))
        if kind == "modified":
            assert modified.setdefault(inode, change["differences"]) is change["differences"]
            paths = [path for link, path in new_links.items() if link[2] == inode]
            assert path in paths or (path is None and "user.linked" in new_states[inode]["xattrs"])

    def subtract(links, other):
        return sorted((link[2], path) for link, path in links.items() if link not in other)

    assert sorted(removed) == subtract(old_links, new_links)
    assert sorted(added) == subtract(new_links, old_links)
    unpaired = [
        {change["inode"] for change in changes if change["change"] == kind}
        for kind in ("removed", "added")
    ]
    assert not unpaired[0] & unpaired[1]
    differences = {
        inode: [key for key, value in state.items() if value != old_states[inode][key]]
        for inode, state in new_states.items()
        if inode in old_states
    }
    assert modified == {inode: keys for inode, keys in differences.items() if keys}
    paths = [change["path"] or "" for change in changes]
    assert paths == sorted(paths)
    return [change["change"] for change in changes]


@pytest.mark.parametrize("seed", range(int(os.environ.get("HIVEFS_DIFF_SEED_COUNT", 1))))
def test_changes_match_a_walk_of_both_trees(cluster, mounts, seed):
    generator = random.Random(seed)
    trees, kinds = {}, collections.Counter()
    for name in "0123456":
        for _ in range(generator.choice([30, 120])):
            change_randomly(mounts[int(name) % 2], generator)
        cluster.run_admin("snapshot", "create", name, "--strict")
        trees[name] = walk_snapshot(mounts[0] / ".snapshots" / name)
        if name in "35":
            removed_name = generator.choice(list(trees))
            cluster.run_admin("snapshot", "remove", removed_name)
            del trees[removed_name]
        if name == "4":
            cluster.collect_garbage()  # It re-chunks the overwritten files.
    for _ in range(30):
        change_randomly(mounts[0], generator)
    for earlier, later in itertools.combinations_with_replacement(trees, 2):
        changes = cluster.query_admin("snapshot", "diff", earlier, later)["changes"]
        kinds.update(check_changes(changes, trees[earlier], trees[later]))
    assert len(kinds) == 4, kinds


def test_many_changes_of_one_directory_while_a_snapshot_between_is_removed(cluster, mounts):
    cluster.run_admin("snapshot", "create", "first")
    (mounts[0] / "frames").mkdir()
    for part in range(3):
        for index in range(part, 1800, 3):
            (mounts[0] / f"frames/{index:04}").touch()
        cluster.run_admin("snapshot", "create", f"part-{part}")
    expected = ["M\t/\ttimes", "+\t/frames/", *(f"+\t/frames/{index:04}" for index in range(1800))]
    for name in ("part-1", "part-0"):
        cluster.run_admin("snapshot", "remove", name)
        output = cluster.run_admin("snapshot", "diff", "first", "part-2").stdout
        assert output.splitlines() == expected


def test_text_format_and_errors(cluster, mounts):
    root = mounts[0]
    (root / "old").mkdir()
    for name in ("old/kept", "rechunked", "linked", "removed"):
        write_file(root / name, generate_bytes(MIB))
    with open(root / "rechunked", "r+b") as file:
        os.pwrite(file.fileno(), b"changed", 300_000)
    cluster.run_admin("snapshot", "create", "monday")
    cluster.collect_garbage()
    os.rename(root / "old", root / "new")
    os.rename(root / "removed", root / "temporary")
    os.unlink(root / "temporary")
    os.link(root / "linked", root / "link")
    os.unlink(root / "link")
    os.chmod(root / "linked", 0o600)
    os.truncate(root / "new/kept", 1)
    write_file(root / os.fsdecode(b"odd\t\xff\n"), b"")
    cluster.run_admin("snapshot", "create", "tuesday")
    assert cluster.run_admin("snapshot", "diff", "monday", "tuesday").stdout.splitlines() == [
        f"M\tinode {(root / 'linked').stat().st_ino}\tmode",
        "M\t/\ttimes",
        "R\t/old/\t/new/",
        "M\t/new/kept\tcontent,times",
        "+\t" + r"/odd\t\xff\n",
        "-\t/removed",
    ]
    for names, cause in (
        (("tuesday", "monday"), "is newer than"),
        (("monday", "typo"), '"typo" does not exist'),
    ):
        result = cluster.run_admin("snapshot", "diff", *names, check=False)
        assert result.returncode != 0 and cause in result.stderr, result.stderr
    command = [HIVEFS, "snapshot", "diff", "monday", "tuesday", "--config", cluster.admin_config]
    result = run_command("sh", "-c", '"$@" >/dev/full', "sh", *command, check=False)
    assert result.returncode != 0 and "No space left" in result.stderr
