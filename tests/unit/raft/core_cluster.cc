#include "unit/raft/core_cluster.h"

#include <gtest/gtest.h>

#include "raft/recovery/history.h"

namespace hivefs {
namespace {

// A queued message has its sender's DiskImage::split_count above these bits of its receiver.
constexpr int kNodeBitCount = 16;

}  // namespace

std::vector<NodeId> MakeNodeIds(std::initializer_list<uint32_t> values) {
  std::vector<NodeId> nodes;
  for (const uint32_t value : values) nodes.push_back({value});
  return nodes;
}

class RaftCoreCluster::Node final : public RaftCoreContext {
 public:
  struct Read {
    uint64_t term;
    uint64_t round;
    bool is_stale;
  };

  Node(RaftCoreCluster& owner, uint32_t number) : cluster(owner), id{number} {}

  TimePoint GetTime() override { return cluster.now_; }
  uint64_t GenerateRandom() override { return cluster.random_(); }
  bool IsPeerCongested(NodeId node) override { return cluster.congested_node_ == node.value; }
  bool IsNodeSlow(NodeId node) override { return cluster.slow_node_ == node.value; }
  bool IsNodeLate(NodeId node) override { return ContainsNode(cluster.late_nodes_, node); }
  bool IsIndexOnlyVoter(NodeId node) override {
    return ContainsNode(cluster.index_only_voters_, node);
  }
  RaftPlacement GetPlacement() override { return placement; }
  bool HasRestoredDisk() override { return disk.is_known_restored; }
  RaftPeerLink GetPeerLink(NodeId node, uint64_t term) override {
    if (!cluster.IsRunning(node.value) || !cluster.CanReach(node.value, id.value)) {
      return RaftPeerLink::kSilent;
    }
    if (cluster.nodes_.at(node.value)->disk.split_count != disk.split_count)
      return RaftPeerLink::kAlive;
    const RaftCore& peer = cluster.GetCore(node.value);
    const bool is_linked = peer.term() == term && ContainsNode(peer.GetLinkedNodes(), id);
    return is_linked ? RaftPeerLink::kLinked : RaftPeerLink::kAlive;
  }

