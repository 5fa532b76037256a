#include "metadata/state/tables.h"

#include "base/hash_sort.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {
namespace {

constexpr ptrdiff_t kMinNettedDeltaCount = 16;
// Of each generation. It exceeds the number of files that all hosts are writing in one directory.
constexpr size_t kMaxCachedInodeCount = 2048;
constexpr uint64_t kMaxCachedXattrBytes = 4 * kMiB;  // Of each generation.
constexpr size_t kMaxCachedJournalCount = 4096;
constexpr uint64_t kMaxLostSerialCount = uint64_t{1} << 36;
constexpr uint64_t kSerialClockPeriod = uint64_t{1} << 24;
constexpr int64_t kCounterOriginSeconds = 1'767'225'600;  // 2026.
// 2060. With up to 16 losses, inode numbers stay below 2^53, and so are exact as doubles.
constexpr int64_t kMaxCounterSeconds = 2'840'140'800;

uint64_t EstimateXattrMemory(const Inode& inode) {
  constexpr uint64_t kMapNodeBytes = 112;
  return CountXattrBytes(inode.xattrs) + (inode.xattrs.size() * kMapNodeBytes);
}

// An Inode with id 0 stands for an absent one.
bool IsOrphan(const Inode& inode) { return inode.id && inode.attributes.link_count == 0; }

bool IsRechunkCandidate(const Inode& inode) {
  return !inode.rechunk_ranges.empty() && inode.attributes.link_count > 0;
}

// `factor` is 1 or, in modular arithmetic, -1.
void CountInode(const Inode& inode, uint64_t factor, MetadataStatistics& statistics) {
  if (IsOrphan(inode)) statistics.orphan_count += factor;
  if (inode.attributes.link_count == 0) return;
  statistics.inode_count += factor;
  if (IsRechunkCandidate(inode)) statistics.rechunk_count += factor;
  if (!inode.IsRegularFile()) return;
  statistics.logical_bytes += factor * inode.attributes.size;
  statistics.mapped_bytes += factor * inode.attributes.mapped_bytes;
}

// One inode changes the sum by less than 2^63, so the difference has the sign of the change.
void CountOverflow(uint64_t old_logical_bytes, MetadataStatistics& statistics) {
  const bool has_grown = static_cast<int64_t>(statistics.logical_bytes - old_logical_bytes) > 0;
  if (has_grown == (statistics.logical_bytes > old_logical_bytes)) return;
  // The sum may have wrapped under earlier rules, uncounted.
  const uint64_t count = statistics.logical_bytes_overflow_count.value_or(0);
  statistics.logical_bytes_overflow_count =
      has_grown ? count + 1 : std::max<uint64_t>(count, 1) - 1;
}

}  // namespace

void NetDeltas(std::vector<ReferenceDelta>& deltas) {
  SortByHash(deltas, &ReferenceDelta::hash);
  size_t count = 0;
  for (const ReferenceDelta& delta : deltas) {
    if (count > 0 && deltas[count - 1].hash == delta.hash) {
      deltas[count - 1].delta += delta.delta;
    } else {
      deltas[count++] = delta;
    }
  }
  deltas.resize(count);
  std::erase_if(deltas, [](const ReferenceDelta& delta) { return delta.delta == 0; });
}

void Tables::Reload() {
  summary_ = Find<ShardSummary>(MakeKey(kSummaryTag)).value_or(ShardSummary{});
  stored_summary_ = EncodeToString(summary_);
  inode_cache_.clear();
  old_inode_cache_.clear();
  cached_xattr_bytes_ = 0;
  max_inode_ = MakeInodeId(summary_.next_serial, 0);
  // Only a damaged store has an unallocated inode, which fsck must be able to read.
  if (!ListInodes(MakeKey(kInodeTag), max_inode_, 1).empty()) max_inode_ = {UINT64_MAX};
  journal_cache_.clear();
  journals_by_host_.reset();
  versions_.Reload();
  usage_.Reload();
}

