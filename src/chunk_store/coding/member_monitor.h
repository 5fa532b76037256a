#pragma once

#include <map>

#include "chunk_store/coding/record_stage.h"

namespace hivefs {

// Sets of positions, as bit masks.
struct MemberStates {
  uint32_t responsive_positions = 0;  // Their last PutRecords was neither late nor a failure.
  uint32_t usable_positions = 0;      // Responsive, and not marked as slow, stopping or lost.
};

// Sends a leader's records to the members of its shard, and tracks which of them can take more.
class MemberMonitor {
 public:
  MemberMonitor(ChunkShardContext& shard, RecordStage& stage) : shard_(shard), stage_(stage) {}

  // For the positions of `map`. It also starts a test of each member whose exclusion may end.
  MemberStates GetMemberStates(const ShardMap& map);
  // With `accepts_marked_members`, they need only be responsive.
  bool AreAllUsable(bool accepts_marked_members);
  // A failure excludes the member until a test succeeds.
  Task<Status> PutRecords(NodeInfo node, PutRecordsRequest request);
  // Excludes a member whose call is overdue, until some seconds after all its calls have ended.
  void MarkLate(NodeId node);

 private:
  struct Member {
    bool is_excluded = false;
    bool is_late = false;
    uint32_t call_count = 0;
    TimePoint test_time;  // The earliest for the next test.
  };

  Task<Status> CallMember(const NodeInfo& node, PutRecordsRequest request);
  Task<> TestMember(NodeInfo node);

  ChunkShardContext& shard_;
  RecordStage& stage_;
  std::map<NodeId, Member> members_;
  TaskScope scope_;
};

}  // namespace hivefs
