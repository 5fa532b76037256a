#include "metadata/leader/audit_source.h"

#include "async/wait.h"
#include "base/checksum.h"
#include "metadata/leader/sealed_run.h"
#include "metadata/state/file_map.h"

namespace hivefs::metadata {
namespace {

constexpr size_t kRowsPerBatch = 256;
constexpr Duration kRecountRetention = 10min;

using Deltas = std::vector<ReferenceDelta>;

InodeId GetKeyInode(const KeyValueIterator& row) {
  return {ParseKeyPart<uint64_t>(row.key(), kFirstPartOffset)};
}

// `row` is an inode, an extent page or a version.
ExtentPage DecodeRuns(const KeyValueIterator& row) {
  const bool is_version = row.key().front() == kVersionTag;
  return DecodeExtentRuns(is_version ? GetVersionedKey(row.key()) : row.key(), row.value());
}

// `value` is the row `key`, an inode or an extent page, in `snapshot`. No read reaches it if the
// file is newer, unlinked or in an omitted project, or if a truncation has detached the page.
bool IsReadBySnapshot(RowVersions& versions, SnapshotId snapshot, std::string_view key,
                      std::string_view value) {
  if (!versions.IsRetained(snapshot)) return false;
  if (key.front() == kInodeTag) return versions.DecodeInode(snapshot, value).has_value();
  const std::optional<Inode> inode =
      versions.FindInode(snapshot, {ParseKeyPart<uint64_t>(key, kFirstPartOffset)});
  return inode && std::ranges::any_of(ListPageKeyRanges(*inode, 0), [key](const auto& range) {
           return range.first <= key && key < range.second;
         });
}

Task<> VisitRows(KeyValueIterator& row, absl::FunctionRef<void()> visitor) {
  for (YieldBudget budget; row.IsValid(); row.Next()) {
    visitor();
    co_await budget.ChargeWork(kStoredRowCost);
  }
}

Task<Status> CountRows(KeyValueIterator& row, DeltaSorter& sorter,
                       void (*count_row)(const KeyValueIterator&, Deltas&)) {
  for (YieldBudget budget; row.IsValid();) {
    Deltas deltas;
    for (size_t index = 0; index < kRowsPerBatch && row.IsValid(); ++index, row.Next()) {
      count_row(row, deltas);
    }
    HIVEFS_CO_TRY(co_await sorter.AddDeltas(std::move(deltas)));
    co_await budget.ChargeWork(kRowsPerBatch * kStoredRowCost);
  }
  co_return Status();
}

void CountExtents(const KeyValueIterator& row, Deltas& deltas) {
  for (const ExtentRun& run : DecodeRuns(row)) deltas.push_back({run.first.hash, run.count});
}

void CountPrepare(const KeyValueIterator& row, Deltas& deltas) {
  for (const ChunkHash& hash : TakeValue(Decode<std::vector<ChunkHash>>(row.value()))) {
    deltas.push_back({hash, 1});
  }
}

void SubtractUnsealedDeltas(const KeyValueIterator& row, Deltas& deltas) {
  for (const ReferenceDelta& unsealed : TakeValue(Decode<Deltas>(row.value()))) {
    deltas.push_back({unsealed.hash, -unsealed.delta});
  }
}

void CountEntry(const KeyValueIterator& row, Deltas& deltas) {
  const StoredEntry entry = *Decode<StoredEntry>(row.value());
  deltas.push_back({MakeLinkKey(entry.inode, entry.type, GetKeyInode(row), entry.name), 1});
}

void SubtractLinks(const KeyValueIterator& row, Deltas& deltas) {
  const Inode inode = *Decode<Inode>(row.value());
  if (inode.id == kRootInode) return;
  const int64_t link_count = inode.attributes.link_count;
  deltas.push_back({MakeLinkKey(inode.id, inode.attributes.mode, inode.parent, inode.name),
                    -(inode.IsDirectory() ? std::min<int64_t>(link_count, 1) : link_count)});
}

}  // namespace

Task<Result<PullDeltasReply>> AuditSource::Handle(PullRecountRequest request) {
  const auto index = static_cast<size_t>(request.kind);
  if (index >= recounts_.size()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "unknown recount kind {}", index);
  }
  Recount& recount = recounts_[index];
  std::optional permit = co_await recount.mutex.Acquire();
  if (!recount.sorter || !recount.audit_numbers.contains(request.audit_number)) {
    recount.sorter.reset();
    std::set<uint64_t> audit_numbers = std::exchange(recount.audit_numbers, {});
    if (std::exchange(recount.epoch, request.page.epoch) != request.page.epoch) {
      audit_numbers.clear();
    }
    HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
    const auto sorter = std::make_shared<DeltaSorter>(
        context_.environment, context_.spill_directory, context_.temporary_space);
    if (request.kind == RecountKind::kLinks) {
      HIVEFS_CO_TRY(co_await CountLinks(*sorter));
    } else {
      HIVEFS_CO_TRY(co_await CountReferences(*sorter, request.kind, recount.epoch));
    }
    HIVEFS_CO_TRY(co_await sorter->FinishSorting());
    recount.sorter = sorter;
    audit_numbers.insert(request.audit_number);
    recount.audit_numbers = std::move(audit_numbers);
    scope_.Spawn(ClearWhenUnused(recount));
  }
  recount.last_read_time = GetTime();
  permit.reset();
  co_return co_await ReadPageOrDiscard(recount.sorter, request.page);
}

