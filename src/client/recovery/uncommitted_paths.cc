#include "client/recovery/uncommitted_paths.h"

#include "client/push/record_entries.h"
#include "transfer/inode_paths.h"

namespace hivefs {
namespace {

// What records do to the names of one inode.
struct NameHistory {
  std::vector<EntryKey> new_names;  // Those that remain, oldest first.
  std::optional<EntryKey> last_new_name;
  std::set<std::string> removed_committed_names;
  bool is_created = false;

  // Returns null if the committed path is the best one.
  const EntryKey* SelectName() const {
    if (!new_names.empty()) return &new_names.back();
    const bool keeps_committed_name = !is_created && removed_committed_names.empty();
    return last_new_name && !keeps_committed_name ? &*last_new_name : nullptr;
  }
};

std::map<InodeId, NameHistory> CollectNameHistories(const std::vector<PendingRecord>& records) {
  std::map<InodeId, NameHistory> histories;
  for (const PendingRecord& record : records) {
    for (const EntryChange& previous : ListPreviousEntries(record.payload)) {
      if (!previous.inode) continue;
      NameHistory& history = histories[previous.inode];
      if (std::erase(history.new_names, previous.GetKey()) == 0) {
        history.removed_committed_names.insert(previous.name);
      }
    }
    for (const EntryChange& change : ListEntryChanges(record.payload)) {
      if (!change.inode) continue;
      NameHistory& history = histories[change.inode];
      history.last_new_name = history.new_names.emplace_back(change.GetKey());
      history.is_created |=
          std::holds_alternative<CreateOperation>(record.payload.record.operation);
    }
  }
  return histories;
}

}  // namespace

Task<std::map<InodeId, UncommittedPath>> FindUncommittedPaths(
    ShardRouter& router, const std::vector<PendingRecord>& records, std::vector<InodeId> inodes) {
  std::map<InodeId, NameHistory> histories = CollectNameHistories(records);
  std::vector<std::string> suffixes;
  std::vector<InodeId> ancestors = inodes;  // The nearest with a committed path.
  for (InodeId& ancestor : ancestors) {
    std::string& suffix = suffixes.emplace_back();
    while (const EntryKey* name = histories[ancestor].SelectName()) {
      suffix.insert(0, "/" + name->second);
      ancestor = name->first;
    }
  }
  const auto committed_paths = co_await FindInodePaths(router, ancestors, kNoDeadline);
  std::map<InodeId, UncommittedPath> paths;
  for (size_t index = 0; index < inodes.size(); ++index) {
    const InodePath& committed = committed_paths.at(ancestors[index]);
    const std::string& prefix = committed.text;
    std::string path = suffixes[index];
    if (prefix != "/") path.insert(0, prefix.starts_with('/') ? prefix : "/" + prefix);
    const NameHistory& history = histories[inodes[index]];
    const bool is_removed =
        history.SelectName() != nullptr
            ? history.new_names.empty()
            : history.removed_committed_names.contains(path.substr(path.rfind('/') + 1));
    const bool has_unknown_name = !committed.is_current && !committed.is_orphan;
    paths[inodes[index]] = {std::move(path), is_removed || has_unknown_name,
                            committed.is_orphan && suffixes[index].empty()};
  }
  co_return paths;
}

}  // namespace hivefs
