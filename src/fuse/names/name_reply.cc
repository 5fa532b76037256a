#include "fuse/names/name_reply.h"

#include <linux/fuse.h>

#include "async/wait.h"

namespace hivefs {
namespace {

// The caller of a LOOKUP may hold a lock that the installation of permissions needs.
constexpr Duration kInstallationTimeout = 250ms;
// If a GETATTR cannot read the marker within this time, the kernel discards its reply.
constexpr Duration kMarkerTimeout = 25ms;

}  // namespace

Task<Result<EntryReply>> NameReply::Lookup(std::string name, uint32_t caller_uid) {
  const pid_t thread = request_.thread;
  const EntryKey key{request_.node, name};
  co_await names_.moves.RepeatFailedMove(thread, key);
  co_await names_.moves.ResolveLastMove(thread);
  EntryReply entry = HIVEFS_CO_TRY(co_await names_.walks.TrackHiveCall(
      names_.create_retries.Lookup(thread, names_.nodes.GetInode(key.parent), std::move(name))));
  if (names_.links.state().HasOtherEntry(names_.nodes.GetCurrentNode(entry.target.inode), key)) {
    using enum RenameGuard::LookupAnswer;
    const auto answer =
        co_await names_.walks.TrackHiveCall(names_.renames.ChooseLookupAnswer(thread, key, entry));
    if (answer == kAbsentName) co_return EntryReply{.name = key.name};
    needs_temporary_node_ = answer == kTemporaryNode;
    if (needs_temporary_node_) {
      entry.valid_until = entry.target.valid_until = {};
      co_return entry;
    }
  }
  if (names_.moves.NeedsMove(key.parent, entry)) co_await PrepareMove(key, entry);
  AttributeReply& target = entry.target;
  const KernelNodeId node = names_.nodes.GetCurrentNode(target.inode);
  // No GETATTR precedes the check of a sticky directory, which root always passes. The kernel may
  // discard the attributes of this reply, so it cannot install the new owner itself.
  if ((S_ISREG(target.attributes.mode) || caller_uid != 0) &&
      names_.permissions.state().LacksRemoteChange(node, target.attributes) &&
      !names_.kernel.access().IsOwnThread(thread)) {
    co_await AwaitFor(kInstallationTimeout, names_.permissions.InstallKnownPermissions(node));
    entry.valid_until = target.valid_until = {};
    const auto known = co_await names_.filesystem.GetKnownAttributes(target.inode);
    if (known.ok()) target.attributes = *known;
  }
  names_.moves.FollowReplacedDirectory({key.parent, entry.name}, target.inode);
  co_return entry;
}

Task<> NameReply::PrepareMove(EntryKey key, const EntryReply& entry) {
  const InodeId inode = entry.target.inode;
  lookup_purpose_ = co_await names_.moves.GetLookupPurpose(request_.thread, key.name, inode);
  if (lookup_purpose_ == LookupPurpose::kCreation || !names_.moves.NeedsMove(key.parent, entry) ||
      names_.kernel.access().IsOwnThread(request_.thread)) {
    co_return;
  }
  const auto is_other_inode = [&](KernelNodeId node) {
    return names_.nodes.GetInode(node) != inode;
  };
  if (std::ranges::any_of(names_.links.state().ListNodes(key, request_.thread), is_other_inode)) {
    co_await names_.moves.FollowMoveToCachedName(key);
  }
}

Task<Result<AttributeReply>> NameReply::GetAttributes() {
  const KernelNodeId node = request_.node;
  const InodeId inode = names_.nodes.GetInode(node);
  co_await names_.moves.RepeatFailedMove(request_.thread, {});
  if (node == kRootNode) HIVEFS_CO_TRY(co_await names_.reserved_directory.CacheOwnEntry());
  names_.create_retries.RecordPermissionCheck(request_.thread, inode);
  co_await names_.permissions.ReadMarker(node, kMarkerTimeout);
  HIVEFS_CO_TRY(co_await names_.walks.RemoveOutdatedNames(request_));
  AttributeReply reply = HIVEFS_CO_TRY(co_await names_.walks.TrackHiveCall(ReadAttributes(inode)));
  // A walk checks a directory's permissions before it follows "..".
  if (S_ISDIR(reply.attributes.mode) && names_.moves.MayBeMisplaced(node)) {
    co_await names_.moves.FollowMove(node, request_.thread);
    reply = HIVEFS_CO_TRY(co_await names_.filesystem.GetAttributes(inode));
    if (names_.moves.MayBeMisplaced(node)) reply.valid_until = {};
  }
  if (names_.links.IsRaisingLinkCount(node)) {
    co_await names_.links.WaitForRaisedLinkCount(node);
    reply.valid_until = {};
  }
  names_.permissions.DropOutdatedAcls(node);
  co_return reply;
}

// While several hosts change a directory, only the hive has its times, which a stat needs.
Task<Result<AttributeReply>> NameReply::ReadAttributes(InodeId inode) {
  if (names_.filesystem.FindLeasedPermissions(inode)) {
    const std::optional<bool> is_check = co_await AwaitFor(
        kCallerQueryTimeout, names_.kernel.inspector().IsCheckingPermission(request_.thread));
    const std::optional<AttributeReply> leased = names_.filesystem.FindLeasedPermissions(inode);
    if (leased && is_check.value_or(false)) co_return *leased;
  }
  co_return co_await names_.filesystem.GetAttributes(inode);
}

Task<Status> NameReply::RemoveEntry(std::string name, InterruptFlag interrupt,
                                    LinkCountGuard::Removal removal) {
  const EntryKey key{request_.node, std::move(name)};
  HIVEFS_CO_TRY(co_await names_.links.RemoveLink(request_, key, interrupt, std::move(removal)));
  RecordEntryChange(key);
  names_.entries.RemoveName(key);
  names_.links.state().RemoveEntry(key);
  co_return Status();
}

Task<Status> NameReply::RenameEntry(EntryKey source, EntryKey target, RenameMode mode,
                                    InterruptFlag interrupt, LinkCountGuard::Removal rename) {
  Task<Status> change = mode == RenameMode::kReplace
                            ? names_.links.RemoveLink(request_, target, interrupt, rename, source)
                            : rename({});
  const Status status = co_await names_.walks.ChangeEntries(
      request_.thread, {source.parent, target.parent}, std::move(change));
  if (status.ok()) {
    const bool is_exchange = mode == RenameMode::kExchange;
    RecordEntryChange(source);
    RecordEntryChange(target);
    names_.links.state().MoveEntry(source, target, is_exchange);
    names_.moves.RecordRename(source, target, is_exchange);
    names_.entries.MoveName(source, target, is_exchange);
  } else if (status.ToErrno() == ESTALE && !interrupt->IsCancelled()) {
    names_.links.RemoveUnusableEntries(source);
    names_.links.RemoveUnusableEntries(target);
  }
  co_return status;
}

void NameReply::RecordEntryChange(const EntryKey& key) {
  names_.entries.RecordInodeChange(key.parent);
  names_.entries.RecordInodeChange(names_.moves.directories().FindNode(key));
}

KernelNodeId NameReply::AddLookup(const EntryReply& entry) {
  if (needs_temporary_node_ && names_.nodes.IsKnown(entry.target.inode)) {
    return names_.nodes.AddRetiredLookup(entry.target.inode, {});
  }
  if (!S_ISDIR(entry.target.attributes.mode)) return names_.nodes.AddLookup(entry.target.inode);
  return names_.moves.AddLookup(request_, entry, lookup_purpose_);
}

NameReply::Grant NameReply::GrantEntry(KernelNodeId node, const EntryReply& entry) {
  const auto& [opcode, thread, request_node] = request_;
  KernelPermissions& permissions = names_.permissions.state();
  KernelLinks& links = names_.links.state();
  const Attributes& attributes = entry.target.attributes;
  const EntryKey key{entry.name.empty() ? KernelNodeId{} : request_node, entry.name};
  const bool is_lookup = opcode == FUSE_LOOKUP;
  const bool is_change = !is_lookup && opcode != FUSE_GETATTR && opcode != FUSE_READDIRPLUS;
  const bool may_revalidate = is_lookup && permissions.GetFileType(node) != 0;
  // No invalidation makes the kernel discard the reply to a change of a node that it has.
  const bool is_revocable = opcode != FUSE_SETATTR && opcode != FUSE_LINK;
  names_.permissions.DropOutdatedAcls(node);
  if (is_lookup && key.parent) links.RecordLookup(thread, key, node);
  // Only the rename uses a temporary node, so its link count needs no protection.
  if (node && key.parent && !needs_temporary_node_) links.AddEntry(key, node);
  const auto link_count = names_.links.ChooseLinkCount(request_, node, attributes.link_count);
  Grant grant{.link_count = link_count.value_or(attributes.link_count)};
  const bool discards_reply = !is_change && (!link_count || permissions.FindMarkedChange(node));
  if (discards_reply) names_.kernel.InvalidateAttributes(node);
  if (is_change) {
    const KernelNodeId locked_node = is_revocable ? request_node : node;
    names_.entries.ConfirmLockedReply(locked_node);
    grant.marker = permissions.RecordChangeReply(
        node, attributes, {names_.entries.AddLockedReply(thread, locked_node), locked_node});
    names_.entries.RemoveName(key);
    names_.entries.RecordInodeChange(request_node);
  } else if (node) {
    permissions.RecordReply(node, attributes,
                            opcode == FUSE_GETATTR ? KernelNodeId{} : request_node);
  }
  // Without a grant, a successful move is confirmed by a request on the directory.
  if (key.parent && names_.moves.NeedsMove(key.parent, entry)) return grant;
  if (node && is_revocable && !entry.target.is_discarded && !discards_reply &&
      links.GetRemovalState(node) == KernelLinks::RemovalState::kNone &&
      !(S_ISDIR(attributes.mode) && names_.moves.directories().IsMoveTarget(node, GetTime())) &&
      permissions.AreInstalled(node, attributes)) {
    grant.attribute_timeout =
        names_.entries.GrantAttributes(thread, node, key.parent, entry.target);
  }
  if (key.parent && (S_ISDIR(attributes.mode) || names_.renames.MayCacheName(key, node))) {
    grant.name_timeout = names_.entries.GrantName(thread, key, entry, may_revalidate);
  }
  return grant;
}

void NameReply::PrepareOwnEntry(KernelNodeId node, Attributes& attributes) {
  names_.permissions.state().RemoveMarker(node);
  names_.permissions.DropOutdatedAcls(node);
  uint32_t& count = attributes.link_count;
  count = names_.links.ChooseLinkCount(request_, node, count).value_or(count);
}

}  // namespace hivefs
