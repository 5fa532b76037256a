"""`init`, configuration files, help texts, and the checks that a node makes at its start."""

import re
import stat

import pytest

from harness.commands import run_hivefs

NODE_FLAGS = [f"--node=n{index}=127.0.0.{index}:7400@rack{index}" for index in (1, 2, 3)]


def get_error(*arguments):
    result = run_hivefs(*arguments, check=False, timeout=30)
    assert result.returncode > 0
    return result.stderr


def read_tree(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.fixture
def stopped_cluster(start_cluster):
    cluster = start_cluster(nodes=2, hosts=0)
    cluster.down()
    return cluster


def test_init_writes_private_keys_and_never_overwrites_a_pool(tmp_path):
    run_hivefs("init", tmp_path, *NODE_FLAGS)
    keys = list(tmp_path.rglob("*.pem"))
    assert [stat.S_IMODE(path.stat().st_mode) for path in keys] == [0o600] * 5
    files = read_tree(tmp_path)
    assert "existing pool" in get_error("init", tmp_path, *NODE_FLAGS)
    assert read_tree(tmp_path) == files


@pytest.mark.parametrize(
    ("flag", "expected_error"),
    [
        ("--replicas=4", "4 replicas need at least 4 nodes"),
        ("--replicas=0", "must be from 1 to 5"),
        ("--node=n4=127.0.0.4", "is not an address"),
        ("--node=n4=127.0.0.4:70000", "is not an address"),
        ("--node=n1=127.0.0.4:7400", "must be unique"),
        ("--node=../n4=127.0.0.4:7400", "node name"),
        ("--chunk-shards=100000", "chunk shard count is 100000"),
    ],
)
def test_init_refuses_bad_input_and_writes_nothing(tmp_path, flag, expected_error):
    assert expected_error in get_error("init", tmp_path, *NODE_FLAGS, flag)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("line", "expected_error"),
    [
        ('memroy = "1G"', "node.memroy: unknown key"),
        ('memory = "1 gig"', 'node.memory: "1 gig" is not a size'),
        ("memory = 512", "node.memory: expected at least 64.00 MiB"),
        ("memory = 1G", '"memory = 1G"'),
        ("gc_interval = true", "node.gc_interval: expected"),
        ('listen_address = "7400"', 'node.listen_address: "7400" is not an address'),
        ("[mounts]", "mounts: unknown key"),
    ],
)
def test_mistyped_key_names_file_line_and_key_and_changes_nothing(tmp_path, line, expected_error):
    run_hivefs("init", tmp_path, *NODE_FLAGS, "--data-directory", tmp_path / "data")
    path = tmp_path / "config/n1/node.toml"
    lines = [*path.read_text().splitlines(), line]
    path.write_text("\n".join(lines))
    assert f"{path}:{len(lines)}: {expected_error}" in get_error("node", "run", "--config", path)
    assert not (tmp_path / "data").exists()


def test_file_with_crlf_byte_order_mark_and_spaced_size_is_accepted(stopped_cluster):
    for target, size in (("node-0", "1G"), ("node-1", "1 GiB")):
        path = stopped_cluster.get_config_path(target)
        text = f'{path.read_text()}capacity = "{size}"\n'
        path.write_text(text, encoding="utf-8-sig", newline="\r\n")
    stopped_cluster.up()
    assert stopped_cluster.get_status()["raw_capacity_bytes"] == 2 << 30


def test_node_refuses_a_data_directory_in_use(start_cluster):
    config_path = start_cluster(nodes=1, hosts=0).get_config_path("node-0")
    assert "in use by another process" in get_error("node", "run", "--config", config_path)


def test_node_refuses_the_disk_of_another_node_or_pool(stopped_cluster, start_cluster):
    other_cluster = start_cluster(nodes=1, hosts=0)
    other_cluster.down()
    path = stopped_cluster.get_config_path("node-0")
    text = path.read_text()
    for directory, expected_error in (
        (stopped_cluster.directory / "node-1", "belongs to node id 2"),
        (other_cluster.directory / "node-0", "belongs to pool"),
    ):
        files = read_tree(directory)
        path.write_text(text.replace("../../node-0", str(directory)))
        assert expected_error in get_error("node", "run", "--config", path)
        assert read_tree(directory) == files


def test_node_leaves_a_newer_format_untouched(stopped_cluster):
    directory = stopped_cluster.directory / "node-0"
    with open(directory / "node.stamp", "r+b") as stamp:
        stamp.seek(8)
        stamp.write((1000).to_bytes(4, "big"))
    files = read_tree(directory)
    error = get_error("cluster", "start", stopped_cluster.directory, "node-0")
    assert "format version 1000" in error
    assert read_tree(directory) == files


def test_every_command_has_an_example():
    commands = [[]]
    for command in commands:
        text = run_hivefs(*command, "--help").stdout
        assert re.search(r"Examples?:\n.*hivefs " + " ".join(command), text), command
        listing = text.partition("Subcommands:\n")[2].partition("\n\n")[0]
        commands += [[*command, name] for name in re.findall(r"^  (\S+)", listing, re.MULTILINE)]
    assert ["node", "confirm-disk"] in commands