Task<> AuditSource::ClearWhenUnused(Recount& recount) {
  while (true) {
    co_await SleepFor(kRecountRetention);
    const Semaphore::Permit permit = co_await recount.mutex.Acquire();
    if (GetTime() < recount.last_read_time + kRecountRetention) continue;
    recount.audit_numbers.clear();
    recount.sorter.reset();
    co_return;
  }
}

// The present references, less the deltas since the seal, are the references as of the seal.
Task<Status> AuditSource::CountReferences(DeltaSorter& sorter, RecountKind kind, uint64_t epoch) {
  Tables& tables = context_.tables;
  HIVEFS_CO_TRY(CheckSealedEpoch(tables, epoch));
  const auto inodes = tables.OpenIterator(MakeKey(kInodeTag));
  const auto pages = tables.OpenIterator(MakeKey(kExtentTag));
  const auto versions = tables.OpenIterator(MakeKey(kVersionTag));
  const auto prepares = tables.OpenIterator(MakeKey(kPrepareTag));
  const auto outbox = tables.OpenOutbox(tables.outbox().unsealed_begin, tables.outbox().end);
  HIVEFS_CO_TRY(co_await CountRows(*inodes, sorter, CountExtents));
  HIVEFS_CO_TRY(co_await CountRows(*pages, sorter, CountExtents));
  HIVEFS_CO_TRY(co_await CountRows(*versions, sorter, CountExtents));
  if (kind == RecountKind::kExtents) co_return Status();
  HIVEFS_CO_TRY(co_await CountRows(*prepares, sorter, CountPrepare));
  HIVEFS_CO_TRY(co_await CountRows(*outbox, sorter, SubtractUnsealedDeltas));
  co_return Status();
}

Task<Status> AuditSource::CountLinks(DeltaSorter& sorter) {
  const auto entries = context_.tables.OpenIterator(MakeKey(kEntryTag));
  const auto inodes = context_.tables.OpenIterator(MakeKey(kInodeTag));
  HIVEFS_CO_TRY(co_await CountRows(*entries, sorter, CountEntry));
  co_return co_await CountRows(*inodes, sorter, SubtractLinks);
}

Task<Result<std::vector<InodeId>>> AuditSource::Handle(FindChunkUsersRequest request) {
  const std::set hashes(request.hashes.begin(), request.hashes.end());
  std::set<InodeId> users;
  for (const char tag : {kInodeTag, kExtentTag}) {
    const auto row = context_.tables.OpenIterator(MakeKey(tag));
    co_await VisitRows(*row, [&] {
      for (const ExtentRun& run : DecodeRuns(*row)) {
        if (GetKeyInode(*row) <= request.after_inode || !hashes.contains(run.first.hash)) continue;
        users.insert(GetKeyInode(*row));
        if (users.size() > request.max_count) users.erase(std::prev(users.end()));
      }
    });
  }
  co_return std::vector(users.begin(), users.end());
}

