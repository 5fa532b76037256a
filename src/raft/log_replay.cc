#include "raft/log_replay.h"

#include <spdlog/spdlog.h>

#include <map>

#include "base/codec.h"
#include "raft/durable_state.h"
#include "raft/log_frame.h"
#include "raft/shared_log.h"

namespace hivefs {
namespace {

using GroupStates = std::map<ShardId, RaftDurableState>;

struct LogContent {
  std::map<uint64_t, std::vector<Buffer>> records_by_sequence;
  size_t segment_count = 0;
  std::optional<uint64_t> synced_sequence;  // From the sync marker.
};

// The value starts with the format version, so that any later layout is recognized.
Result<RaftLogAnchor> DecodeAnchor(std::string_view bytes) {
  if (bytes.size() < sizeof(kRaftFormatVersion)) {
    return MakeError(ErrorCode::kCorruption, "the Raft log anchor has {} bytes", bytes.size());
  }
  const auto version = ParseKeyPart<uint32_t>(bytes, 0);
  if (version != kRaftFormatVersion) {
    return MakeError(ErrorCode::kUnsupportedVersion,
                     "the Raft state has format version {}, but this program supports version {}: "
                     "upgrade hivefs",
                     version, kRaftFormatVersion);
  }
  return Decode<RaftLogAnchor>(bytes.substr(sizeof(version)));
}

Result<GroupStates> ReadCheckpoints(KeyValueStore& store) {
  GroupStates states;
  const std::string prefix = MakeRaftKey(RaftKeyType::kCheckpoint);
  for (auto cursor = store.Scan(prefix, GetPrefixEnd(prefix)); cursor->IsValid(); cursor->Next()) {
    const ShardId shard{ParseKeyPart<uint32_t>(cursor->key(), prefix.size())};
    states[shard] = HIVEFS_TRY(RaftDurableState::DecodeCheckpoint(cursor->value()));
  }
  return states;
}

Task<Result<LogContent>> ReadLog(Disk& disk, std::string directory, RaftLogAnchor anchor) {
  LogContent content;
  const auto names = HIVEFS_CO_TRY(co_await disk.ListDirectory(directory));
  for (const std::string& name : names) {
    const bool is_segment = name.starts_with(RaftSharedLog::kSegmentPrefix);
    if (!is_segment && name != RaftSharedLog::kSyncMarkerName) continue;
    if (is_segment) ++content.segment_count;
    const auto file = HIVEFS_CO_TRY(co_await disk.OpenFile(fmt::format("{}/{}", directory, name),
                                                           {.direct = true, .read_only = true}));
    const uint64_t size = HIVEFS_CO_TRY(co_await file->GetSize());
    const Buffer bytes = HIVEFS_CO_TRY(co_await file->Read(0, size));
    for (RaftLogFrame& frame : ParseRaftLogSegment(bytes, anchor.salt)) {
      if (frame.sequence < anchor.first_sequence) continue;
      if (is_segment) {
        content.records_by_sequence[frame.sequence] = std::move(frame.records);
      } else {
        content.synced_sequence = frame.sequence;
      }
    }
  }
  co_return std::move(content);
}

// A frame is written only after its predecessor is synced. So a torn write can remove only the last
// frame, and a gap in the sequence is damage.
bool HasLostFrames(const LogContent& content, const RaftLogAnchor& anchor) {
  const auto& frames = content.records_by_sequence;
  return content.segment_count == 0 ||
         (content.synced_sequence && !frames.contains(*content.synced_sequence)) ||
         (!frames.empty() && frames.rbegin()->first + 1 - anchor.first_sequence != frames.size());
}

// Skips the records that a checkpoint covers, those of removed replicas and those after a gap.
Status ApplyRecords(const LogContent& content, GroupStates& states) {
  for (const auto& [sequence, records] : content.records_by_sequence) {
    for (const Buffer& bytes : records) {
      RaftLogRecord record = HIVEFS_TRY(Decode<RaftLogRecord>(bytes));
      const auto state = states.find(record.shard);
      if (state != states.end() && state->second.replica_id == record.replica_id &&
          state->second.CanApplyWrite(record.write)) {
        state->second.ApplyWrite(std::move(record.write));
      }
    }
  }
  return {};
}

}  // namespace

void PutRaftLogAnchor(KeyValueBatch& batch, const RaftLogAnchor& anchor) {
  batch.values[MakeRaftKey(RaftKeyType::kLogAnchor)] =
      MakeKey(kRaftFormatVersion, EncodeToString(anchor));
}

Task<Result<std::set<ShardId>>> ReplayRaftLog(Disk& disk, KeyValueStore& store,
                                              std::string log_directory, uint64_t new_salt) {
  GroupStates states;
  if (const auto anchor_bytes = store.Get(MakeRaftKey(RaftKeyType::kLogAnchor))) {
    const RaftLogAnchor anchor = HIVEFS_CO_TRY(DecodeAnchor(*anchor_bytes));
    states = HIVEFS_CO_TRY(ReadCheckpoints(store));
    const LogContent content = HIVEFS_CO_TRY(co_await ReadLog(disk, log_directory, anchor));
    HIVEFS_CO_TRY(ApplyRecords(content, states));
    if (!states.empty() && HasLostFrames(content, anchor)) {
      spdlog::error(
          "the Raft log in {} has lost synced frames; its {} replicas recover from their peers",
          log_directory, states.size());
      for (auto& [shard, state] : states) {
        RaftDiskCondition& condition = state.hard_state.disk_condition;
        if (condition != RaftDiskCondition::kRemovedFromGroup)
          condition = RaftDiskCondition::kDamaged;
      }
    }
  }
  KeyValueBatch batch;
  std::set<ShardId> shards;
  for (const auto& [shard, state] : states) {
    shards.insert(shard);
    batch.values[MakeRaftKey(RaftKeyType::kCheckpoint, shard)] = state.EncodeCheckpoint();
  }
  PutRaftLogAnchor(batch, {.salt = new_salt});
  store.Write(batch);
  HIVEFS_CO_TRY(co_await store.Flush());
  co_return shards;
}

}  // namespace hivefs
