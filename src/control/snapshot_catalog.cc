#include "control/snapshot_catalog.h"

#include "base/codec.h"
#include "base/key.h"

namespace hivefs {
namespace {

constexpr std::string_view kCatalogPrefix = "snapshot/";
constexpr std::string_view kInfoPrefix = "snapshot/info/";          // project, number
constexpr std::string_view kSchedulePrefix = "snapshot/schedule/";  // project
constexpr std::string_view kLastNumberKey = "snapshot/last";

using ProjectSchedule = std::pair<ProjectId, SnapshotSchedule>;

std::string MakeInfoKey(SnapshotId id) { return MakeKey(kInfoPrefix, id.project, id.number); }

}  // namespace

void SnapshotCatalog::ApplyCommand(const SnapshotCatalogCommand& command) {
  for (const SnapshotInfo& snapshot : command.stored_snapshots) {
    snapshots_[snapshot.id] = snapshot;
    store_.Put(MakeInfoKey(snapshot.id), EncodeToString(snapshot));
    last_number_ = std::max(last_number_, snapshot.id.number);
    store_.Put(kLastNumberKey, EncodeToString(last_number_));
  }
  if (command.erased_snapshot) {
    snapshots_.erase(*command.erased_snapshot);
    store_.Delete(MakeInfoKey(*command.erased_snapshot));
  }
  if (const auto& schedule = command.schedule; schedule && schedule->second.empty()) {
    schedules_.erase(schedule->first);
    store_.Delete(MakeKey(kSchedulePrefix, schedule->first));
  } else if (schedule) {
    schedules_[schedule->first] = schedule->second;
    store_.Put(MakeKey(kSchedulePrefix, schedule->first), EncodeToString(*schedule));
  }
}

void SnapshotCatalog::LoadFromStore() {
  snapshots_.clear();
  schedules_.clear();
  last_number_ = {};
  const auto load_row = [this](std::string_view key, std::string_view value) {
    if (key.starts_with(kInfoPrefix)) {
      const SnapshotInfo snapshot = *Decode<SnapshotInfo>(value);
      snapshots_[snapshot.id] = snapshot;
    } else if (key.starts_with(kSchedulePrefix)) {
      schedules_.insert(*Decode<ProjectSchedule>(value));
    } else {
      last_number_ = *Decode<SnapshotNumber>(value);
    }
    return true;
  };
  store_.Scan(kCatalogPrefix, GetPrefixEnd(kCatalogPrefix), load_row);
}

bool SnapshotCatalog::IsCatalogKey(std::string_view key) { return key.starts_with(kCatalogPrefix); }

Result<std::string> SnapshotCatalog::NormalizeRow(std::string_view key, std::string_view value) {
  if (key.starts_with(kInfoPrefix)) return EncodeToString(HIVEFS_TRY(Decode<SnapshotInfo>(value)));
  if (key.starts_with(kSchedulePrefix))
    return EncodeToString(HIVEFS_TRY(Decode<ProjectSchedule>(value)));
  return EncodeToString(HIVEFS_TRY(Decode<SnapshotNumber>(value)));
}

std::vector<const SnapshotInfo*> SnapshotCatalog::ListCompleteSnapshots(ProjectId project) const {
  std::vector<const SnapshotInfo*> complete;
  for (auto entry = snapshots_.lower_bound({project, {}});
       entry != snapshots_.end() && entry->first.project == project; ++entry) {
    if (entry->second.state == SnapshotState::kComplete) complete.push_back(&entry->second);
  }
  return complete;
}

size_t SnapshotCatalog::CountProjectSnapshots() const {
  return snapshots_.size() - std::distance(snapshots_.begin(), snapshots_.lower_bound({{1}, {}}));
}

}  // namespace hivefs
