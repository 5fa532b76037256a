#include "metadata/state/row_versions.h"

#include <absl/container/inlined_vector.h>

#include "base/key.h"
#include "metadata/state/near_key_scan.h"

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

// The projects whose snapshots can cover `project`.
absl::InlinedVector<ProjectId, 2> ListCoveringProjects(ProjectId project) {
  if (project == kRootProject) return {kRootProject};
  return {project, kRootProject};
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

ProjectId DecodeChangeProject(std::string_view value) {
  return value.empty() ? kRootProject : *Decode<ProjectId>(value);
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
  omitted_projects_.clear();
  for (const auto& [id, snapshot] : snapshots_) {
    if (id.project != kRootProject) break;
    if (const auto projects = store_.Get(MakeKey(kOmittedTag, id.number)))
      omitted_projects_[id.number] = *Decode<std::vector<ProjectId>>(*projects);
  }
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

void RowVersions::AddSnapshot(SnapshotId snapshot, StoredSnapshot stored) {
  snapshots_.try_emplace(snapshot, std::move(stored));
  changed_snapshots_.insert(snapshot);
}

void RowVersions::OmitProjects(SnapshotNumber number, std::vector<ProjectId> projects) {
  if (projects.empty() || !snapshots_.contains({kRootProject, number})) return;
  store_.Put(MakeKey(kOmittedTag, number), EncodeToString(projects));
  omitted_projects_[number] = std::move(projects);
}

std::span<const ProjectId> RowVersions::ListOmittedProjects(SnapshotId snapshot) const {
  const auto omitted = omitted_projects_.find(snapshot.number);
  if (omitted == omitted_projects_.end()) return {};
  return omitted->second;
}

bool RowVersions::CoversProject(SnapshotId snapshot, ProjectId project) const {
  if (snapshot.project != kRootProject || project == kRootProject)
    return snapshot.project == project;
  return !std::ranges::binary_search(ListOmittedProjects(snapshot), project);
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
  std::vector<MergedRow> rows;
  store_.Scan(prefix + position->second.next_merged_key, GetPrefixEnd(prefix),
              [&](std::string_view key, std::string_view value) {
                const ProjectId project = DecodeChangeProject(value);
                rows.push_back({std::string(key.substr(prefix.size())), project,
                                FindPreviousRetained(project, snapshot.number)});
                return rows.size() <= kMaxMergedVersionCount;
              });
  ReadMergedRows(snapshot.number, rows);
  size_t run_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (index == kMaxMergedVersionCount || run_count >= kMaxMergedRunCount) {
      position->second.next_merged_key = rows[index].key;
      return false;
    }
    run_count += MergeVersion(position, rows[index]);
  }
  snapshots_.erase(position);
  if (snapshot.project == kRootProject && omitted_projects_.erase(snapshot.number) > 0)
    store_.Delete(MakeKey(kOmittedTag, snapshot.number));
  return true;
}

void RowVersions::PrepareInodeWrite(const Inode& stored) {
  if (snapshots_.empty()) return;
  ViolateCut(CutPhase::kHolding);
  const auto base = FindPreviousRetained(stored.GetProject(), kEndNumber);
  if (base != snapshots_.end() && IsInSnapshot(stored, base->second))
    PutVersion(base, stored.GetProject(), MakeKey(kInodeTag, stored.id), EncodeToString(stored));
}

void RowVersions::HideEntry(SnapshotNumber number, ProjectId project, std::string_view key) {
  const auto snapshot = FindPreviousRetained(project, kEndNumber);
  if (snapshot != snapshots_.end() && snapshot->first.number == number &&
      !HasVersion(project, key, number, kEndNumber)) {
    PutVersion(snapshot, project, key, "");
  }
}

std::optional<Inode> RowVersions::FindInode(SnapshotId snapshot, InodeId id) {
  return DecodeInode(snapshot, FindRow(snapshot.number, MakeKey(kInodeTag, id)).value_or(""));
}

std::optional<Inode> RowVersions::DecodeInode(SnapshotId snapshot, std::string_view row) const {
  if (row.empty()) return std::nullopt;
  Inode inode = *Decode<Inode>(row);
  if (!IsInSnapshot(inode, snapshots_.at(snapshot)) || !CoversProject(snapshot, inode.GetProject()))
    return std::nullopt;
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

RowVersions::Position RowVersions::FindPreviousRetained(ProjectId project, SnapshotNumber end) {
  auto newest = snapshots_.end();
  for (const ProjectId owner : ListCoveringProjects(project)) {
    for (auto position = snapshots_.lower_bound({owner, end}); position != snapshots_.begin();) {
      const SnapshotId id = (--position)->first;
      if (id.project != owner || (newest != snapshots_.end() && id.number < newest->first.number))
        break;
      if (position->second.is_deleting || !CoversProject(id, project)) continue;
      newest = position;
      break;
    }
  }
  return newest;
}

// Point reads use the store's Bloom filters. All covering snapshots after `begin` are being
// deleted, so they are few.
bool RowVersions::HasVersion(ProjectId project, std::string_view key, SnapshotNumber begin,
                             SnapshotNumber end) {
  const auto has_version = [&](const auto& snapshot) {
    return snapshot.second.usage.version_count > 0 && CoversProject(snapshot.first, project) &&
           store_.Get(MakeVersionKey(key, snapshot.first.number));
  };
  return std::ranges::any_of(ListCoveringProjects(project), [&](ProjectId owner) {
    return std::any_of(snapshots_.lower_bound({owner, begin}), snapshots_.lower_bound({owner, end}),
                       has_version);
  });
}

void RowVersions::PrepareWrite(ProjectId project, std::string_view key, bool is_deletion) {
  HIVEFS_CHECK(key.front() != kInodeTag, "an inode is written without PrepareInodeWrite");
  ViolateCut(CutPhase::kHolding);
  const auto base = FindPreviousRetained(project, kEndNumber);
  if (base == snapshots_.end()) return;
  const SnapshotNumber number = base->first.number;
  const std::optional<std::string> version = store_.Get(MakeVersionKey(key, number));
  if (version && !(is_deletion && version->empty())) return;
  // A version of a later snapshot that is being deleted is about to become that of `base`.
  if (HasVersion(project, key, {number.value + 1}, kEndNumber)) return;
  if (version) {
    DeleteVersion(base, key, *version);  // A temporary row leaves no version.
  } else if (const auto value = store_.Get(key); value || !is_deletion) {
    PutVersion(base, project, key, value.value_or(""));
  }
}

void RowVersions::ReadMergedRows(SnapshotNumber number, std::vector<MergedRow>& rows) {
  constexpr size_t kMaxBufferedValueBytes = 4 * kKiB;
  std::vector<std::string_view> keys;
  std::ranges::transform(rows, std::back_inserter(keys), &MergedRow::key);
  ScanNearKeys(
      store_, MakeKey(kVersionTag), keys,
      [&](size_t index, std::string_view key, std::string_view value) {
        MergedRow& row = rows[index];
        const SnapshotNumber other = GetVersionNumber(key);
        if (other == number) {
          if (value.size() <= kMaxBufferedValueBytes) row.value = value;
        } else if (row.previous != snapshots_.end() && other >= row.previous->first.number) {
          row.has_earlier_version |= other < number;
          row.has_version_after_previous |= other > row.previous->first.number;
          row.is_absent_in_previous |= other == row.previous->first.number && value.empty();
        }
      });
  std::vector<MergedRow*> absent_rows;
  keys.clear();
  for (MergedRow& row : rows) {
    if (!row.has_earlier_version) row.is_absent_in_previous = row.value == "";
    if (row.previous == snapshots_.end() || !row.is_absent_in_previous) continue;
    absent_rows.push_back(&row);
    keys.push_back(row.key);
  }
  ScanNearKeys(store_, "", keys,
               [&](size_t index, std::string_view /*key*/, std::string_view /*value*/) {
                 absent_rows[index]->is_live = true;
               });
}

size_t RowVersions::MergeVersion(Position snapshot, MergedRow& row) {
  const std::string& key = row.key;
  if (!row.value) row.value = store_.Get(MakeVersionKey(key, snapshot->first.number));
  if (!row.value) {  // Only a damaged store has an index row without its version.
    store_.Delete(MakeKey(MakeChangePrefix(snapshot->first), key));
    return 0;
  }
  const std::string value = *std::move(row.value);
  const size_t run_count = DeleteVersion(snapshot, key, value);
  if (row.previous == snapshots_.end()) return run_count;
  if (key.front() == kInodeTag) {
    if (IsInSnapshot(*Decode<Inode>(value), row.previous->second))
      PutVersion(row.previous, row.project, key, value);
    return run_count;
  }
  // A snapshot that is kept for long would otherwise collect a version of each row that has existed
  // only in later, deleted snapshots.
  const bool is_redundant =
      row.is_absent_in_previous && !row.is_live && !row.has_version_after_previous;
  if (row.has_earlier_version && is_redundant) DeleteVersion(row.previous, key, "");
  if (!row.has_earlier_version && !is_redundant) PutVersion(row.previous, row.project, key, value);
  return run_count;
}

void RowVersions::PutVersion(Position snapshot, ProjectId project, std::string_view key,
                             const std::string& value) {
  store_.Put(MakeVersionKey(key, snapshot->first.number), value);
  const std::string change_key = MakeKey(MakeChangePrefix(snapshot->first), key);
  store_.MarkAbsent(change_key);
  store_.Put(change_key, project == kRootProject ? std::string() : EncodeToString(project));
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
