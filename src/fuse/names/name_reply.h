#pragma once

#include "fuse/names/name_coherence.h"

namespace hivefs {

// Prepares the reply to one request. Each method makes the calls to the members of NameCoherence
// that such a reply needs, in their required order. The handler sends the result without a wait.
class NameReply {
 public:
  struct Grant {
    uint32_t link_count = 0;
    uint8_t marker = 0;  // See KernelPermissions::ChangeReply.
    Duration attribute_timeout{};
    Duration name_timeout{};
  };

  NameReply(NameCoherence& names, RequestHeader request) : names_(names), request_(request) {}

  const RequestHeader& request() const { return request_; }

  Task<Result<EntryReply>> Lookup(std::string name, uint32_t caller_uid);
  // For a GETATTR. Afterwards, its caller may use any cached name of the node.
  Task<Result<AttributeReply>> GetAttributes();
  // Runs `removal` of the entry `name` of the request's node.
  Task<Status> RemoveEntry(std::string name, InterruptFlag interrupt,
                           LinkCountGuard::Removal removal);
  Task<Status> RenameEntry(EntryKey source, EntryKey target, RenameMode mode,
                           InterruptFlag interrupt, LinkCountGuard::Removal rename);

  // Returns the node for `entry`, and counts the lookup.
  KernelNodeId AddLookup(const EntryReply& entry);
  // Records that the kernel gets `entry` for `node`. Without a name, `entry` is only attributes.
  Grant GrantEntry(KernelNodeId node, const EntryReply& entry);
  // Replaces GrantEntry for a lookup by the mount whose reply the kernel must not discard.
  void PrepareOwnEntry(KernelNodeId node, Attributes& attributes);

 private:
  Task<Result<AttributeReply>> ReadAttributes(InodeId inode);
  // Moves the kernel's entry of the directory `entry` to `key`, unless the reply will do that.
  Task<> PrepareMove(EntryKey key, const EntryReply& entry);
  // The kernel has changed the parent of `key`, and the directory that `key` may name.
  void RecordEntryChange(const EntryKey& key);

  NameCoherence& names_;
  const RequestHeader request_;
  LookupPurpose lookup_purpose_ = LookupPurpose::kUnknown;
  bool needs_temporary_node_ = false;
};

}  // namespace hivefs
