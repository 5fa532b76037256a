#include "client/operations/names/entry_changes.h"

namespace hivefs {

void SetOwnedEntry(HostInode& parent, const std::string& name, HostInode* target, Timestamp time) {
  DirectoryCache& entries = parent.directory->entries;
  Attributes& attributes = parent.state.attributes;
  if (S_ISDIR(entries.Find(name).value_or(EntryTarget{}).type)) --attributes.link_count;
  attributes.modify_time = time;
  attributes.change_time = time;
  if (target == nullptr) {
    entries.Put(name, {});
    return;
  }
  if (target->directory) ++attributes.link_count;
  entries.Put(name, {target->id(), target->state.attributes.mode & S_IFMT});
  target->state.attributes.change_time = time;
  target->state.parent = parent.id();
  target->state.name = name;
}

void RemoveOwnedLink(HostInode& inode, Timestamp time) {
  Attributes& attributes = inode.state.attributes;
  attributes.link_count = inode.directory ? 0 : attributes.link_count - 1;
  attributes.change_time = time;
}

bool IsKnownRemovable(const HostInode& inode, bool expects_directory) {
  return inode.directory ? expects_directory && inode.directory->entries.IsKnownEmpty()
                         : !expects_directory;
}

}  // namespace hivefs