void Tables::EndCommand() {
  versions_.EndCommand();
  usage_.EndCommand();
  NetDeltas(deltas_);
  if (!deltas_.empty()) {
    Put(MakeKey(kDeltaTag, outbox().end++), deltas_);
    statistics().unsealed_delta_count += deltas_.size();
  }
  deltas_ = std::vector<ReferenceDelta>();
  std::string summary = EncodeToString(summary_);
  if (summary == stored_summary_) return;
  store_.Put(MakeKey(kSummaryTag), summary);
  stored_summary_ = std::move(summary);
}

void Tables::NetWithOutboxRow(uint64_t row_number, absl::FunctionRef<void()> change) {
  const ptrdiff_t earlier_count = std::ssize(deltas_);
  change();
  if (std::ssize(deltas_) - earlier_count < kMinNettedDeltaCount ||
      row_number < outbox().unsealed_begin) {
    return;
  }
  const std::string key = MakeKey(kDeltaTag, row_number);
  auto row = Find<std::vector<ReferenceDelta>>(key);
  if (!row) return;
  statistics().unsealed_delta_count -= row->size();
  row->insert(row->end(), deltas_.begin() + earlier_count, deltas_.end());
  deltas_.resize(earlier_count);
  NetDeltas(*row);
  statistics().unsealed_delta_count += row->size();
  Put(key, *row);
}

std::vector<std::string> Tables::ListKeys(std::string_view begin, std::string_view end,
                                          size_t max_count) {
  std::vector<std::string> keys;
  store_.Scan(begin, end, [&](std::string_view key, std::string_view /*value*/) {
    keys.emplace_back(key);
    return keys.size() < max_count;
  });
  return keys;
}

std::vector<InodeId> Tables::ListInodes(const std::string& prefix, InodeId after,
                                        size_t max_count) {
  std::vector<InodeId> inodes;
  for (const std::string& key :
       ListKeys(MakeKey(prefix, after.value + 1), GetPrefixEnd(prefix), max_count)) {
    inodes.push_back({ParseKeyPart<uint64_t>(key, prefix.size())});
  }
  return inodes;
}

std::shared_ptr<const Inode> Tables::ShareInode(InodeId id) {
  static const auto kAbsentInode = std::make_shared<const Inode>();
  if (const auto deferred = deferred_inodes_.find(id); deferred != deferred_inodes_.end())
    return deferred->second;
  if (const auto cached = inode_cache_.find(id); cached != inode_cache_.end()) {
    return cached->second;
  }
  if (auto old = old_inode_cache_.extract(id)) return CacheInode(std::move(old.mapped()));
  if (id > max_inode_) return kAbsentInode;
  std::optional<Inode> inode = Find<Inode>(MakeKey(kInodeTag, id));
  return inode ? CacheInode(std::make_shared<const Inode>(*std::move(inode))) : kAbsentInode;
}

std::optional<Inode> Tables::FindInode(InodeId id) {
  const std::shared_ptr<const Inode> inode = ShareInode(id);
  return inode->id ? std::optional(*inode) : std::nullopt;
}

std::optional<Inode> Tables::TakeInode(InodeId id) {
  const auto deferred = deferred_inodes_.find(id);
  if (deferred == deferred_inodes_.end() || deferred->second.use_count() > 1) return FindInode(id);
  // This command has already saved the inode for the snapshots.
  auto xattrs = std::exchange(deferred->second->xattrs, {});
  Inode inode = *deferred->second;
  inode.xattrs = std::move(xattrs);
  return inode;
}

void Tables::PutInode(Inode inode) {
  inode.version = GetVersion();
  if (!inode.owner.journal) inode.ExposeUnfinishedAppend(GetVersion());
  const std::shared_ptr<const Inode> stored = ShareInode(inode.id);
  UpdateIndexes(inode.id, *stored, inode);
  ++group_versions_[GetVersionIndex(inode.cache_group)];
  versions_.PrepareInodeWrite(*stored);
  max_inode_ = std::max(max_inode_, inode.id);
  auto changed = std::make_shared<Inode>(std::move(inode));
  if (defers_inode_writes_ && !changed->xattrs.empty()) {
    deferred_inodes_[changed->id] = changed;
  } else {
    deferred_inodes_.erase(changed->id);
    WriteInode(std::move(changed));
  }
}