  RaftCoreCluster& cluster;
  const NodeId id;
  DiskImage disk = MakeEmptyDisk();
  RaftPlacement placement;
  bool is_disk_stalled = false;
  std::unique_ptr<RaftCore> core;
  std::deque<RaftWrite> unsynced_writes;
  std::deque<std::pair<NodeId, uint64_t>> snapshot_transfers;  // Target and term.
  std::vector<Read> reads;
  uint64_t checked_index = 0;
  uint64_t led_term = 0;  // Of the running process.
};

RaftCoreCluster::RaftCoreCluster(uint32_t node_count, uint32_t voter_count, uint64_t seed)
    : random_(seed) {
  RaftMembership membership{.position = kRaftBootstrapPosition};
  for (uint32_t node = 1; node <= node_count; ++node) {
    nodes_[node] = std::make_unique<Node>(*this, node);
    if (node <= voter_count) membership.voters.push_back({node});
  }
  for (const NodeId voter : membership.voters) {
    DiskImage& disk = nodes_[voter.value]->disk;
    disk.state.hard_state.term = kRaftBootstrapPosition.term;
    disk.state.log = RaftEntryLog(kRaftBootstrapPosition);
    disk.applied = {.position = kRaftBootstrapPosition, .membership = membership};
  }
  for (uint32_t node = 1; node <= node_count; ++node) StartNode(node);
}

RaftCoreCluster::~RaftCoreCluster() = default;

RaftCore& RaftCoreCluster::GetCore(uint32_t node) { return *nodes_.at(node)->core; }

bool RaftCoreCluster::IsRunning(uint32_t node) const { return nodes_.at(node)->core != nullptr; }

uint32_t RaftCoreCluster::FindLeader() {
  uint32_t leader = 0;
  for (const auto& [number, node] : nodes_) {
    if (!node->core || !node->core->IsLeader()) continue;
    if (leader == 0 || node->core->term() > GetCore(leader).term()) leader = number;
  }
  return leader;
}

bool RaftCoreCluster::HasApplied(uint32_t node, uint64_t index) const {
  return nodes_.at(node)->disk.applied.position.index >= index;
}

std::vector<NodeId> RaftCoreCluster::ListAttachmentHolders(RaftPosition position) {
  const std::set<NodeId>& holders = attachment_holders_[position];
  return {holders.begin(), holders.end()};
}

void RaftCoreCluster::CrashNode(uint32_t node) {
  Node& crashed = *nodes_.at(node);
  crashed.core.reset();
  crashed.unsynced_writes.clear();
  crashed.snapshot_transfers.clear();
  crashed.reads.clear();
  crashed.checked_index = crashed.led_term = 0;
}

void RaftCoreCluster::StartNode(uint32_t node) {
  Node& started = *nodes_.at(node);
  if (started.core) return;
  started.core =
      std::make_unique<RaftCore>(started, started.id, started.disk.state, started.disk.applied);
  ProcessOutput(node);
}

void RaftCoreCluster::RestartNode(uint32_t node) { RestartWithDisk(node, CopyDisk(node)); }

RaftCoreCluster::DiskImage RaftCoreCluster::CopyDisk(uint32_t node) const {
  return nodes_.at(node)->disk;
}

void RaftCoreCluster::RestartWithDisk(uint32_t node, DiskImage disk) {
  CrashNode(node);
  nodes_.at(node)->disk = std::move(disk);
  StartNode(node);
}

RaftCoreCluster::DiskImage RaftCoreCluster::MakeEmptyDisk() {
  return {.state = {.hard_state = {.disk_condition = RaftDiskCondition::kEmpty}}};
}

void RaftCoreCluster::RecreateReplica(uint32_t node) {
  const DiskImage old_disk = CopyDisk(node);
  if (old_disk.state.log.GetLastIndex() == 0) return;
  RestartWithDisk(
      node, {.state = {.hard_state = {.term = old_disk.state.hard_state.term,
                                      .disk_condition = RaftDiskCondition::kRemovedFromGroup},
                       .memberships_at_removal = old_disk.state.FindMemberships(old_disk.applied)},
             .split_count = old_disk.split_count});
}

void RaftCoreCluster::CloneReplica(uint32_t node, uint32_t split_count) {
  Node& owner = *nodes_.at(node);
  if (std::exchange(owner.disk.split_count, split_count) == split_count || !owner.core) return;
  for (uint64_t count = DrawBelow(owner.unsynced_writes.size() + 1); count > 0; --count)
    StoreNextWrite(owner);
  const std::optional<RaftParentState> parent = owner.core->GetParentState();
  if (parent) ++counters_.inherited_recovery_count;
  CrashNode(node);
  owner.core =
      std::make_unique<RaftCore>(owner, owner.id, owner.disk.state, owner.disk.applied, parent);
  ProcessOutput(node);
}

void RaftCoreCluster::IsolateNode(uint32_t node) {
  for (const auto& [peer, unused] : nodes_) {
    CutLink(node, peer);
    CutLink(peer, node);
  }
}

void RaftCoreCluster::SetDiskStalled(uint32_t node, bool is_stalled) {
  nodes_.at(node)->is_disk_stalled = is_stalled;
}

void RaftCoreCluster::SetPlacement(uint32_t node, RaftPlacement placement) {
  nodes_.at(node)->placement = std::move(placement);
}

bool RaftCoreCluster::CanReach(uint32_t sender, uint32_t receiver) const {
  return IsRunning(receiver) && !cut_links_.contains({sender, receiver});
}

uint64_t RaftCoreCluster::ProposeCommand(uint32_t node, bool has_attachment) {
  const Buffer command = Buffer::FromString(std::to_string(++proposal_count_));
  const uint64_t index =
      GetCore(node).ProposeCommand(command, has_attachment ? BufferList{command} : BufferList());
  ProcessOutput(node);
  return index;
}

void RaftCoreCluster::StartRead(uint32_t node) {
  RaftCore& core = GetCore(node);
  if (core.log().GetPosition(core.commit_index()).term != core.term()) return;
  nodes_.at(node)->reads.push_back({.term = core.term(),
                                    .round = core.RequestReadRound(),
                                    .is_stale = core.commit_index() < GetCommittedIndex()});
  ProcessOutput(node);
}

void RaftCoreCluster::ProcessOutput(uint32_t node) {
  Node& source = *nodes_.at(node);
  RaftOutput output = source.core->TakeOutput();
  counters_.message_count += output.messages.size();
  for (RaftMessage& message : output.messages)
    message.header.receiver.value += source.disk.split_count << kNodeBitCount;
  std::ranges::move(output.messages, std::back_inserter(messages_));
  if (output.write) source.unsynced_writes.push_back(std::move(*output.write));
  for (const NodeId target : output.snapshot_targets) {
    source.snapshot_transfers.emplace_back(target, source.core->term());
  }
  if (!allows_forks_) {
    EXPECT_FALSE(source.core->has_forked()) << "node " << node;
    CheckLeadership(source);
    CheckCommittedEntries(source);
  }
  ApplyEntries(source);
  CompleteReads(source);
  for (const RaftPosition position : output.attachment_loads) {
    EXPECT_TRUE(attachment_holders_[position].contains(source.id)) << "index " << position.index;
    source.core->CompleteAttachmentLoad(position,
                                        {source.core->log().GetEntry(position.index).command});
    ++counters_.loaded_attachment_count;
  }
  if (!output.attachment_loads.empty()) ProcessOutput(node);
  if (output.must_rebuild) {
    RestartWithDisk(node, {.state = {.hard_state = {.term = source.core->term(),
                                                    .disk_condition = RaftDiskCondition::kDamaged}},
                           .split_count = source.disk.split_count});
  }
}

void RaftCoreCluster::CheckLeadership(Node& node) {
  const RaftCore& core = *node.core;
  if (!core.IsLeader() || std::exchange(node.led_term, core.term()) == core.term()) return;
  ASSERT_TRUE(elected_terms_.insert(core.term()).second) << "two leaders in term " << core.term();
  for (const auto& [term, index] : commit_indexes_by_term_) {
    if (term >= core.term() || index <= core.log().base().index) continue;
    ASSERT_TRUE(core.log().Contains({.term = committed_.at(index).term, .index = index}))
        << "the leader of term " << core.term() << " lacks committed entry " << index;
  }
}

void RaftCoreCluster::CheckCommittedEntries(Node& node) {
  const RaftCore& core = *node.core;
  node.checked_index = std::max(node.checked_index, core.log().base().index);
  while (node.checked_index < core.commit_index()) {
    const uint64_t index = ++node.checked_index;
    const RaftEntry& entry = core.log().GetEntry(index);
    const auto [first, is_new] = committed_.emplace(index, entry);
    ASSERT_TRUE(first->second.term == entry.term && first->second.command == entry.command)
        << "two entries committed at index " << index;
    if (!is_new) continue;
    commit_indexes_by_term_[core.term()] = index;
    if (!entry.has_attachment) continue;
    const size_t holder_count = attachment_holders_[core.log().GetPosition(index)].size();
    ASSERT_GT(holder_count, core.membership().voters.size() / 2) << "attachment of entry " << index;
  }
}

void RaftCoreCluster::ApplyEntries(Node& node) {
  const RaftCore& core = *node.core;
  RaftAppliedState& applied = node.disk.applied;
  while (applied.position.index < std::min(core.commit_index(), core.durable_index())) {
    const uint64_t index = applied.position.index + 1;
    AdvanceRaftAppliedState(applied, index, core.log().GetEntry(index));
  }
}

void RaftCoreCluster::CompleteReads(Node& node) {
  std::erase_if(node.reads, [&](const Node::Read& read) {
    if (!node.core->IsLeader() || node.core->term() != read.term) return true;
    if (node.core->GetConfirmedRound() < read.round) return false;
    EXPECT_FALSE(read.is_stale) << "node " << node.id.value << " in term " << read.term;
    ++counters_.completed_read_count;
    return true;
  });
}

void RaftCoreCluster::DeliverMessage(RaftMessage message) {
  const uint32_t split_count = message.header.receiver.value >> kNodeBitCount;
  const uint32_t receiver = message.header.receiver.value -= split_count << kNodeBitCount;
  if (!CanReach(message.header.sender.value, receiver) ||
      nodes_.at(receiver)->disk.split_count != split_count) {
    return;
  }
  GetCore(receiver).ReceiveMessage(std::move(message));
  ProcessOutput(receiver);
}

void RaftCoreCluster::DeliverQueuedMessages() {
  for (RaftMessage& message : std::exchange(messages_, {})) DeliverMessage(std::move(message));
}

void RaftCoreCluster::StoreNextWrite(Node& owner) {
  RaftWrite write = std::move(owner.unsynced_writes.front());
  owner.unsynced_writes.pop_front();
  for (uint64_t index = write.first_index; RaftEntry & entry : write.entries) {
    if (!entry.attachment.empty()) attachment_holders_[{entry.term, index}].insert(owner.id);
    entry.attachment.clear();
    ++index;
  }
  counters_.replaced_entry_count += owner.disk.state.log.GetLastIndex() + 1 - write.first_index;
  owner.disk.state.ApplyWrite(std::move(write));
}

bool RaftCoreCluster::SyncNextWrite(uint32_t node) {
  Node& owner = *nodes_.at(node);
  if (owner.unsynced_writes.empty() || owner.is_disk_stalled) return false;
  StoreNextWrite(owner);
  owner.core->CompleteWrite(owner.disk.state.write_serial);
  ProcessOutput(node);
  return true;
}

bool RaftCoreCluster::DiscardNextAttachment(uint32_t node) {
  Node& owner = *nodes_.at(node);
  for (const RaftWrite& write : owner.unsynced_writes) {
    for (size_t offset = 0; offset < write.entries.size(); ++offset) {
      const RaftEntry& entry = write.entries[offset];
      const uint64_t index = write.first_index + offset;
      if (entry.attachment.empty() || !owner.core->log().Contains({entry.term, index})) continue;
      if (!owner.core->DiscardEntries(index)) return false;
      for (RaftWrite& unsynced : owner.unsynced_writes) TruncateRaftWrite(unsynced, index);
      ProcessOutput(node);
      return true;
    }
  }
  return false;
}

bool RaftCoreCluster::DeliverNextSnapshot(uint32_t node) {
  Node& sender = *nodes_.at(node);
  if (sender.snapshot_transfers.empty()) return false;
  const auto [target, term] = sender.snapshot_transfers.front();
  sender.snapshot_transfers.pop_front();
  if (sender.core->term() != term) return true;
  Node& receiver = *nodes_.at(target.value);
  const RaftAppliedState snapshot = sender.disk.applied;
  const bool is_accepted = CanReach(node, target.value) &&
                           receiver.disk.split_count == sender.disk.split_count &&
                           receiver.core->AcceptLeader(sender.id, term);
  if (is_accepted) {
    if (std::optional<RaftWrite> write = receiver.core->InstallSnapshot(snapshot)) {
      ++counters_.installed_snapshot_count;
      receiver.unsynced_writes.clear();
      receiver.disk = {
          .state = {.write_serial = write->serial - 1, .log = RaftEntryLog(snapshot.position)},
          .applied = snapshot,
          .is_known_restored = receiver.disk.is_known_restored,
          .split_count = receiver.disk.split_count};
      receiver.disk.state.ApplyWrite(std::move(*write));
      receiver.core->CompleteWrite(receiver.disk.state.write_serial);
    }
    ProcessOutput(target.value);
  }
  sender.core->CompleteSnapshotTransfer(target, is_accepted ? snapshot.position.index : 0);
  ProcessOutput(node);
  return true;
}

void RaftCoreCluster::TrimLog(uint32_t node) {
  GetCore(node).TrimLog(nodes_.at(node)->disk.applied.position.index, 0);
}

void RaftCoreCluster::RunTick() {
  now_ += kRaftTickInterval;
  for (const auto& [number, node] : nodes_) {
    if (!node->core || node->core->IsQuiescent()) continue;
    node->core->RunTick();
    ProcessOutput(number);
  }
}

void RaftCoreCluster::DrainEvents() {
  for (bool has_progress = true; has_progress;) {
    has_progress = !messages_.empty();
    DeliverQueuedMessages();
    for (const auto& [number, node] : nodes_) {
      has_progress |= SyncNextWrite(number);
      has_progress |= DeliverNextSnapshot(number);
    }
  }
}

void RaftCoreCluster::RunFor(Duration duration) {
  std::ignore = RunUntil([] { return false; }, duration);
}

bool RaftCoreCluster::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  for (const TimePoint deadline = now_ + timeout;; RunTick()) {
    DrainEvents();
    if (condition()) return true;
    if (now_ >= deadline) return false;
  }
}

bool RaftCoreCluster::ChangeMembers(const RaftMemberSets& target) {
  return RunUntil([&] {
    const uint32_t leader = FindLeader();
    if (leader == 0) return false;
    const bool is_complete = AdvanceRaftMembership(GetCore(leader), target);
    ProcessOutput(leader);
    return is_complete;
  });
}

}  // namespace hivefs
