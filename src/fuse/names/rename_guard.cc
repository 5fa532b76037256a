#include "fuse/names/rename_guard.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// Bounds the work for one reply. The names of a node with more entries count as possibly outdated.
constexpr size_t kMaxComparedEntryCount = 64;

// True if the lookup of `key` and the entry `other` can be the two names of `call`. A lookup of the
// source moves the kernel's only entry of a directory, which is harmless. Between two parents, the
// kernel refuses that move during a rename.
bool MayBeNamePair(const RenameCall& call, const EntryKey& key, const EntryKey& other,
                   bool is_directory) {
  if (is_directory && key.parent != other.parent) return false;
  if (call.source_name.empty()) return true;
  return (other.name == call.source_name && key.name == call.target_name) ||
         (!is_directory && key.name == call.source_name && other.name == call.target_name);
}

}  // namespace

Task<RenameGuard::LookupAnswer> RenameGuard::ChooseLookupAnswer(pid_t thread, const EntryKey& key,
                                                                const EntryReply& entry) {
  using enum LookupAnswer;
  const InodeId inode = entry.target.inode;
  const KernelNodeId node = nodes_.GetCurrentNode(inode);
  const auto is_leased = [&](const EntryKey& other) {
    return entries_.IsLeased(entry) && entries_.grants().IsLeasedName(other, inode, GetTime());
  };
  const std::vector<EntryKey> sample = links_.ListOtherEntries(node, key, kMaxComparedEntryCount);
  if ((sample.size() < kMaxComparedEntryCount && std::ranges::all_of(sample, is_leased)) ||
      kernel_.is_stopped() || kernel_.access().IsOwnThread(thread)) {
    co_return kCurrentNode;
  }
  // Without an answer, a temporary node is the safe choice: an open of it fails with ESTALE.
  const std::optional<RenameCall> call =
      (co_await AwaitFor(kKernelWaitTimeout, kernel_.inspector().FindRenameCall(thread)))
          .value_or(RenameCall());
  if (!call) co_return kCurrentNode;
  for (const EntryKey& other : links_.ListOtherEntries(node, key, SIZE_MAX)) {
    if (!MayBeNamePair(*call, key, other, S_ISDIR(entry.target.attributes.mode))) continue;
    if (co_await IsSimultaneousLink(other, entry)) continue;
    if (!call->is_no_replace) co_return kTemporaryNode;
    // If both names are equal, this may be the lookup of the source.
    co_return key.name != call->source_name ? kAbsentName : kCurrentNode;
  }
  co_return kCurrentNode;
}

Task<bool> RenameGuard::IsSimultaneousLink(EntryKey key, const EntryReply& entry) {
  const Attributes& attributes = entry.target.attributes;
  if (S_ISDIR(attributes.mode) || attributes.link_count < 2) co_return false;
  const auto names = co_await filesystem_.ResolveNames(nodes_.GetInode(key.parent), {key.name});
  co_return names.ok() && names->front().inode == entry.target.inode&& entries_.IsLeased(entry);
}

bool RenameGuard::MayCacheName(const EntryKey& key, KernelNodeId node) const {
  const InodeId inode = nodes_.GetInode(node);
  const auto may_be_outdated = [&](const EntryKey& other) {
    const TimePoint now = GetTime();
    return entries_.grants().FindUsableInode(other, now) == inode &&
           !entries_.grants().IsLeasedName(other, inode, now);
  };
  const std::vector<EntryKey> sample = links_.ListOtherEntries(node, key, kMaxComparedEntryCount);
  return sample.size() < kMaxComparedEntryCount && std::ranges::none_of(sample, may_be_outdated);
}

}  // namespace hivefs
