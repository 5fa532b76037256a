#include "client/operations/entry_changes.h"

#include "base/overloaded.h"

namespace hivefs {

std::vector<EntryChange> ListEntryChanges(const Operation& operation, InodeId target,
                                          InodeId replaced) {
  using Changes = std::vector<EntryChange>;
  return std::visit(
      Overloaded{
          [&](const CreateOperation& create) {
            return Changes{{create.parent, create.name, target}};
          },
          [&](const LinkOperation& link) { return Changes{{link.parent, link.name, target}}; },
          [&](const UnlinkOperation& unlink) { return Changes{{unlink.parent, unlink.name, {}}}; },
          [&](const RenameOperation& rename) {
            // Renaming a name onto another link of the same inode keeps both.
            const bool keeps_name = rename.mode == RenameMode::kExchange || target == replaced;
            return Changes{{rename.parent, rename.name, keeps_name ? replaced : InodeId{}},
                           {rename.new_parent, rename.new_name, target}};
          },
          [](const auto& /*other*/) { return Changes(); }},
      operation);
}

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
