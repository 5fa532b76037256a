"""Direct access to the key-value store of a stopped node."""

from harness.commands import run_command

# "Rd", the shard id and the key space precede each key of a shard
# (docs/development/formats/raft-log.md).
SHARD_PREFIX_SIZE = 7


def run_ldb(cluster, node, *arguments):
    arguments = [f"0x{item.hex()}" if isinstance(item, bytes) else item for item in arguments]
    store = cluster.directory / node / "store"
    return run_command("ldb", f"--db={store}", "--hex", "--try_load_options=false", *arguments)


def list_stored_rows(cluster, node, shard_key_prefix):
    lines = run_ldb(cluster, node, "scan").stdout.splitlines()
    rows = [[bytes.fromhex(part[2:]) for part in line.split(" : ")] for line in lines]
    shard_rows = [row for row in rows if row[0].startswith(b"Rd")]
    return [row for row in shard_rows if row[0][SHARD_PREFIX_SIZE:].startswith(shard_key_prefix)]
