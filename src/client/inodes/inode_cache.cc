#include "client/inodes/inode_cache.h"

namespace hivefs {
namespace {

constexpr uint64_t kInodeOverheadBytes = sizeof(HostInode) + 128;
constexpr uint64_t kXattrOverheadBytes = 128;
// Bounds the work of one eviction pass while most inodes are in use.
constexpr int kMaxSkippedInodeCount = 8;

// This host's own commits change the version, but not the known bytes. A restore can undo them.
bool HaveEqualBytes(const HostInode& inode, const Inode& newer) {
  const Inode& known = inode.state;
  if (!known.IsRegularFile() || known.attributes.size != newer.attributes.size) return false;
  return (known.GetBytesVersion() == newer.GetBytesVersion() && !inode.has_unversioned_changes) ||
         (!known.owner.journal && known.owner.generation == newer.owner.generation &&
          known.attributes.change_time == newer.attributes.change_time);
}

// An owner can restore the size and the modify time, but not the change time.
bool IsRewritten(const Inode& known, const Inode& newer) {
  const bool was_owned = known.owner.journal || known.owner.generation != newer.owner.generation;
  return known.attributes.size != newer.attributes.size ||
         known.attributes.modify_time != newer.attributes.modify_time ||
         (was_owned && known.attributes.change_time != newer.attributes.change_time);
}

bool HasEarlierContent(const Inode& state, const Inode& known) {
  return state.content_version < known.content_version &&
         known.content_version != kLostContentVersion;
}

bool IsEarlierState(const Inode& state, const Inode& known) {
  const bool has_ended_ownership = state.owner.journal && !known.owner.journal &&
                                   state.owner.generation <= known.owner.generation;
  return state.version < known.version || has_ended_ownership || HasEarlierContent(state, known);
}

bool OverlapsRelease(const HostInode& inode, uint64_t start_tick) {
  return inode.ownership == OwnershipState::kReleasing || start_tick < inode.release_tick;
}

// The owner's state is ahead of the hive's, except in what the namespace request has changed.
void MergeNamespaceChange(const Inode& result, bool is_parent, Inode& state) {
  Attributes& attributes = state.attributes;
  attributes.change_time = std::max(attributes.change_time, result.attributes.change_time);
  if (is_parent || !state.IsDirectory() || result.attributes.link_count == 0) {
    attributes.link_count = result.attributes.link_count;
  }
  if (is_parent) {
    attributes.modify_time = result.attributes.modify_time;
  } else {
    state.parent = result.parent;
    state.name = result.name;
  }
}

}  // namespace

HostInodePointer InodeCache::Find(InodeId id) {
  const auto found = inodes_.find(id);
  if (found == inodes_.end()) return nullptr;
  lru_order_.splice(lru_order_.end(), lru_order_, found->second->lru_position);
  return found->second;
}

HostInodePointer InodeCache::FindOrInsert(InodeId id) {
  HostInodePointer inode = Find(id);
  if (inode) return inode;
  inode = std::make_shared<HostInode>();
  inode->state.id = id;
  inode->lru_position = lru_order_.insert(lru_order_.end(), id);
  inodes_.emplace(id, inode);
  UpdateCharge(*inode);
  return inode;
}

HostInodePointer InodeCache::AdoptView(LeaseCache::Read& read, InodeView view) {
  HostInodePointer inode = FindOrInsert(view.inode.id);
  if (view.inode.attributes.link_count > 0) {
    inode->linked_tick = std::max(inode->linked_tick, read.start_tick());
  }
  if (inode->IsOwned()) return inode;
  if (OverlapsRelease(*inode, read.start_tick())) return nullptr;
  if (read.start_time() > inode->state_time && IsEarlierState(view.inode, inode->state)) {
    // Reads are linearizable, so the hive has returned to a backup, or has lost entries.
    inode->state.version = 0;
    if (inode->content) inode->content->DiscardVersion();
    if (inode->state.IsRegularFile()) RecordContentLoss(*inode);
  }
  if (view.inode.version < inode->state.version) return inode;
  auto interest = read.GetInterest(view.inode.cache_group, view.is_cacheable);
  if (auto narrow = read.GetInterest(GetNarrowGroup(view.inode.id), view.has_narrow_interest)) {
    (view.inode.IsDirectory() ? inode->permission_interest : interest) = std::move(narrow);
  }
  if (interest || view.inode.version > inode->state.version) inode->interest = std::move(interest);
  UpdateState(*inode, std::move(view.inode));
  return inode;
}

HostInodePointer InodeCache::AdoptOwnChange(const Inode& state, uint64_t start_tick,
                                            bool is_parent) {
  HostInodePointer inode = FindOrInsert(state.id);
  if (state.version < inode->state.version) return inode;
  if (inode->IsOwned()) {
    MergeNamespaceChange(state, is_parent, inode->state);
  } else if (OverlapsRelease(*inode, start_tick)) {
    inode->DropInterests();
  } else {
    UpdateState(*inode, state);
  }
  return inode;
}

void InodeCache::UpdateState(HostInode& inode, Inode state) {
  if (state.version < inode.state.version) return;
  if (state.IsRegularFile() && !HaveEqualBytes(inode, state)) RecordContentChange(inode, state);
  // After a restore, the reply to this host's own request can have a later version of older
  // content.
  if (inode.content && !inode.IsOwned() && HasEarlierContent(state, inode.state))
    inode.content->DiscardVersion();
  inode.has_unversioned_changes = false;
  inode.state = std::move(state);
  inode.state_time = GetTime();
  if (inode.state.owner.journal) inode.interest = nullptr;
  if (inode.content) inode.content->Refresh(inode.state);
  if (inode.state.IsDirectory() && !inode.directory) {
    inode.directory = std::make_unique<HostDirectory>();
  }
  UpdateCharge(inode);
}

void InodeCache::RecordContentChange(HostInode& inode, const Inode& newer) {
  if (kernel_files_ == nullptr ||
      kernel_files_->RecordRemoteChange(newer.id, newer.attributes.size,
                                        IsRewritten(inode.state, newer))) {
    return;
  }
  for (OpenFile* handle : inode.handles) {
    if (handle->old_content) continue;
    handle->old_content = inode.content;
    handle->old_content_version = inode.state.content_version;
  }
  inode.content = nullptr;
}

void InodeCache::ForgetOwnedName(HostInode& file) {
  const std::unique_ptr<OwnedName> owned = std::move(file.owned_name);
  const HostInodePointer parent = owned ? Find(owned->parent) : nullptr;
  if (parent && parent->directory) parent->directory->owned_names.erase(owned->name);
}

void InodeCache::RecordContentLoss(HostInode& file) {
  file.state.RecordBytesChange(kLostContentVersion);
  file.state.attributes.change_time = {};
  if (kernel_files_ == nullptr ||
      kernel_files_->RecordRemoteChange(file.id(), file.state.attributes.size,
                                        /*is_rewritten=*/true)) {
    return;
  }
  // The version that a running program needs no longer exists.
  file.MarkHandlesStale();
}

std::vector<HostInodePointer> InodeCache::ListLockedInodes() const {
  std::vector<HostInodePointer> locked_inodes;
  for (const auto& [id, inode] : inodes_) {
    if (inode->has_locks) locked_inodes.push_back(inode);
  }
  std::ranges::sort(locked_inodes, {}, &HostInode::id);
  return locked_inodes;
}

void InodeCache::UpdateCharge(HostInode& inode) {
  const Inode& state = inode.state;
  uint64_t byte_count = kInodeOverheadBytes + state.name.size() + state.symlink_target.size() +
                        (state.inline_extents.size() * sizeof(Extent));
  for (const auto& [name, value] : state.xattrs) {
    byte_count += kXattrOverheadBytes + name.size() + value.size();
  }
  // An owned directory cannot be evicted, and has its own limit.
  if (inode.directory && !inode.IsOwned()) {
    byte_count += sizeof(HostDirectory) + inode.directory->entries.memory_bytes();
  }
  used_bytes_ += byte_count - std::exchange(inode.charged_bytes, byte_count);
  EvictInodes();
}

void InodeCache::EvictInodes() {
  for (int skipped_count = 0;
       used_bytes_ > capacity_bytes_ && skipped_count < kMaxSkippedInodeCount;) {
    const auto oldest = inodes_.find(lru_order_.front());
    if (oldest->second.use_count() > 1) {
      lru_order_.splice(lru_order_.end(), lru_order_, lru_order_.begin());
      ++skipped_count;
    } else {
      used_bytes_ -= oldest->second->charged_bytes;
      inodes_.erase(oldest);
      lru_order_.pop_front();
    }
  }
}

}  // namespace hivefs
