// ShardPipeline: records that cannot commit as they are, and would block all later ones.

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "client/push/shard_pipeline.h"
#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

constexpr Duration kDiscardCheckInterval = 1s;

// Adds the subjects of each record that changes one of `inodes`. An inode that a later record adds
// also selects its earlier records, because its export needs all its uncommitted changes.
void AddDependentInodes(const std::deque<PendingRecord>& records, std::set<InodeId>& inodes) {
  for (size_t count = 0; std::exchange(count, inodes.size()) != inodes.size();) {
    for (const PendingRecord& record : records) {
      if (record.IsSkipRecord() || !record.ChangesAnyInode(inodes)) continue;
      for (const InodeId inode : ListSubjectInodes(record.payload)) inodes.insert(inode);
    }
  }
}

}  // namespace

bool ShardPipeline::IsFirstRecordRefused() const {
  return !records_.empty() && records_.front().GetSequence() == refusal_.sequence;
}

// Returns the subjects of the first record, and those of its directories that are no longer owned.
Task<Result<std::set<InodeId>>> ShardPipeline::FindRefusedInodes() {
  const RecordPayload& payload = records_.front().payload;
  const std::vector<InodeId> changed = ListChangedInodes(payload);
  std::set<InodeId> ids(changed.begin(), changed.end());
  const std::vector<Inode> inodes = HIVEFS_CO_TRY(co_await InspectInodes(ids));
  for (const Inode& inode : inodes) {
    if (inode.owner.journal == mount_.journal) ids.erase(inode.id);
  }
  for (const InodeId id : ListSubjectInodes(payload)) ids.insert(id);
  co_return ids;
}

// The journal keeps the original records, so the order of the steps makes a crash safe. Once the
// inodes are released, the hive refuses each of their remaining records, also at a replay that
// starts after the first skip record. No file can therefore get a change without the earlier ones.
Task<Status> ShardPipeline::SkipRefusedRecords() {
  Record& first = records_.front().payload.record;
  const bool follows_watermark = first.predecessor == watermark_;
  if (!on_refusal_ || (records_.front().IsSkipRecord() && follows_watermark)) {
    co_return refusal_.error;
  }
  // A restored shard is behind watermark_. It refuses the skip records too, which ends the session.
  RefusedRecords refused{.follows_gap =
                             !follows_watermark || refusal_.error.code() == ErrorCode::kConflict};
  refused.inodes = HIVEFS_CO_TRY(co_await FindRefusedInodes());
  if (refused.follows_gap) {
    for (const auto& [inode, sequence] : uncommitted_sequences_) refused.inodes.insert(inode);
  }
  AddDependentInodes(records_, refused.inodes);
  std::vector<PendingRecord*> skipped_records;  // Only this task removes elements of records_.
  for (PendingRecord& record : records_) {
    if (record.IsSkipRecord() || !record.ChangesAnyInode(refused.inodes)) continue;
    refused.records.push_back(record.CopyUnpushed());
    skipped_records.push_back(&record);
  }
  spdlog::error("shard {} cannot commit {} records of {} inodes, which are exported instead: {}",
                id_, refused.records.size(), refused.inodes.size(), refusal_.error.message());
  const std::set<InodeId> ids = refused.inodes;
  const Sequence last_sequence = last_sequence_;
  refused_inodes_.insert(ids.begin(), ids.end());
  co_await on_refusal_(std::move(refused));

  CommitRequest release{.mount = mount_};
  const std::vector<Inode> inodes = HIVEFS_CO_TRY(co_await InspectInodes(ids));
  for (const Inode& inode : inodes) {
    HIVEFS_CHECK(GetUncommittedSequence(inode.id) <= last_sequence,
                 "inode {} has accepted a change after a refusal", inode.id);
    release.released_inodes.push_back({inode.id, inode.owner.generation});
  }
  HIVEFS_CO_TRY(co_await CallShard(release));

  first.predecessor = watermark_;
  for (PendingRecord* record : skipped_records) {
    record->payload.targets = ListChangedInodes(record->payload);
    record->payload.record.operation = {};
    record->DiscardChunks();
  }
  refusal_ = {};
  co_return Status();
}