// The versions are sorted by row and the index by snapshot, so each side is reduced to a sum of
// checksums for each snapshot.
Task<Result<AuditSnapshotsReply>> AuditSource::Handle(AuditSnapshotsRequest request) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  Tables& tables = context_.tables;
  const auto version = tables.OpenIterator(MakeKey(kVersionTag));
  const auto change = tables.OpenIterator(MakeKey(kChangeTag));
  struct Tally {
    SnapshotUsage recorded_usage;
    SnapshotUsage usage;
    uint64_t checksum_difference = 0;
  };
  std::map<SnapshotNumber, Tally> tallies;
  std::multimap<SnapshotNumber, SnapshotId> snapshot_ids;
  for (const auto& [id, snapshot] : tables.versions().snapshots()) {
    snapshot_ids.emplace(id.number, id);
    tallies[id.number].recorded_usage.version_count += snapshot.usage.version_count;
    tallies[id.number].recorded_usage.extent_bytes += snapshot.usage.extent_bytes;
  }
  AuditSnapshotsReply reply;
  const std::set hashes(request.hashes.begin(), request.hashes.end());
  std::string previous_key;
  co_await VisitRows(*version, [&] {
    const SnapshotNumber number = GetVersionNumber(version->key());
    const std::string_view key = GetVersionedKey(version->key());
    // A version is the row of each snapshot after the row's previous version, up to its own.
    const bool has_previous = !previous_key.empty() && GetVersionedKey(previous_key) == key;
    const SnapshotNumber after = has_previous ? GetVersionNumber(previous_key) : SnapshotNumber{};
    previous_key = version->key();
    Tally& tally = tallies[number];
    ++tally.usage.version_count;
    tally.checksum_difference += ComputeCrc32c(key);
    bool uses_chunk = false;
    for (const ExtentRun& run : DecodeRuns(*version)) {
      tally.usage.extent_bytes += uint64_t{run.count} * run.first.length;
      uses_chunk |= hashes.contains(run.first.hash);
    }
    if (!uses_chunk) return;
    const auto end = snapshot_ids.upper_bound(number);
    for (auto user = snapshot_ids.upper_bound(after); user != end; ++user) {
      if (!reply.chunk_users.contains(user->second) &&
          IsReadBySnapshot(tables.versions(), user->second, key, version->value()))
        reply.chunk_users.try_emplace(user->second, ParseKeyPart<uint64_t>(key, kFirstPartOffset));
    }
  });
  const size_t prefix_size = MakeChangePrefix({}).size();
  co_await VisitRows(*change, [&] {
    const SnapshotNumber number = GetVersionNumber(change->key().substr(0, prefix_size));
    tallies[number].checksum_difference -= ComputeCrc32c(change->key().substr(prefix_size));
  });
  for (const auto& [number, tally] : tallies) {
    if (tally.usage != tally.recorded_usage || tally.checksum_difference != 0)
      reply.inconsistent_snapshots.push_back(number);
  }
  co_return reply;
}

Task<Result<std::vector<FoundEntry>>> AuditSource::Handle(FindEntriesRequest request) {
  co_await context_.intents.AwaitAllIntents();
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  const std::set inodes(request.inodes.begin(), request.inodes.end());
  std::vector<FoundEntry> entries;
  const auto row = context_.tables.OpenIterator(MakeKey(kEntryTag));
  co_await VisitRows(*row, [&] {
    const StoredEntry entry = *Decode<StoredEntry>(row->value());
    if (!inodes.contains(entry.inode)) return;
    entries.push_back({GetKeyInode(*row), entry.name, entry.inode, entry.type});
  });
  co_return entries;
}

// Joins the inodes with the entries; both are sorted by inode number.
Task<Result<std::vector<DirectorySummary>>> AuditSource::Handle(ListDirectoriesRequest request) {
  const auto open_iterator = [&](char tag) {
    return context_.replica.GetStore().OpenIterator(MakeKey(tag, request.after_inode.value + 1),
                                                    GetPrefixEnd(MakeKey(tag)));
  };
  const auto get_position = [](const KeyValueIterator& row) {
    return row.IsValid() ? GetKeyInode(row) : InodeId{UINT64_MAX};
  };
  const auto inodes = open_iterator(kInodeTag);
  const auto entries = open_iterator(kEntryTag);
  std::vector<DirectorySummary> summaries;
  YieldBudget budget;
  while ((inodes->IsValid() || entries->IsValid()) && summaries.size() < kMaxReplyEntryCount) {
    DirectorySummary summary{std::min(get_position(*inodes), get_position(*entries))};
    if (get_position(*inodes) == summary.id) {
      const Inode inode = *Decode<Inode>(inodes->value());
      if (inode.IsDirectory()) summary = {inode.id, inode.parent, inode.attributes.link_count};
      inodes->Next();
    }
    const bool has_entries = get_position(*entries) == summary.id;
    for (; get_position(*entries) == summary.id; entries->Next()) {
      if (S_ISDIR(Decode<StoredEntry>(entries->value())->type)) ++summary.subdirectory_count;
      co_await budget.ChargeWork(kStoredRowCost);
    }
    if (has_entries || summary.link_count > 0) summaries.push_back(summary);
    co_await budget.ChargeWork(kStoredRowCost);
  }
  co_return summaries;
}

}  // namespace hivefs::metadata
