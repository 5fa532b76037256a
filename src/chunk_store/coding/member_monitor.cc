#include "chunk_store/coding/member_monitor.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kMemberTestInterval = 200ms;
// A test has no bytes, so a slow member passes it, and delays the next batch again.
constexpr Duration kLateMemberExclusion = 5s;

}  // namespace

MemberStates MemberMonitor::GetMemberStates(const ShardMap& map) {
  MemberStates states;
  for (uint32_t position_bit = 1; const NodeId id : GetPositions(map, shard_.id)) {
    const NodeInfo& node = *map.FindNode(id);
    const Member& member = members_[id];
    if (!member.is_excluded) {
      states.responsive_positions |= position_bit;
      if (!IsMarkedNode(node)) states.usable_positions |= position_bit;
    } else if (member.call_count == 0 && GetTime() >= member.test_time) {
      scope_.Spawn(TestMember(node));
    }
    position_bit <<= 1;
  }
  return states;
}

bool MemberMonitor::AreAllUsable(bool accepts_marked_members) {
  const std::shared_ptr<const ShardMap> map = shard_.node.router.GetShardMap();
  const MemberStates states = GetMemberStates(*map);
  return std::popcount(accepts_marked_members
                           ? states.responsive_positions
                           : states.usable_positions) == std::ssize(GetPositions(*map, shard_.id));
}

Task<Status> MemberMonitor::PutRecords(NodeInfo node, PutRecordsRequest request) {
  Member& member = members_[node.id];
  ++member.call_count;
  const Status status = co_await CallMember(node, std::move(request));
  --member.call_count;
  if (!status.ok() && !std::exchange(member.is_excluded, true)) {
    spdlog::info("shard {} stores whole copies without {}: {}", shard_.id, node.name,
                 status.message());
  }
  member.test_time = GetTime() + (member.is_late ? kLateMemberExclusion : kMemberTestInterval);
  if (member.call_count == 0) member.is_late = false;
  co_return status;
}

void MemberMonitor::MarkLate(NodeId node) {
  Member& member = members_[node];
  member.is_late = true;
  if (!std::exchange(member.is_excluded, true))
    spdlog::info("shard {} stores whole copies without node {}, which is late", shard_.id, node);
}

Task<Status> MemberMonitor::CallMember(const NodeInfo& node, PutRecordsRequest request) {
  if (node.id == shard_.node.options.node)
    co_return co_await stage_.StageRecords(std::move(request));
  const PutRecordsReply reply = HIVEFS_CO_TRY(
      co_await shard_.node.router.GetEndpoint().Call(node.address, shard_.id, request));
  co_return CheckAnsweringNode(node, reply.node);
}

Task<> MemberMonitor::TestMember(NodeInfo node) {
  const Status status = co_await PutRecords(node, {});
  if (status.ok()) members_[node.id].is_excluded = false;
}

}  // namespace hivefs
