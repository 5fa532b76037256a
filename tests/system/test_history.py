"""The promises hold for applications on real mounts, under load and faults (docs/testing.md)."""

import contextlib
import subprocess
import time

import pytest

from harness.commands import HIVEFS
from history.audit import Audit
from history.checker import VISIBILITY_SECONDS

pytestmark = pytest.mark.sanitized


@pytest.fixture
def audit(start_cluster, tmp_path, pytestconfig):
    cluster = start_cluster(
        nodes=4, hosts=3, journal_size="8MiB", fault_injection=True, gc_interval="300ms"
    )
    audit = Audit(cluster, tmp_path / "history", pytestconfig.getoption("fault_seed"))
    audit.start_workers()
    yield audit
    audit.kill_workers()
    print(dict(sorted(audit.counts.items())))


def assert_promises_hold(audit):
    violations = audit.find_violations()
    assert not violations, "\n".join(map(str, violations[:5]))
    assert all(audit.counts[kind] > 0 for kind in ("write", "append", "read", "read_log"))


def interrupt_recovery(audit, host):
    """Cuts the power of the stopped `host` again, within milliseconds of its start."""
    command = [HIVEFS, "mount", audit.cluster.directory / "interrupted-mount", "--foreground"]
    command[2].mkdir(exist_ok=True)
    command += ["--config", audit.cluster.get_config_path(host)]
    with open(audit.cluster.directory / f"logs/{host}.log", "a") as log:
        with subprocess.Popen(command, stderr=log) as process:
            time.sleep(audit.random.uniform(0.01, 0.08))
            process.kill()
    subprocess.run(["fusermount3", "-uzq", command[2]])
    audit.cluster.cut_power(host, seed=audit.random.getrandbits(32))
    audit.counts.update(["host_power_cut", "host_power_cut_during_recovery"])


def test_power_cuts_lose_nothing_that_was_confirmed(audit, pytestconfig):
    generator = audit.random
    while audit.counts["host_power_cut"] < pytestconfig.getoption("power_cuts"):
        time.sleep(generator.uniform(0, 1.5))
        hosts = generator.sample(audit.hosts, generator.choice([1, 1, 1, 2, 3]))
        with audit.crash(hosts + (audit.nodes if generator.random() < 0.15 else [])):
            while generator.random() < 0.2:
                interrupt_recovery(audit, hosts[0])
        if generator.random() < 0.5:
            audit.cluster.drain(audit.hosts.index(hosts[0]), VISIBILITY_SECONDS)
    assert_promises_hold(audit)


def pick_process_fault(audit, target):
    return audit.random.choice(
        [
            audit.crash([target]),
            audit.crash([target], is_power_cut=False),
            audit.pause(target),
            audit.partition(target),
            audit.partition(target, one_way=audit.random.choice(["outgoing", "incoming"])),
        ]
    )


def run_fault_episode(audit, kind):
    """Overlaps a fault of `kind` with faults of other processes."""
    generator = audit.random
    node = generator.choice(audit.nodes)
    other_targets = [target for target in audit.hosts + audit.nodes if target != node]
    generator.shuffle(other_targets)
    with contextlib.ExitStack() as faults:
        if kind in ("wipe", "restore"):
            faults.enter_context(audit.replace_disk(node, is_wiped=kind == "wipe"))
        elif kind == "flip":
            audit.flip_bits(node)
        elif kind == "membership":
            audit.replace_node(audit.nodes[-1])  # The hosts are configured with the others.
        elif kind == "rack":
            faults.enter_context(audit.crash([node, *other_targets[2:]]))
            # A mount fails if no node answers, so a host must not restart before the rack does.
            other_targets = [target for target in other_targets[:2] if target in audit.nodes]
        else:
            faults.enter_context(pick_process_fault(audit, node))
        for target in other_targets[: generator.randint(1, 2)]:
            faults.enter_context(pick_process_fault(audit, target))
            time.sleep(generator.uniform(0, generator.choice([0.3, 3])))
    audit.assert_all_running()
    # The pool survives the loss of one disk at a time.
    if kind == "flip":
        audit.cluster.wait_until_healthy()
        audit.cluster.run_admin("gc", "--wait", "--scrub")
    if kind in ("flip", "wipe", "restore"):
        audit.cluster.wait_until_healthy()


def test_promises_hold_under_all_faults(audit, pytestconfig):
    deadline = time.monotonic() + pytestconfig.getoption("fault_seconds")
    kinds = ["wipe", "restore", "flip", "membership", "rack"] + 5 * ["process"]
    while time.monotonic() < deadline:
        for kind in audit.random.sample(kinds, len(kinds)):
            time.sleep(audit.random.uniform(0, 2))
            run_fault_episode(audit, kind)
        # Visibility is promised only for a host that has been connected for this long.
        time.sleep(VISIBILITY_SECONDS + 1)
    assert_promises_hold(audit)
