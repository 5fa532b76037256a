#include "metadata/leader/snapshot_comparison.h"

#include <absl/container/btree_set.h>

#include "base/key.h"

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

std::optional<SnapshotLink> FindSnapshotLink(RowVersions& versions, SnapshotNumber number,
                                             std::string_view key) {
  const std::optional<std::string> row = versions.FindRow(number, key);
  if (!row) return std::nullopt;
  StoredEntry entry = *Decode<StoredEntry>(*row);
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

ListSnapshotChangesReply CompareSnapshots(ShardStore& store, RowVersions& versions,
                                          const ListSnapshotChangesRequest& request) {
  ListSnapshotChangesReply reply;
  const SnapshotId later{request.snapshot.project, request.later_number};
  absl::btree_set<std::string> keys =
      ListChangedKeys(store, versions, request, kComparedRowCount + 1);
  if (keys.size() > kComparedRowCount)
    reply.next_cursor = keys.extract(std::prev(keys.end())).value();
  for (const std::string& key : keys) {
    if (key.front() == kEntryTag) {
      auto removed = FindSnapshotLink(versions, request.snapshot.number, key);
      auto added = FindSnapshotLink(versions, later.number, key);
      if (removed && added && removed->inode == added->inode && removed->name == added->name)
        continue;
      if (removed) reply.removed_links.push_back(*std::move(removed));
      if (added) reply.added_links.push_back(*std::move(added));
      continue;
    }
    const InodeId id{ParseKeyPart<uint64_t>(key, kFirstPartOffset)};
    std::optional<Inode> inode = versions.FindInode(later, id);
    if (!inode) continue;
    const std::optional<Inode> earlier = versions.FindInode(request.snapshot, id);
    const uint8_t differences = earlier ? ComputeInodeDifferences(*earlier, *inode) : 0;
    if (differences == 0) continue;
    SnapshotLink link{inode->parent, std::move(inode->name), id, inode->attributes.mode & S_IFMT};
    const bool is_verified = inode->IsDirectory() || HasSnapshotLink(versions, later.number, link);
    reply.modified_inodes.push_back(
        {std::move(link), differences, inode->attributes.link_count, is_verified});
  }
  return reply;
}

bool HasSnapshotLink(RowVersions& versions, SnapshotNumber number, const SnapshotLink& link) {
  const auto found = FindSnapshotLink(
      versions, number, MakeKey(kEntryTag, link.directory, GetEntryCookie(link.name)));
  return found && found->inode == link.inode && found->name == link.name;
}

}  // namespace hivefs::metadata
