#include "metadata/state/row_versions.h"

#include "base/key.h"

namespace hivefs::metadata {
namespace {

// The work of one step of a deletion.
constexpr size_t kMaxMergedVersionCount = 1024;
constexpr size_t kMaxMergedRunCount = 16384;

constexpr SnapshotNumber kEndNumber{UINT64_MAX};

std::string MakeVersionKey(std::string_view key, SnapshotNumber number) {
  return MakeKey(kVersionTag, key, number);
}

std::string MakeSnapshotKey(SnapshotId snapshot) {
  return MakeKey(kSnapshotTag, snapshot.project, snapshot.number);
}

// `inode` is a value that the inode has had since the cut of `snapshot`. An absent one has no link.
bool IsInSnapshot(const Inode& inode, const StoredSnapshot& snapshot) {
  return inode.attributes.link_count > 0 && inode.version <= snapshot.cut_version;
}

}  // namespace

std::string_view GetVersionedKey(std::string_view version_key) {
  return version_key.substr(1, version_key.size() - 1 - sizeof(SnapshotNumber));
}

SnapshotNumber GetVersionNumber(std::string_view version_key) {
  return {ParseKeyPart<uint64_t>(version_key, version_key.size() - sizeof(SnapshotNumber))};
}

std::string MakeChangePrefix(SnapshotId snapshot) {
  return MakeKey(kChangeTag, snapshot.project, snapshot.number);
}

ExtentPage DecodeExtentRuns(std::string_view key, std::string_view value) {
  if (value.empty() || key.front() == kEntryTag) return {};
  if (key.front() == kExtentTag) return *Decode<ExtentPage>(value);
  const Inode inode = *Decode<Inode>(value);
  ExtentPage runs;
  for (const Extent& extent : inode.inline_extents) runs.push_back({extent});
  return runs;
}

void RowVersions::Reload() {
  const std::optional<std::string> cut = store_.Get(MakeKey(kCutTag));
  cut_ = cut ? *Decode<CutState>(*cut) : CutState{};
  snapshots_.clear();
  const std::string prefix = MakeKey(kSnapshotTag);
  store_.Scan(prefix, GetPrefixEnd(prefix), [&](std::string_view key, std::string_view value) {
    const SnapshotId id{{ParseKeyPart<uint64_t>(key, kFirstPartOffset)},
                        {ParseKeyPart<uint64_t>(key, kSecondPartOffset)}};
    snapshots_.emplace(id, *Decode<StoredSnapshot>(value));
    return true;
  });
}

void RowVersions::EndCommand() {
  for (const SnapshotId id : changed_snapshots_) {
    if (const auto snapshot = snapshots_.find(id); snapshot != snapshots_.end()) {
      store_.Put(MakeSnapshotKey(id), EncodeToString(snapshot->second));
    } else {
      store_.Delete(MakeSnapshotKey(id));
    }
  }
  changed_snapshots_.clear();
}

void RowVersions::SetCut(CutState cut) {
  cut_ = cut;
  store_.Put(MakeKey(kCutTag), EncodeToString(cut));
}

void RowVersions::ViolateCut(CutPhase phase) {
  if (cut_.phase == phase && !cut_.is_violated) SetCut({cut_.number, phase, /*is_violated=*/true});
}

bool RowVersions::IsRetained(SnapshotId snapshot) const {
  const auto found = snapshots_.find(snapshot);
  return found != snapshots_.end() && !found->second.is_deleting;
}

void RowVersions::AddSnapshot(SnapshotId snapshot, uint64_t cut_version) {
  snapshots_.try_emplace(snapshot, StoredSnapshot{cut_version});
  changed_snapshots_.insert(snapshot);
}

void RowVersions::BeginDeletion(SnapshotId snapshot) {
  if (!IsRetained(snapshot)) return;
  snapshots_.at(snapshot).is_deleting = true;
  changed_snapshots_.insert(snapshot);
}

// No version is added to a snapshot that is being deleted, so the scan resumes after the tombstones
// of its earlier steps.
bool RowVersions::ContinueDeletion(SnapshotId snapshot) {
  const auto position = snapshots_.find(snapshot);
  if (position == snapshots_.end()) return true;
  if (!position->second.is_deleting) return false;
  changed_snapshots_.insert(snapshot);
  const std::string prefix = MakeChangePrefix(snapshot);
  std::vector<std::string> keys;
  store_.Scan(prefix + position->second.next_merged_key, GetPrefixEnd(prefix),
              [&](std::string_view key, std::string_view /*value*/) {
                keys.emplace_back(key.substr(prefix.size()));
                return keys.size() <= kMaxMergedVersionCount;
              });
  size_t run_count = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (index == kMaxMergedVersionCount || run_count >= kMaxMergedRunCount) {
      position->second.next_merged_key = keys[index];
      return false;
    }
    run_count += MergeVersion(position, keys[index]);
  }
  snapshots_.erase(position);
  return true;
}

