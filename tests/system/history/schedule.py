"""The seeded fault schedule: a series of episodes, in each of which several faults overlap."""

import contextlib
import time

from history.checks.availability import MIN_PARTITION_SECONDS, READ_TIMEOUT_SECONDS
from history.checks.timeline import RECONNECT_SECONDS, VISIBILITY_SECONDS
from history.journal_faults import JournalFaults
from history.workloads.streams import PoolFiller

QUORUM_LOSS_SECONDS = 25


class Schedule:
    def __init__(self, audit):
        self._audit, self._cluster = audit, audit.cluster
        self._faults, self._random = audit.faults, audit.random

    def run_round(self):
        """Runs each kind of episode, in random order."""
        episodes = [self._wipe_disk, self._restore_disk, self._flip_bits, self._replace_node]
        episodes += [self._cut_rack_power, self._confirm_disk, self._isolate_host]
        episodes += 5 * [self._fail_node]
        for episode in self._random.sample(episodes, len(episodes)):
            time.sleep(self._random.uniform(0, 2))
            episode()
            self._faults.assert_all_running()

    def run_node_faults(self, episode_count):
        """Runs the episodes that neither add a node nor replace a disk."""
        for _ in range(episode_count):
            time.sleep(self._random.uniform(0, 2))
            self._random.choice([self._fail_node, self._fail_node, self._cut_rack_power])()
            self._faults.assert_all_running()

    def run_journal_faults(self):
        episodes = JournalFaults(self._audit).list_episodes()
        for episode in self._random.sample(episodes, len(episodes)):
            time.sleep(self._random.uniform(1, 3))
            episode(self._random.choice(self._faults.hosts))
            self._faults.assert_all_running()

    def run_full_pool(self):
        """One host fills the pool, faults strike, and another host reads and deletes the file."""
        writer, remover = self._random.sample(self._faults.hosts, 2)
        time.sleep(self._random.uniform(1, 3))
        self._faults.counts["full_pool"] += 1
        with self._audit.recorder.record_call("full_pool"):
            with self._audit.enter_workload(PoolFiller, writer) as filler:
                path = filler.fill_pool()
            time.sleep(self._random.uniform(1, 3))
            self._add_other_faults([])
            self._cluster.wait_until_healthy(ignored_codes=("pool_full", "link_down"))
            for host in self._faults.hosts:
                self._audit.drain_host(host)
            with self._audit.enter_workload(PoolFiller, remover) as filler:
                filler.read_stream(path, "durability")
                filler.remove_name(path)
            self._cluster.collect_garbage()

    def run_long_outage(self):
        """A host and a node stay away for longer than any read may wait."""
        with self._pick_fault(self._random.choice(self._faults.hosts)):
            self._cluster.wait_until_healthy()
            with self._pick_fault(self._pick_node()):
                time.sleep(READ_TIMEOUT_SECONDS + 2)

    def run_quorum_loss(self):
        """Some shards stop for long, while the others keep answering and the hosts stay healthy."""
        first_node, second_node = self._random.sample(self._faults.nodes, 2)
        time.sleep(RECONNECT_SECONDS + 1)
        with self._faults.pause(first_node), self._faults.partition(second_node):
            time.sleep(QUORUM_LOSS_SECONDS)

    def cut_host_power(self):
        time.sleep(self._random.uniform(0, 1.5))
        hosts = self._random.sample(self._faults.hosts, self._random.choice([1, 1, 1, 2, 3]))
        with self._faults.crash(hosts + self._faults.nodes * (self._random.random() < 0.15)):
            while self._random.random() < 0.2:
                self._faults.interrupt_recovery(hosts[0])
        if self._random.random() < 0.5:
            self._audit.drain_host(hosts[0])

    def _pick_node(self):
        return self._random.choice(self._faults.nodes)

    def _pick_fault(self, target):
        faults, is_node = self._faults, target in self._faults.nodes
        peer = self._random.choice([node for node in faults.nodes if node != target])
        choices = [
            faults.crash([target]),
            faults.crash([target], "kill"),
            faults.crash([target], "stop") if is_node else faults.cut_offline(target),
            faults.pause(target),
            faults.partition(target),
            faults.partition(target, one_way=self._random.choice(["outgoing", "incoming"])),
            faults.partition(target, peer=peer),
            faults.delay_links(target),
        ]
        return self._random.choice(choices)

    def _add_other_faults(self, excluded_targets):
        """Overlaps one or two faults of other targets with the caller's."""
        targets = self._faults.hosts + self._faults.nodes
        targets = [target for target in targets if target not in excluded_targets]
        self._random.shuffle(targets)
        self._faults.start_shard_split()
        with contextlib.ExitStack() as faults:
            for target in targets[: self._random.randint(1, 2)]:
                faults.enter_context(self._pick_fault(target))
                time.sleep(self._random.uniform(0, self._random.choice([0.3, 3])))

    def _fail_node(self):
        with self._pick_fault(node := self._pick_node()):
            self._add_other_faults([node])

    def _wipe_disk(self):
        self._replace_disk(self._pick_node(), None)

    def _restore_disk(self):
        copy = self._faults.copy_disk(node := self._pick_node())
        time.sleep(self._random.uniform(1, 3))
        self._replace_disk(node, copy)

    def _replace_disk(self, node, copy):
        with self._faults.replace_disk(node, copy):
            self._add_other_faults([node])
        # The pool survives the loss of one disk at a time.
        self._cluster.wait_until_healthy()

    def _flip_bits(self):
        self._faults.flip_bits(node := self._pick_node())
        self._add_other_faults([node])
        self._cluster.wait_until_healthy()
        self._cluster.run_admin("gc", "--wait", "--scrub")
        self._cluster.wait_until_healthy()

    def _replace_node(self):
        # The configuration files of the hosts name the other nodes.
        with self._faults.replace_node(node := self._faults.nodes[-1]):
            self._add_other_faults([node])

    def _cut_rack_power(self):
        targets = self._faults.hosts + self._faults.nodes
        targets = self._random.sample(targets, len(targets) - self._random.randint(0, 2))
        with self._faults.crash(targets):
            # A mount fails if no node answers, so no other host may restart meanwhile.
            self._add_other_faults(targets + self._faults.hosts)

    def _confirm_disk(self):
        """The runbook's step for a node that restarts while another is dead."""
        self._cluster.wait_until_healthy()
        dead_node, restarted_node = self._random.sample(self._faults.nodes, 2)
        with self._faults.crash([dead_node]):
            with self._faults.crash([restarted_node]):
                pass
            self._cluster.run_admin("node", "confirm-disk", restarted_node)
            self._faults.counts["confirmed_disk"] += 1
            self._audit.drain_host(self._random.choice(self._faults.hosts))
            time.sleep(self._random.uniform(1, 3))

    def _isolate_host(self):
        """What a host confirmed long enough before a partition must be visible during it."""
        time.sleep(VISIBILITY_SECONDS + 1)
        with self._faults.partition(self._random.choice(self._faults.hosts)):
            time.sleep(MIN_PARTITION_SECONDS)