void Tables::WriteInode(std::shared_ptr<const Inode> inode) {
  if (inode->IsProjectRoot()) root_permissions_.PrepareWrite(inode->id, *inode);
  store_.Put(MakeKey(kInodeTag, inode->id), EncodeToString(*inode));
  CacheInode(std::move(inode));
}

void Tables::WriteDeferredInodes() {
  defers_inode_writes_ = false;
  for (auto& [id, inode] : std::exchange(deferred_inodes_, {})) WriteInode(std::move(inode));
}

void Tables::DeleteInode(const Inode& inode) {
  ++group_versions_[GetVersionIndex(inode.cache_group)];
  const std::shared_ptr<const Inode> stored = ShareInode(inode.id);
  UpdateIndexes(inode.id, *stored, Inode{});
  versions_.PrepareInodeWrite(*stored);
  if (inode.IsProjectRoot()) root_permissions_.PrepareWrite(inode.id, {});
  store_.Delete(MakeKey(kInodeTag, inode.id));
  UncacheInode(inode.id);
  if (inode.project &&
      (inode.IsProjectRoot() || (!inode.map_segments.empty() && HasDetachedPages(inode.id))))
    Put(MakeKey(kRemovedTag, inode.id), *inode.project);
}

ProjectId Tables::FindProject(InodeId id) {
  if (const std::shared_ptr<const Inode> inode = ShareInode(id); inode->id)
    return inode->GetProject();
  return Find<ProjectId>(MakeKey(kRemovedTag, id)).value_or(kRootProject);
}

void Tables::ForgetRemovedInode(InodeId id) {
  const std::string key = MakeKey(kRemovedTag, id);
  if (Find<ProjectId>(key) && !HasDetachedPages(id)) Delete(key);
}

bool Tables::HasDetachedPages(InodeId id) {
  const std::string prefix = MakeKey(kGarbageTag, id);
  return !ListKeys(prefix, GetPrefixEnd(prefix), 1).empty();
}

std::shared_ptr<const Inode> Tables::CacheInode(std::shared_ptr<const Inode> inode) {
  if (inode_cache_.size() >= kMaxCachedInodeCount || cached_xattr_bytes_ >= kMaxCachedXattrBytes) {
    old_inode_cache_ = std::exchange(inode_cache_, {});
    cached_xattr_bytes_ = 0;
  }
  std::shared_ptr<const Inode>& cached = inode_cache_[inode->id];
  if (cached) cached_xattr_bytes_ -= EstimateXattrMemory(*cached);
  cached_xattr_bytes_ += EstimateXattrMemory(*inode);
  cached = inode;
  return inode;
}

void Tables::UncacheInode(InodeId id) {
  deferred_inodes_.erase(id);
  inode_cache_.erase(id);
  old_inode_cache_.erase(id);
}

void Tables::UpdateIndexes(InodeId id, const Inode& before, const Inode& after) {
  const uint64_t old_logical_bytes = statistics().logical_bytes;
  CountInode(before, UINT64_MAX, statistics());
  CountInode(after, 1, statistics());
  if (has_rules(RuleVersion::k3)) CountOverflow(old_logical_bytes, statistics());
  usage_.CountChange(before, after);
  if (before.owner != after.owner) {
    if (before.owner.journal) Delete(MakeKey(kOwnerTag, before.owner.journal, id));
    if (after.owner.journal) {
      Insert(MakeKey(kOwnerTag, after.owner.journal, id),
             OwnershipGrant{after.owner.generation, GetJournal(after.owner.journal).epoch});
    }
  }
  if (!IsOrphan(before) && IsOrphan(after)) Put(MakeKey(kOrphanTag, id), std::vector<JournalId>());
  if (IsOrphan(before) && !IsOrphan(after)) Delete(MakeKey(kOrphanTag, id));
  if (!IsRechunkCandidate(before) && IsRechunkCandidate(after)) {
    store_.Put(MakeKey(kRechunkTag, id), {});
  }
  if (IsRechunkCandidate(before) && !IsRechunkCandidate(after)) Delete(MakeKey(kRechunkTag, id));
}

