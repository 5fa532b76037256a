#include "client/push/record_entries.h"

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

std::vector<EntryChange> ListEntryChanges(const RecordPayload& payload) {
  const std::vector<InodeId> subjects = ListSubjectInodes(payload);
  const InodeId replaced = payload.targets.size() > 1 ? payload.targets.back() : InodeId{};
  return ListEntryChanges(payload.record.operation, subjects.empty() ? InodeId{} : subjects.front(),
                          replaced);
}

std::vector<EntryChange> ListPreviousEntries(const RecordPayload& payload) {
  std::vector<EntryChange> entries = ListEntryChanges(payload.record.operation, {}, {});
  if (std::holds_alternative<LinkOperation>(payload.record.operation)) return entries;
  for (size_t index = 0; index < std::min(entries.size(), payload.targets.size()); ++index) {
    entries[index].inode = payload.targets[index];
  }
  return entries;
}

}  // namespace hivefs