// Frees the space of deleted files whose records a full pool keeps from committing. After a restart
// their chunks may be gone, so a lost chunk is damage only if its file is not discarded.
Task<> ShardPipeline::MonitorDiscardedFiles() {
  for (; !records_.empty() && failure_.status().ok(); co_await SleepFor(kDiscardCheckInterval)) {
    const PendingRecord& first = records_.front();
    // A skip record may have no subject.
    const InodeId first_file =
        first.chunks.empty() ? InodeId{} : ListSubjectInodes(first.payload).front();
    const PendingChunk* chunk = FindUnstoredChunk(first.chunks);
    Refusal damage{first.GetSequence()};
    if (chunk != nullptr && chunk->state == PendingChunkState::kLost) {
      damage.error =
          MakeError(ErrorCode::kCorruption,
                    "neither the journal nor the hive has an intact copy of chunk {} of inode {}",
                    chunk->descriptor.hash.ToHex(), first_file);
    } else if (!pusher_.uploader().IsPoolFull() ||
               GetTime() < first.append_time + kDiscardCheckInterval) {
      continue;
    }
    const Result<std::set<InodeId>> files = co_await FindDiscardedFiles();
    if (!files.ok()) continue;
    if (!damage.error.ok() && !files->contains(first_file) &&
        !refused_inodes_.contains(first_file)) {
      refusal_ = damage;
      wakeup_.SetValue();
    }
    if (!files->empty()) co_await DropChunksOfFiles(*files);
  }
  is_monitoring_ = false;
}

Task<Result<std::set<InodeId>>> ShardPipeline::FindDiscardedFiles() {
  std::set<InodeId> files;
  for (const PendingRecord& record : records_) {
    if (!record.chunks.empty()) files.insert(ListSubjectInodes(record.payload).front());
  }
  std::set<InodeId> discarded_files;
  const std::vector<Inode> inodes = HIVEFS_CO_TRY(co_await InspectInodes(std::move(files)));
  for (const Inode& inode : inodes) {
    if (inode.is_discarded) discarded_files.insert(inode.id);
  }
  co_return discarded_files;
}

// A Prepare covers several files, so the other files' chunks move to new Prepares.
Task<> ShardPipeline::DropChunksOfFiles(std::set<InodeId> files) {
  PendingChunkList kept_chunks;
  for (PendingRecord& record : records_) {
    if (record.chunks.empty() || !files.contains(ListSubjectInodes(record.payload).front())) {
      kept_chunks.insert(kept_chunks.end(), record.chunks.begin(), record.chunks.end());
      continue;
    }
    record.DiscardChunks();
  }
  wakeup_.SetValue();
  for (size_t index = 0; index < kept_chunks.size(); index += kMaxPrepareHashCount) {
    const auto batch =
        std::span(kept_chunks)
            .subspan(index, std::min(kMaxPrepareHashCount, kept_chunks.size() - index));
    if (!(co_await PrepareChunks({batch.begin(), batch.end()})).ok()) co_return;
  }
  next_commit_.release_earlier_prepares = has_earlier_prepares_;
  std::ignore = co_await CommitReleases({});
}

// Returns those of `ids` that exist.
Task<Result<std::vector<Inode>>> ShardPipeline::InspectInodes(std::set<InodeId> ids) {
  std::vector<Inode> inodes;
  while (!ids.empty()) {
    InspectInodesRequest request;
    while (!ids.empty() && request.inodes.size() < InspectInodesRequest::kMaxInodeCount) {
      request.inodes.push_back(ids.extract(ids.begin()).value());
    }
    const InspectInodesReply reply = HIVEFS_CO_TRY(co_await CallShard(request));
    inodes.insert(inodes.end(), reply.inodes.begin(), reply.inodes.end());
  }
  co_return inodes;
}

}  // namespace hivefs