void RowVersions::PrepareInodeWrite(ProjectId project, const Inode& stored) {
  if (snapshots_.empty()) return;
  ViolateCut(CutPhase::kHolding);
  const auto base = FindPreviousRetained({project, kEndNumber});
  if (base != snapshots_.end() && IsInSnapshot(stored, base->second))
    PutVersion(base, MakeKey(kInodeTag, stored.id), EncodeToString(stored));
}

void RowVersions::HideEntry(SnapshotId snapshot, std::string_view key) {
  const auto position = snapshots_.find(snapshot);
  if (!HasVersion(key, position, {snapshot.project, kEndNumber})) PutVersion(position, key, "");
}

std::optional<Inode> RowVersions::FindInode(SnapshotId snapshot, InodeId id) {
  const std::optional<std::string> row = FindRow(snapshot.number, MakeKey(kInodeTag, id));
  if (!row) return std::nullopt;
  Inode inode = *Decode<Inode>(*row);
  if (!IsInSnapshot(inode, snapshots_.at(snapshot))) return std::nullopt;
  return inode;
}

std::optional<std::string> RowVersions::FindRow(SnapshotNumber number, std::string_view key) {
  std::optional<std::string> version;
  store_.Scan(MakeVersionKey(key, number), MakeVersionKey(key, kEndNumber),
              [&](std::string_view /*version_key*/, std::string_view value) {
                version = value;
                return false;
              });
  if (!version) return store_.Get(key);
  return version->empty() ? std::nullopt : version;
}

SnapshotRange RowVersions::ReadRange(SnapshotNumber number, std::string_view begin,
                                     std::string_view end, size_t max_count) {
  SnapshotRange range{.end = std::string(end)};
  store_.Scan(begin, end, [&](std::string_view key, std::string_view value) {
    if (range.rows.size() == max_count) {
      range.end = key;
      return false;
    }
    range.rows.emplace_hint(range.rows.end(), key, value);
    return true;
  });
  std::string current_key;
  bool has_version = false;  // Of `current_key`, in this snapshot.
  size_t version_count = 0;
  const auto apply_version = [&](std::string_view version_key, std::string_view value) {
    if (const std::string_view key = GetVersionedKey(version_key); key != current_key) {
      if (version_count >= max_count) {
        range.end = key;
        return false;
      }
      current_key = key;
      has_version = false;
    }
    ++version_count;
    if (GetVersionNumber(version_key) < number || std::exchange(has_version, true)) return true;
    if (value.empty()) {
      range.rows.erase(current_key);
    } else {
      range.rows[current_key] = value;
    }
    return true;
  };
  store_.Scan(MakeKey(kVersionTag, begin), MakeKey(kVersionTag, range.end), apply_version);
  range.rows.erase(range.rows.lower_bound(range.end), range.rows.end());
  return range;
}

RowVersions::Position RowVersions::FindPreviousRetained(SnapshotId end) {
  for (auto position = snapshots_.lower_bound(end); position != snapshots_.begin();) {
    if ((--position)->first.project != end.project) break;
    if (!position->second.is_deleting) return position;
  }
  return snapshots_.end();
}

