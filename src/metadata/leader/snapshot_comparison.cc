#include "metadata/leader/snapshot_comparison.h"

#include <absl/container/btree_set.h>

#include "base/key.h"
#include "metadata/state/near_key_scan.h"

namespace hivefs::metadata {
namespace {

// One request occupies the shard's loop for a few milliseconds.
constexpr size_t kComparedRowCount = 512;

// Returns the first `max_count` keys of entries and inodes from the cursor on that have a version
// between the two snapshots. A deletion moves a version only to an earlier snapshot, and not beyond
// a retained one, so it changes no later result.
absl::btree_set<std::string> ListChangedKeys(ShardStore& store, const RowVersions& versions,
                                             const ListSnapshotChangesRequest& request,
                                             size_t max_count) {
  static_assert(kEntryTag < kExtentTag && kInodeTag < kExtentTag);
  absl::btree_set<std::string> keys;
  const SnapshotId later{request.snapshot.project, request.later_number};
  for (const auto& [id, snapshot] : versions.snapshots()) {
    if (id.number < request.snapshot.number || id.number >= request.later_number ||
        snapshot.usage.version_count == 0 ||
        (id.project && !versions.CoversProject(later, id.project))) {
      continue;
    }
    const std::string prefix = MakeChangePrefix(id);
    const auto add_key = [&](std::string_view index_key, std::string_view value) {
      const std::string_view key = index_key.substr(prefix.size());
      if (keys.size() == max_count && key >= *keys.rbegin()) return false;
      const ProjectId project = DecodeChangeProject(value);
      if (!versions.CoversProject(request.snapshot, project) ||
          !versions.CoversProject(later, project))
        return true;
      keys.emplace(key);
      if (keys.size() > max_count) keys.erase(std::prev(keys.end()));
      return true;
    };
    store.Scan(prefix + request.cursor, prefix + kExtentTag, add_key);
  }
  return keys;
}

std::optional<SnapshotLink> DecodeSnapshotLink(std::string_view key, std::string_view value) {
  if (value.empty()) return std::nullopt;
  StoredEntry entry = *Decode<StoredEntry>(value);
  return SnapshotLink{{ParseKeyPart<uint64_t>(key, kFirstPartOffset)},
                      std::move(entry.name),
                      entry.inode,
                      entry.type};
}

uint8_t ComputeInodeDifferences(const Inode& earlier, const Inode& later) {
  const Attributes &first = earlier.attributes, &second = later.attributes;
  uint8_t differences = 0;
  if (later.IsRegularFile() &&
      (first.size != second.size || earlier.GetBytesVersion() != later.GetBytesVersion())) {
    differences |= kContentDiffers;
  }
  if (first.mode != second.mode) differences |= kModeDiffers;
  if (first.uid != second.uid || first.gid != second.gid) differences |= kOwnerDiffers;
  if (first.modify_time != second.modify_time || first.access_time != second.access_time)
    differences |= kTimesDiffer;
  if (earlier.xattrs != later.xattrs) differences |= kXattrsDiffer;
  return differences;
}

}  // namespace

Status CheckSameProjects(RowVersions& versions, SnapshotId earlier, SnapshotId later) {
  for (const auto& [omitting, other] : {std::pair(earlier, later), std::pair(later, earlier)}) {
    for (const ProjectId project : versions.ListOmittedProjects(omitting)) {
      const std::optional<Inode> root = versions.FindInode(other, GetProjectRoot(project));
      if (!root) continue;
      return MakeError(
          ErrorCode::kInvalidArgument,
          "only one of the snapshots has the files of the project at {:?}, because its "
          "--scratch setting has changed between them",
          root->name);
    }
  }
  return {};
}

ListSnapshotChangesReply SnapshotComparison::ListChanges(
    const ListSnapshotChangesRequest& request) {
  ListSnapshotChangesReply reply;
  const SnapshotId later{request.snapshot.project, request.later_number};
  for (const ComparedRow& row : ReadChangedRows(request, reply.next_cursor)) {
    if (row.key.front() == kEntryTag) {
      CompareEntry(row, reply.removed_links, reply.added_links);
      continue;
    }
    std::optional<Inode> inode = versions_.DecodeInode(later, *row.later);
    if (!inode) continue;
    const std::optional<Inode> earlier = versions_.DecodeInode(request.snapshot, *row.earlier);
    const uint8_t differences = earlier ? ComputeInodeDifferences(*earlier, *inode) : 0;
    if (differences == 0) continue;
    SnapshotLink link{inode->parent, std::move(inode->name), inode->id,
                      inode->attributes.mode & S_IFMT};
    const bool is_verified = inode->IsDirectory() || HasLink(later.number, link);
    reply.modified_inodes.push_back(
        {std::move(link), differences, inode->attributes.link_count, is_verified});
  }
  return reply;
}

ChangedRows SnapshotComparison::ListChangedRows(const ListSnapshotChangesRequest& request) {
  ChangedRows rows;
  for (const ComparedRow& row : ReadChangedRows(request, rows.next_cursor)) {
    if (row.key.front() == kEntryTag) {
      CompareEntry(row, rows.removed_links, rows.added_links);
    } else {
      rows.inodes.push_back({ParseKeyPart<uint64_t>(row.key, kFirstPartOffset)});
    }
  }
  return rows;
}

ChangedRows SnapshotComparison::ListAllLinks(SnapshotId snapshot, std::string_view cursor,
                                             bool includes_dangling) {
  const std::string begin = MakeKey(kEntryTag), end = GetPrefixEnd(begin);
  if (cursor >= end) return {};
  SnapshotRange range = versions_.ReadRange(
      snapshot.number, std::max<std::string_view>(begin, cursor), end, kComparedRowCount);
  ChangedRows rows{.next_cursor = range.end == end ? "" : std::move(range.end)};
  InodeId directory;
  bool has_directory = false;  // The range also has the live entries of omitted projects.
  for (const auto& [key, value] : range.rows) {
    SnapshotLink link = *DecodeSnapshotLink(key, value);
    if (std::exchange(directory, link.directory) != link.directory)
      has_directory = includes_dangling || versions_.FindInode(snapshot, directory).has_value();
    if (has_directory) rows.added_links.push_back(std::move(link));
  }
  return rows;
}

ChangedRows SnapshotComparison::ListLiveInodes(std::string_view cursor) {
  const std::string begin = MakeKey(kInodeTag), end = GetPrefixEnd(begin);
  ChangedRows rows;
  if (cursor >= end) return rows;
  store_.Scan(std::max<std::string_view>(begin, cursor), end,
              [&](std::string_view key, std::string_view /*value*/) {
                if (rows.inodes.size() == kComparedRowCount) {
                  rows.next_cursor = key;
                  return false;
                }
                rows.inodes.push_back({ParseKeyPart<uint64_t>(key, kFirstPartOffset)});
                return true;
              });
  return rows;
}

bool SnapshotComparison::HasLink(SnapshotNumber number, const SnapshotLink& link) {
  const std::string key = MakeKey(kEntryTag, link.directory, GetEntryCookie(link.name));
  const auto found = DecodeSnapshotLink(key, versions_.FindRow(number, key).value_or(""));
  return found && found->inode == link.inode && found->name == link.name;
}

std::vector<SnapshotComparison::ComparedRow> SnapshotComparison::ReadChangedRows(
    const ListSnapshotChangesRequest& request, std::string& next_cursor) {
  absl::btree_set<std::string> changed_keys =
      ListChangedKeys(store_, versions_, request, kComparedRowCount + 1);
  if (changed_keys.size() > kComparedRowCount)
    next_cursor = changed_keys.extract(std::prev(changed_keys.end())).value();
  const std::vector<std::string_view> keys(changed_keys.begin(), changed_keys.end());
  std::vector<ComparedRow> rows(keys.size());
  // As in RowVersions::FindRow, the first version from a snapshot on precedes the live row.
  ScanNearKeys(store_, MakeKey(kVersionTag), keys,
               [&](size_t index, std::string_view key, std::string_view value) {
                 const SnapshotNumber number = GetVersionNumber(key);
                 if (!rows[index].earlier && number >= request.snapshot.number)
                   rows[index].earlier = value;
                 if (!rows[index].later && number >= request.later_number)
                   rows[index].later = value;
               });
  ScanNearKeys(store_, "", keys,
               [&](size_t index, std::string_view /*key*/, std::string_view value) {
                 if (!rows[index].later) rows[index].later = value;
               });
  for (size_t index = 0; index < rows.size(); ++index) {
    ComparedRow& row = rows[index];
    row.key = keys[index];
    if (!row.later) row.later.emplace();
    if (!row.earlier) row.earlier = row.later;  // Only a damaged store lacks an indexed version.
  }
  return rows;
}

void SnapshotComparison::CompareEntry(const ComparedRow& row,
                                      std::vector<SnapshotLink>& removed_links,
                                      std::vector<SnapshotLink>& added_links) {
  auto removed = DecodeSnapshotLink(row.key, *row.earlier);
  auto added = DecodeSnapshotLink(row.key, *row.later);
  if (removed && added && removed->inode == added->inode && removed->name == added->name) return;
  if (removed) removed_links.push_back(*std::move(removed));
  if (added) added_links.push_back(*std::move(added));
}

}  // namespace hivefs::metadata
