#include "metadata/state/root_permissions.h"

#include "base/key.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {
namespace {

// The times are constant, because the root's change with each of its entries.
Inode MakeOmittedRoot(const Inode& root) {
  Inode directory =
      MakeInode({.parent = root.id, .mode = root.attributes.mode, .acquire = false}, root.id, {});
  directory.attributes.uid = root.attributes.uid;
  directory.attributes.gid = root.attributes.gid;
  directory.xattrs = root.xattrs;
  return directory;
}

}  // namespace

void RootPermissions::PrepareWrite(InodeId id, const Inode& next) {
  if (versions_.snapshots().empty()) return;
  const std::optional<Inode> live = FindLiveRoot(id);
  if (!live ||
      (live->attributes.HasSamePermissions(next.attributes) && live->xattrs == next.xattrs))
    return;
  const std::set<SnapshotNumber> numbers = ListSnapshotNumbers();
  if (numbers.empty() || FindSavedRoot(*numbers.rbegin(), id)) return;
  store_.Put(MakeKey(kRootPermissionsTag, id, *numbers.rbegin()), EncodeToString(*live));
}

void RootPermissions::DeleteUnusedRows() {
  const std::set<SnapshotNumber> numbers = ListSnapshotNumbers();
  std::vector<std::string> unused_keys;
  InodeId previous_root;
  SnapshotNumber previous_number;
  const std::string prefix = MakeKey(kRootPermissionsTag);
  store_.Scan(prefix, GetPrefixEnd(prefix), [&](std::string_view key, std::string_view /*value*/) {
    const InodeId root{ParseKeyPart<uint64_t>(key, kFirstPartOffset)};
    const SnapshotNumber number{ParseKeyPart<uint64_t>(key, kSecondPartOffset)};
    if (std::exchange(previous_root, root) != root) previous_number = {};
    const auto first_reader = numbers.upper_bound(std::exchange(previous_number, number));
    if (first_reader == numbers.end() || *first_reader > number) unused_keys.emplace_back(key);
    return true;
  });
  for (const std::string& key : unused_keys) store_.Delete(key);
}

Inode RootPermissions::GetOmittedRoot(SnapshotId snapshot, InodeId id) {
  if (versions_.snapshots().at(snapshot).has_root_permissions) {
    if (std::optional<Inode> saved = FindSavedRoot(snapshot.number, id)) return *std::move(saved);
    if (std::optional<Inode> live = FindLiveRoot(id)) return *std::move(live);
  }
  return MakeOmittedRoot({.id = id, .attributes = {.mode = S_IFDIR | S_IRWXU}});
}

std::optional<Inode> RootPermissions::FindSavedRoot(SnapshotNumber number, InodeId id) {
  std::optional<Inode> root;
  store_.Scan(MakeKey(kRootPermissionsTag, id, number),
              GetPrefixEnd(MakeKey(kRootPermissionsTag, id)),
              [&](std::string_view /*key*/, std::string_view value) {
                root = *Decode<Inode>(value);
                return false;
              });
  return root;
}

std::optional<Inode> RootPermissions::FindLiveRoot(InodeId id) {
  const std::optional<std::string> row = store_.Get(MakeKey(kInodeTag, id));
  if (!row) return std::nullopt;
  return MakeOmittedRoot(*Decode<Inode>(*row));
}

std::set<SnapshotNumber> RootPermissions::ListSnapshotNumbers() const {
  std::set<SnapshotNumber> numbers;
  for (const auto& [id, snapshot] : versions_.snapshots()) {
    if (snapshot.has_root_permissions) numbers.insert(id.number);
  }
  return numbers;
}

}  // namespace hivefs::metadata
