#include "chunk_store/copy_table.h"

#include "chunk_store/hash_keys.h"

namespace hivefs {
namespace {

constexpr std::string_view kFlagsKey = "f";
constexpr char kLocationTag = 'l';
constexpr char kRepairTag = 'r';
constexpr char kUsageTag = 'u';

struct RepairMarker {};

void ScanTable(ShardStore& store, char tag, ShardStore::Visitor visitor) {
  store.Scan(MakeKey(tag), GetPrefixEnd(MakeKey(tag)), visitor);
}

}  // namespace

CopyTable::CopyTable(ShardStore& store, ContainerTable& containers, ContainerUsageMap& usage)
    : store_(store),
      containers_(containers),
      usage_(usage),
      flags_(FindStoredValue<Flags>(store, kFlagsKey).value_or(Flags())) {
  const ContainerUsageMap previous_usage = std::exchange(usage_, {});
  bool has_lost_container = false;
  ScanTable(store_, kUsageTag, [&](std::string_view key, std::string_view value) {
    const ContainerId container{ParseKeyPart<uint64_t>(key, 1)};
    const ContainerUsage stored = *Decode<ContainerUsage>(value);
    usage_[container] = stored;
    copy_count_ += stored.copy_count;
    stored_bytes_ += stored.stored_bytes;
    containers_.AddLiveBytes(container, stored.GetLiveBytes());
    has_lost_container |= !containers_.IsAvailable(container);
    return true;
  });
  for (const auto& [container, previous] : previous_usage) {
    containers_.AddLiveBytes(container, -previous.GetLiveBytes());
  }
  ScanTable(store_, kRepairTag, [this](std::string_view /*key*/, std::string_view /*value*/) {
    ++repair_count_;
    return true;
  });
  if (has_lost_container) RequestReconciliation();
}

void CopyTable::PrefetchLocations(const std::vector<ChunkHash>& hashes, Callback on_done) const {
  PrefetchHashRows(store_, kLocationTag, hashes, std::move(on_done));
}

std::optional<ChunkLocation> CopyTable::FindLocation(const ChunkHash& hash) const {
  return FindStoredValue<ChunkLocation>(store_, MakeKey(kLocationTag, hash));
}

std::vector<std::pair<ChunkHash, ChunkLocation>> CopyTable::ListLocations(
    const std::optional<ChunkHash>& after_hash, size_t max_count) const {
  return ListHashRows<ChunkLocation>(store_, kLocationTag, after_hash, max_count);
}

bool CopyTable::HoldsIndexedChunk(const ChunkHash& hash) const {
  if (NeedsRepair(hash)) return false;
  // Without flags, every indexed chunk has an available location or is in the repair queue.
  if (flags_ == Flags()) return true;
  const std::optional<ChunkLocation> location = FindLocation(hash);
  return location && containers_.IsAvailable(location->container);
}

void CopyTable::PutLocation(const ChunkHash& hash, const ChunkLocation& location) {
  const std::optional<ChunkLocation> previous = FindLocation(hash);
  InsertLocation(hash, location);
  if (previous) CountLocation(*previous, -1);
}

void CopyTable::PutNewLocation(const ChunkHash& hash, const ChunkLocation& location) {
  // Only a snapshot leaves locations of chunks that are not indexed.
  if (flags_.needs_reconciliation) {
    PutLocation(hash, location);
  } else {
    InsertLocation(hash, location);
  }
}

void CopyTable::EraseChunk(const ChunkHash& hash) {
  DequeueRepair(hash);
  if (const std::optional<ChunkLocation> location = FindLocation(hash)) {
    store_.Delete(MakeKey(kLocationTag, hash));
    CountLocation(*location, -1);
  }
}

void CopyTable::EnqueueRepair(const ChunkHash& hash) {
  if (NeedsRepair(hash)) return;
  store_.Put(MakeKey(kRepairTag, hash), EncodeToString(RepairMarker()));
  ++repair_count_;
  ++enqueued_count_;
  work_requested_.NotifyAll();
}

void CopyTable::DequeueRepair(const ChunkHash& hash) {
  if (!NeedsRepair(hash)) return;
  store_.Delete(MakeKey(kRepairTag, hash));
  --repair_count_;
}

bool CopyTable::NeedsRepair(const ChunkHash& hash) const {
  return repair_count_ > 0 && store_.Get(MakeKey(kRepairTag, hash));
}

std::vector<ChunkHash> CopyTable::ListRepairs(const std::optional<ChunkHash>& after_hash,
                                              size_t max_count) const {
  return GetRowHashes(ListHashRows<RepairMarker>(store_, kRepairTag, after_hash, max_count));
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

void CopyTable::InsertLocation(const ChunkHash& hash, const ChunkLocation& location) {
  store_.Put(MakeKey(kLocationTag, hash), EncodeToString(location));
  CountLocation(location, 1);
  DequeueRepair(hash);
}

void CopyTable::CountLocation(const ChunkLocation& location, int sign) {
  const ContainerUsage copy{.copy_count = 1, .stored_bytes = location.stored_size};
  containers_.AddLiveBytes(location.container, sign * copy.GetLiveBytes());
  copy_count_ += sign;
  stored_bytes_ += sign * int64_t{location.stored_size};
  ContainerUsage& usage = usage_[location.container];
  usage.copy_count += sign;
  usage.stored_bytes += sign * location.stored_size;
  if (usage.copy_count > 0) {
    store_.Put(MakeKey(kUsageTag, location.container), EncodeToString(usage));
  } else {
    store_.Delete(MakeKey(kUsageTag, location.container));
    usage_.erase(location.container);
  }
}

void CopyTable::SetFlags(Flags flags) {
  if (std::exchange(flags_, flags) != flags) store_.Put(kFlagsKey, EncodeToString(flags));
}

}  // namespace hivefs