std::optional<StoredEntry> Tables::FindEntryByCookie(InodeId directory, std::string_view name) {
  return Find<StoredEntry>(MakeKey(kEntryTag, directory, GetEntryCookie(name)));
}

std::optional<StoredEntry> Tables::FindEntry(InodeId directory, std::string_view name) {
  std::optional<StoredEntry> entry = FindEntryByCookie(directory, name);
  if (entry && entry->name != name) return std::nullopt;
  return entry;
}

const JournalState& Tables::GetJournal(JournalId journal) {
  if (const auto cached = journal_cache_.find(journal); cached != journal_cache_.end()) {
    return cached->second;
  }
  if (journal_cache_.size() >= kMaxCachedJournalCount) journal_cache_.clear();
  std::optional<JournalState> state = Find<JournalState>(MakeKey(kJournalTag, journal));
  if (!state) state = Find<JournalState>(MakeKey(kDepartedTag, journal));
  return journal_cache_[journal] = std::move(state).value_or(JournalState{});
}

void Tables::PutJournal(JournalId journal, JournalState state, JournalPresence presence) {
  const auto make_key = [&] {
    return MakeKey(state.presence == JournalPresence::kPresent ? kJournalTag : kDepartedTag,
                   journal);
  };
  if (state.presence != presence) Delete(make_key());
  state.presence = presence;
  Put(make_key(), state);
  if (journals_by_host_) (*journals_by_host_)[state.host_name].insert(journal);
  journal_cache_[journal] = std::move(state);
}

std::vector<std::pair<JournalId, JournalState>> Tables::ListHostJournals() {
  std::vector<std::pair<JournalId, JournalState>> journals;
  VisitPrefix<JournalState>(MakeKey(kJournalTag), [&](std::string_view key, JournalState state) {
    if (state.is_node) return;
    journals.emplace_back(JournalId{ParseKeyPart<uint64_t>(key, kFirstPartOffset)},
                          std::move(state));
  });
  return journals;
}

std::vector<JournalId> Tables::ListJournalsOfHost(const std::string& host_name) {
  if (!journals_by_host_) {
    journals_by_host_.emplace();
    for (const auto& [id, journal] : ListHostJournals()) {
      (*journals_by_host_)[journal.host_name].insert(id);
    }
  }
  std::set<JournalId>& ids = (*journals_by_host_)[host_name];
  std::erase_if(ids, [&](JournalId id) {
    const JournalState& journal = GetJournal(id);
    return journal.presence != JournalPresence::kPresent || journal.is_node ||
           journal.host_name != host_name;
  });
  return {ids.begin(), ids.end()};
}

uint64_t Tables::AllocateSerials(uint32_t count) {
  return std::exchange(summary_.next_serial, summary_.next_serial + count);
}

void Tables::SkipLostSerials(uint64_t data_loss_count) {
  if (data_loss_count <= summary_.data_loss_count) return;
  summary_.next_serial += (data_loss_count - summary_.data_loss_count) * kMaxLostSerialCount;
  summary_.data_loss_count = data_loss_count;
}

void Tables::AdvanceCounters(Timestamp time) {
  if (time.seconds < kCounterOriginSeconds || time.seconds > kMaxCounterSeconds) return;
  const uint64_t microseconds =
      ((time.seconds - kCounterOriginSeconds) * 1'000'000) + (time.nanoseconds / 1000);
  const uint64_t clock_serial =
      (microseconds / 1000) + (summary_.data_loss_count * kMaxLostSerialCount);
  // Grants can put the serials ahead of the clock. Their low bits then still follow it.
  uint64_t& serial = summary_.next_serial;
  serial = std::max(clock_serial, serial + ((clock_serial - serial) % kSerialClockPeriod));
  if (microseconds > GetVersion()) summary_.version_offset = microseconds - log_index_;
}

}  // namespace hivefs::metadata
