#include "chunk_store/copy_table.h"

#include <absl/container/flat_hash_map.h>

#include "chunk_store/stored_rows.h"

namespace hivefs {
namespace {

constexpr std::string_view kFlagsKey = "f";
constexpr std::string_view kCountedShardKey = "i";
constexpr char kEndOffsetTag = 'e';
constexpr char kUsageTag = 'u';
constexpr size_t kMaxSparseHashCount = 65536;
constexpr size_t kMaxListedRepairCount = 16384;

void ScanTable(ShardStore& store, char tag, ShardStore::Visitor visitor) {
  store.Scan(MakeKey(tag), GetPrefixEnd(MakeKey(tag)), visitor);
}

}  // namespace

CopyTable::CopyTable(ShardStore& store, ChunkTable& table, ContainerTable& containers,
                     ContainerUsageMap& usage)
    : store_(store),
      table_(table),
      containers_(containers),
      usage_(usage),
      flags_(FindStoredValue<Flags>(store, kFlagsKey).value_or(Flags())),
      counted_shard_(FindStoredValue<ShardId>(store, kCountedShardKey)
                         .value_or(GetOriginalShard(table.GetShardId()))) {
  const ContainerUsageMap previous_usage = std::exchange(usage_, {});
  ScanTable(store_, kUsageTag, [&](std::string_view key, std::string_view value) {
    const ContainerId container{ParseKeyPart<uint64_t>(key, 1)};
    const ContainerUsage stored = *Decode<ContainerUsage>(value);
    usage_[container] = stored;
    copy_count_ += stored.copy_count;
    stored_bytes_ += stored.stored_bytes;
    containers_.AddLiveBytes(container, stored.GetLiveBytes());
    return true;
  });
  bool has_absent_copies = false;
  for (const auto& [container, stored] : usage_) {
    // Release 0.2.0 stored no end offsets.
    const uint32_t end_offset = end_offsets_[container] =
        FindStoredValue<uint32_t>(store_, MakeKey(kEndOffsetTag, container)).value_or(UINT32_MAX);
    has_absent_copies |= !containers_.ContainsCopy({.container = container, .offset = end_offset});
  }
  for (const auto& [container, previous] : previous_usage) {
    containers_.AddLiveBytes(container, -previous.GetLiveBytes());
  }
  ScanTable(store_, kRepairTag, [this](std::string_view /*key*/, std::string_view /*value*/) {
    ++repair_count_;
    return true;
  });
  ResetVerdicts();
  if (has_absent_copies) RequestReconciliation();
}

Task<> CopyTable::PrefetchLocations(std::vector<ChunkHash> hashes) const {
  co_await table_.PrefetchValues(hashes, kLocationColumn);
}

std::optional<ChunkLocation> CopyTable::FindLocation(const ChunkHash& hash) const {
  return table_.FindValue<ChunkLocation>(hash, kLocationColumn);
}

Task<std::vector<std::pair<ChunkHash, ChunkLocation>>> CopyTable::ListLocations(
    std::optional<ChunkHash> after_hash, size_t max_count) const {
  if (sparse_hashes_.size() != copy_count_) {
    co_return co_await table_.ListValues<ChunkLocation>(kLocationColumn, after_hash, max_count);
  }
  std::vector<std::pair<ChunkHash, ChunkLocation>> rows;
  for (auto hash = after_hash ? sparse_hashes_.upper_bound(*after_hash) : sparse_hashes_.begin();
       hash != sparse_hashes_.end() && rows.size() < max_count; ++hash) {
    if (const auto location = FindLocation(*hash)) rows.emplace_back(*hash, *location);
  }
  co_return rows;
}

bool CopyTable::HoldsIndexedChunk(const ChunkHash& hash) const {
  if (NeedsRepair(hash)) return false;
  // Without flags, every indexed chunk has an available location or is in the repair queue.
  if (flags_ == Flags()) return true;
  const std::optional<ChunkLocation> location = FindLocation(hash);
  return location && containers_.ContainsCopy(*location);
}

void CopyTable::PutLocation(const ChunkHash& hash, const ChunkLocation& location) {
  const std::optional<ChunkLocation> previous = FindLocation(hash);
  InsertLocation(hash, location);
  if (previous) CountLocation(*previous, -1);
  DequeueRepair(hash);
  if (!containers_.IsAvailable(location.container)) EnqueueNewRepair(hash);
}

void CopyTable::PutNewLocation(const ChunkHash& hash, const ChunkLocation& location) {
  // Only a snapshot leaves locations and repairs of chunks that are not indexed.
  if (flags_.needs_reconciliation || !containers_.IsAvailable(location.container)) {
    PutLocation(hash, location);
  } else {
    InsertLocation(hash, location);
  }
}

void CopyTable::EraseChunk(const ChunkHash& hash) {
  DequeueRepair(hash);
  if (const std::optional<ChunkLocation> location = FindLocation(hash)) {
    table_.PutValue(hash, kLocationColumn, "");
    sparse_hashes_.erase(hash);
    CountLocation(*location, -1);
  }
}

void CopyTable::EnqueueRepair(const ChunkHash& hash) {
  if (!NeedsRepair(hash)) EnqueueNewRepair(hash);
}

void CopyTable::EnqueueNewRepair(const ChunkHash& hash) {
  if (!table_.GetRange().Contains(hash)) return;
  store_.Put(MakeKey(kRepairTag, hash), "");
  ++repair_count_;
  work_requested_.NotifyAll();
}

void CopyTable::DequeueRepair(const ChunkHash& hash) {
  if (!NeedsRepair(hash)) return;
  if (IsUnrepairable(hash)) --unrepairable_count_;
  store_.Delete(MakeKey(kRepairTag, hash));
  listed_repairs_.erase(hash);
  --repair_count_;
}

bool CopyTable::NeedsRepair(const ChunkHash& hash) const {
  return repair_count_ > 0 &&
         (listed_repairs_.contains(hash) || store_.Get(MakeKey(kRepairTag, hash)));
}

std::vector<ChunkHash> CopyTable::ListRepairs(const std::optional<ChunkHash>& after_hash,
                                              size_t max_count) const {
  std::vector<ChunkHash> hashes;
  store_.Scan(after_hash ? MakeKey(kRepairTag, *after_hash, '\0') : MakeKey(kRepairTag),
              GetPrefixEnd(MakeKey(kRepairTag)),
              [&](std::string_view key, std::string_view /*value*/) {
                std::memcpy(hashes.emplace_back().bytes.data(), &key[1], sizeof(ChunkHash));
                return hashes.size() < max_count;
              });
  if (listed_repairs_.size() > kMaxListedRepairCount) listed_repairs_.clear();
  listed_repairs_.insert(hashes.begin(), hashes.end());
  return hashes;
}

bool CopyTable::IsUnrepairable(const ChunkHash& hash) const {
  return unrepairable_count_ > 0 && store_.Get(MakeKey(kRepairTag, hash)) == verdict_id_;
}

void CopyTable::SetUnrepairable(const ChunkHash& hash, bool is_unrepairable) {
  if (IsUnrepairable(hash) == is_unrepairable || !NeedsRepair(hash)) return;
  store_.Put(MakeKey(kRepairTag, hash), is_unrepairable ? verdict_id_ : "");
  unrepairable_count_ += is_unrepairable ? 1 : -1;
}

void CopyTable::ResetVerdicts() {
  verdict_id_ = EncodeToString(GenerateRandom());
  unrepairable_count_ = 0;
}

void CopyTable::MarkSparse() {
  flags_since_reconciliation_began_.is_sparse = true;
  SetFlags({.needs_reconciliation = flags_.needs_reconciliation, .is_sparse = true});
}

void CopyTable::RequestReconciliation() {
  flags_since_reconciliation_began_.needs_reconciliation = true;
  SetFlags({.needs_reconciliation = true, .is_sparse = flags_.is_sparse});
  work_requested_.NotifyAll();
}

void CopyTable::BeginReconciliation() { flags_since_reconciliation_began_ = {}; }

void CopyTable::FinishReconciliation() { SetFlags(flags_since_reconciliation_began_); }

// Later changes concern only visible locations, so the difference stays valid.
Task<> CopyTable::RecountUsage() {
  using UsageMap = absl::flat_hash_map<ContainerId, ContainerUsage>;
  const auto hidden = std::make_shared<UsageMap>(usage_.begin(), usage_.end());
  const auto subtract_location = [hidden](const TableRow& row) {
    const TableValue& bytes = row.values[kLocationColumn];
    if (!bytes) return;
    const ChunkLocation location = *Decode<ChunkLocation>(*bytes);
    ContainerUsage& usage = (*hidden)[location.container];
    --usage.copy_count;
    usage.stored_bytes -= location.stored_size;
  };
  if (!hidden->empty()) {
    if (!(co_await table_.VisitRowsOnWorker(subtract_location)).ok()) co_return;
  }
  // These writes reach the disk atomically, so a restart subtracts nothing twice.
  for (const auto& [container, usage] : ContainerUsageMap(hidden->begin(), hidden->end())) {
    if (usage.copy_count != 0) AddUsage(container, usage, -1);
  }
  counted_shard_ = table_.GetShardId();
  store_.Put(kCountedShardKey, EncodeToString(counted_shard_));
}

void CopyTable::InsertLocation(const ChunkHash& hash, const ChunkLocation& location) {
  if (!table_.GetRange().Contains(hash)) return;
  table_.PutValue(hash, kLocationColumn, EncodeToString(location));
  if (flags_.is_sparse && sparse_hashes_.size() < kMaxSparseHashCount) sparse_hashes_.insert(hash);
  CountLocation(location, 1);
}

void CopyTable::CountLocation(const ChunkLocation& location, int sign) {
  uint32_t& end_offset = end_offsets_[location.container];
  end_offset = std::max(end_offset, location.offset + location.stored_size);
  AddUsage(location.container, {.copy_count = 1, .stored_bytes = location.stored_size}, sign);
}

void CopyTable::AddUsage(ContainerId container, ContainerUsage change, int sign) {
  containers_.AddLiveBytes(container, sign * change.GetLiveBytes());
  copy_count_ += sign * int64_t{change.copy_count};
  stored_bytes_ += sign * int64_t{change.stored_bytes};
  if (unsaved_container_ != container) SaveUsage();
  unsaved_container_ = container;
  ContainerUsage& usage = usage_[container];
  usage.copy_count += sign * change.copy_count;
  usage.stored_bytes += sign * change.stored_bytes;
  if (usage.copy_count == 0) {
    usage_.erase(container);
    end_offsets_.erase(container);
  }
  if (!is_batching_) SaveUsage();
}

void CopyTable::SaveUsage() {
  if (!unsaved_container_) return;
  const std::string key = MakeKey(kUsageTag, *unsaved_container_);
  const std::string end_offset_key = MakeKey(kEndOffsetTag, *unsaved_container_);
  if (const auto usage = usage_.find(*unsaved_container_); usage != usage_.end()) {
    store_.Put(key, EncodeToString(usage->second));
    store_.Put(end_offset_key, EncodeToString(end_offsets_.at(usage->first)));
  } else {
    store_.Delete(key);
    store_.Delete(end_offset_key);
  }
  unsaved_container_.reset();
}

void CopyTable::SetFlags(Flags flags) {
  if (std::exchange(flags_, flags) != flags) store_.Put(kFlagsKey, EncodeToString(flags));
}

}  // namespace hivefs