// Point reads use the store's Bloom filters. All snapshots after `first` are being deleted, so they
// are few.
bool RowVersions::HasVersion(std::string_view key, Position first, SnapshotId end) {
  return std::any_of(first, snapshots_.lower_bound(end), [&](const auto& snapshot) {
    return snapshot.second.usage.version_count > 0 &&
           store_.Get(MakeVersionKey(key, snapshot.first.number));
  });
}

void RowVersions::SaveVersion(ProjectId project, std::string_view key, bool is_deletion) {
  HIVEFS_CHECK(key.front() != kInodeTag, "an inode is written without PrepareInodeWrite");
  ViolateCut(CutPhase::kHolding);
  const SnapshotId end{project, kEndNumber};
  const auto base = FindPreviousRetained(end);
  if (base == snapshots_.end()) return;
  const std::optional<std::string> version = store_.Get(MakeVersionKey(key, base->first.number));
  if (version && !(is_deletion && version->empty())) return;
  // A version of a later snapshot that is being deleted is about to become that of `base`.
  if (HasVersion(key, std::next(base), end)) return;
  if (version) {
    DeleteVersion(base, key, *version);  // A temporary row leaves no version.
  } else if (const auto value = store_.Get(key); value || !is_deletion) {
    PutVersion(base, key, value.value_or(""));
  }
}

size_t RowVersions::MergeVersion(Position snapshot, std::string_view key) {
  const std::optional<std::string> value = store_.Get(MakeVersionKey(key, snapshot->first.number));
  if (!value) {  // Only a damaged store has an index row without its version.
    store_.Delete(MakeKey(MakeChangePrefix(snapshot->first), key));
    return 0;
  }
  const size_t run_count = DeleteVersion(snapshot, key, *value);
  const auto previous = FindPreviousRetained(snapshot->first);
  if (previous == snapshots_.end()) return run_count;
  if (key.front() == kInodeTag) {
    if (IsInSnapshot(*Decode<Inode>(*value), previous->second)) PutVersion(previous, key, *value);
    return run_count;
  }
  if (!HasVersion(key, previous, snapshot->first)) PutVersion(previous, key, *value);
  DropRedundantVersion(previous, key);
  return run_count;
}

// A snapshot that is kept for long would otherwise collect a version of each row that has existed
// only in later, deleted snapshots.
void RowVersions::DropRedundantVersion(Position snapshot, std::string_view key) {
  const SnapshotNumber number = snapshot->first.number;
  if (store_.Get(MakeVersionKey(key, number)) != "" || store_.Get(key)) return;
  bool has_later_version = false;
  store_.Scan(MakeVersionKey(key, {number.value + 1}), MakeVersionKey(key, kEndNumber),
              [&](std::string_view /*version_key*/, std::string_view /*value*/) {
                has_later_version = true;
                return false;
              });
  if (!has_later_version) DeleteVersion(snapshot, key, "");
}

void RowVersions::PutVersion(Position snapshot, std::string_view key, const std::string& value) {
  store_.Put(MakeVersionKey(key, snapshot->first.number), value);
  const std::string change_key = MakeKey(MakeChangePrefix(snapshot->first), key);
  store_.MarkAbsent(change_key);
  store_.Put(change_key, {});
  CountVersion(snapshot, key, value, 1);
}

size_t RowVersions::DeleteVersion(Position snapshot, std::string_view key, std::string_view value) {
  store_.Delete(MakeVersionKey(key, snapshot->first.number));
  store_.Delete(MakeKey(MakeChangePrefix(snapshot->first), key));
  return CountVersion(snapshot, key, value, -1);
}

size_t RowVersions::CountVersion(Position snapshot, std::string_view key, std::string_view value,
                                 int sign) {
  SnapshotUsage& usage = snapshot->second.usage;
  usage.version_count += sign;
  const ExtentPage runs = DecodeExtentRuns(key, value);
  for (const ExtentRun& run : runs) {
    const int64_t delta = sign * int64_t{run.count};
    add_reference_(run.first.hash, delta);
    usage.extent_bytes += static_cast<uint64_t>(delta) * run.first.length;
  }
  changed_snapshots_.insert(snapshot->first);
  return runs.size();
}

}  // namespace hivefs::metadata
