#include "client/inodes/metadata_reader.h"

#include <cerrno>

#include "protocol/inode_update.h"

namespace hivefs {
namespace {

constexpr size_t kMaxRecentLookupCount = 4;
constexpr Duration kRecentLookupLifetime = 20ms;
// A name whose inode vanishes between the two reads of a lookup is read again.
constexpr int kMaxLookupAttemptCount = 4;
constexpr uint64_t kInodeToEntryMemoryRatio = 16;

// The number of misses that cause the page after `known_cookie` to be prefetched. Cookies are
// uniform, so a low one shows a large directory, in which a page prevents few misses.
uint64_t GetPrefetchMissCount(uint64_t known_cookie) {
  return known_cookie == 0 ? 2 : std::max<uint64_t>(8, 4 * (INT64_MAX / known_cookie));
}

TimePoint GetKernelExpiry(const HostInode& inode, const LeaseCache::InterestPointer& interest) {
  if (inode.IsOwned()) return inode.is_in_transition ? TimePoint{} : GetTime() + kLeaseDuration;
  return interest ? interest->GetExpiry() : TimePoint{};
}

bool IsMissingInode(const Status& status) {
  return status.code() == ErrorCode::kErrno && status.ToErrno() == ESTALE;
}

// A removed directory has no entries.
template <typename Reply>
Result<Reply> ConvertMissingDirectory(Result<Reply> reply) {
  if (IsMissingInode(reply.status())) return Status::FromErrno(ENOENT);
  return reply;
}

Result<HostInodePointer> RequireDirectory(Result<HostInodePointer> inode) {
  if (inode.ok() && !(*inode)->directory) return Status::FromErrno(ENOTDIR);
  return inode;
}

// `inode` may already reflect a prefix of `changes`.
Status ApplyToAttributes(std::vector<Operation> changes, Inode& inode) {
  for (Operation& change : changes) {
    const Timestamp previous_change_time = inode.attributes.change_time;
    if (const auto* write = std::get_if<WriteOperation>(&change)) {
      ApplyWriteAttributes(*write, inode);
    } else {
      auto& update = std::get<SetAttributesOperation>(change);
      for (XattrChange& xattr : update.xattrs) xattr.condition = XattrCondition::kNone;
      HIVEFS_TRY(ApplySetAttributes(update, inode));
    }
    if (KeepsLaterChangeTime(change)) {
      inode.attributes.change_time = std::max(inode.attributes.change_time, previous_change_time);
    }
  }
  return {};
}

}  // namespace

Task<Result<HostInodePointer>> MetadataReader::GetInode(InodeId id) {
  const HostInodePointer inode = host_.inodes.FindOrInsert(id);
  if (!IsCurrent(*inode)) HIVEFS_CO_TRY(co_await RefreshInode(inode));
  co_return inode;
}

Task<Result<HostInodePointer>> MetadataReader::GetPermissions(InodeId id) {
  const HostInodePointer inode = host_.inodes.Find(id);
  if (inode && host_.leases.CheckInterest(inode->permission_interest)) co_return inode;
  co_return co_await GetInode(id);
}

Task<Result<bool>> MetadataReader::RefreshInode(HostInodePointer inode) {
  const InodeId id = inode->id();
  while (!IsCurrent(*inode)) {
    while (inode->ownership == OwnershipState::kReleasing) co_await inode->changed.Wait();
    co_await host_.leases.RenewExpiredLease(inode->interest);
    if (IsCurrent(*inode)) break;
    const std::vector<Operation> changes =
        HIVEFS_CO_TRY(co_await host_.pipeline->ReplayOrListChanges(id));
    LeaseCache::Read read(host_.leases, id);
    Result<GetInodeReply> result = co_await read.Call(GetInodeRequest{.inode = id});
    // The hive does not keep a removed directory for the processes that have it open.
    if (inode->directory && IsMissingInode(result.status())) {
      inode->state.attributes.link_count = 0;
      co_return true;
    }
    GetInodeReply reply = HIVEFS_CO_TRY(std::move(result));
    // A read can overtake the reply to the inode's create, which then replaces the cached state.
    if (reply.view.inode.owner.journal == host_.mount.journal && !inode->IsOwned()) {
      co_await host_.creation_locks.WaitForUnlock(reply.view.inode.parent);
    }
    if (!changes.empty() && reply.view.inode.owner.journal == host_.mount.journal) {
      // After its replay, the inode may have later changes.
      if (!host_.pipeline->HasUncommittedRecords(id)) continue;
      HIVEFS_CO_TRY(ApplyToAttributes(changes, reply.view.inode));
    }
    if (host_.inodes.AdoptView(read, std::move(reply.view))) co_return !reply.lease.silent_owner;
  }
  co_return true;
}

Task<Result<HostInodePointer>> MetadataReader::GetDirectory(InodeId id) {
  co_return RequireDirectory(co_await GetInode(id));
}

Task<Result<HostInodePointer>> MetadataReader::GetKnownInode(InodeId id) {
  const HostInodePointer inode = host_.inodes.Find(id);
  if (inode && inode->state.attributes.mode != 0) co_return inode;
  co_return co_await GetInode(id);
}

Task<Result<HostInodePointer>> MetadataReader::GetKnownDirectory(InodeId id) {
  co_return RequireDirectory(co_await GetKnownInode(id));
}

HostInodePointer MetadataReader::FindCurrentInode(InodeId id) {
  const HostInodePointer inode = host_.inodes.Find(id);
  return inode && IsCurrent(*inode) ? inode : nullptr;
}

Task<Result<HostInodePointer>> MetadataReader::Lookup(HostInodePointer parent, std::string name) {
  if (name.size() > kMaxNameLength) co_return Status::FromErrno(ENAMETOOLONG);
  for (int attempt = 1;; ++attempt) {
    // A cached entry lacks this host's unanswered change, which the inode may already show.
    Result<HostInodePointer> target = co_await (
        attempt == 1 || parent->IsOwned() ? LookupOnce(parent, name) : FetchEntry(parent, name));
    const bool is_removed = target.ok() ? *target && (*target)->state.attributes.link_count == 0
                                        : target.status().ToErrno() == ESTALE;
    if (!is_removed || attempt == kMaxLookupAttemptCount) co_return target;
  }
}

Task<Result<HostInodePointer>> MetadataReader::LookupOnce(HostInodePointer parent,
                                                          std::string name) {
  const auto& owned_names = parent->directory->owned_names;
  if (const auto owned = owned_names.find(name); owned != owned_names.end()) {
    co_return host_.inodes.Find(owned->second);
  }
  if (!HasCurrentEntries(*parent)) HIVEFS_CO_TRY(co_await PrepareEntryRead(parent));
  const auto find_entry = [&] {
    return HasCurrentEntries(*parent) ? parent->directory->entries.Find(name) : std::nullopt;
  };
  std::optional<EntryTarget> entry = find_entry();
  if (!entry || (entry->inode && !FindCurrentInode(entry->inode) &&
                 GetSlot(entry->inode) == GetSlot(parent->id()))) {
    co_await PrefetchAfterMiss(parent, name);
    entry = find_entry();
  }
  if (!entry) co_return co_await FetchEntry(parent, name);
  if (!entry->inode) co_return HostInodePointer();
  co_return co_await GetPermissions(entry->inode);
}

Task<Result<HostInodePointer>> MetadataReader::FetchEntry(HostInodePointer parent,
                                                          std::string name) {
  LeaseCache::Read read(host_.leases, parent->id());
  LookupReply reply = HIVEFS_CO_TRY(
      ConvertMissingDirectory(co_await read.Call(LookupRequest{{}, parent->id(), name})));
  DirectoryEntry entry = std::move(reply.entry).value_or(DirectoryEntry{});
  if (DirectoryCache* entries = GetFillableEntries(*parent, read, reply.is_cacheable)) {
    entries->Put(name, {entry.inode, entry.type});
    host_.inodes.UpdateCharge(*parent);
  } else {
    auto& recent = parent->directory->recent_lookups;
    recent.insert(recent.begin(),
                  {name, {entry.inode, entry.type}, GetTime() + kRecentLookupLifetime});
    recent.resize(std::min(recent.size(), kMaxRecentLookupCount));
  }
  const HostInodePointer target = AdoptEntryView(read, entry);
  if (target || !entry.inode) co_return target;
  co_return co_await GetPermissions(entry.inode);
}

// A listing resolves many names in one request, and recalls no file.
Task<Result<std::vector<ResolvedName>>> MetadataReader::ResolveNames(
    HostInodePointer parent, std::vector<std::string> names) {
  if (!HasCurrentEntries(*parent)) HIVEFS_CO_TRY(co_await PrepareEntryRead(parent));
  const bool is_cached = HasCurrentEntries(*parent);
  std::vector<ResolvedName> resolved(names.size());
  std::multimap<uint64_t, size_t> unresolved;  // The index of each name, by its cookie.
  for (size_t index = 0; index < names.size(); ++index) {
    if (const auto entry =
            is_cached ? parent->directory->entries.Find(names[index]) : std::nullopt) {
      resolved[index].inode = entry->inode;
    } else {
      unresolved.emplace(GetEntryCookie(names[index]), index);
    }
  }
  while (!unresolved.empty()) {
    const auto page = co_await ListEntries(parent, unresolved.begin()->first - 1,
                                           unresolved.size() * unresolved.size());
    if (page.ok() ? page->empty() : page.status().ToErrno() == ENOENT) break;
    HIVEFS_CO_TRY(page.status());
    for (const DirectoryEntry& entry : *page) {
      while (!unresolved.empty() && unresolved.begin()->first <= entry.cookie) {
        const size_t index = unresolved.extract(unresolved.begin()).mapped();
        if (names[index] == entry.name) resolved[index].inode = entry.inode;
      }
    }
  }
  const TimePoint expiry = GetKernelExpiry(*parent, parent->directory->interest);
  for (size_t index = 0; index < names.size(); ++index) {
    const std::optional<EntryTarget> entry = parent->directory->entries.Find(names[index]);
    if (entry && entry->inode == resolved[index].inode) resolved[index].valid_until = expiry;
  }
  co_return resolved;
}

Task<> MetadataReader::PrefetchAfterMiss(HostInodePointer parent, std::string name) {
  HostDirectory& directory = *parent->directory;
  if (directory.is_prefetching) {
    while (directory.is_prefetching) co_await parent->changed.Wait();
    co_return;
  }
  // A listing is useless if it cannot be cached together with its inodes, or if it would omit the
  // inode.
  if (!IsCurrent(*parent) ||
      directory.entries.memory_bytes() > host_.inodes.capacity_bytes() / kInodeToEntryMemoryRatio) {
    co_return;
  }
  const uint64_t known_cookie =
      HasCurrentEntries(*parent) ? directory.entries.complete_cookie() : 0;
  const HostInodePointer target =
      host_.inodes.Find(directory.entries.Find(name).value_or(EntryTarget{}).inode);
  if (target && target->state.owner.journal) co_return;
  if (++directory.miss_count < GetPrefetchMissCount(known_cookie)) co_return;
  directory.miss_count = 0;
  co_await PrefetchPage(parent, std::min(known_cookie, GetEntryCookie(name) - 1),
                        kMaxReplyEntryCount);
}

Task<> MetadataReader::PrefetchFirstPage(HostInodePointer parent, size_t max_count) {
  const HostDirectory& directory = *parent->directory;
  const bool is_cached = HasCurrentEntries(*parent) && directory.entries.complete_cookie() > 0;
  if (!is_cached && !directory.is_prefetching && IsCurrent(*parent))
    co_await PrefetchPage(parent, 0, max_count);
}

Task<> MetadataReader::PrefetchPage(HostInodePointer parent, uint64_t after_cookie,
                                    size_t max_count) {
  parent->directory->is_prefetching = true;
  // After a failure, the request of a lookup or listing reports the error.
  std::ignore = co_await FetchPage(parent, after_cookie, max_count);
  parent->directory->is_prefetching = false;
  parent->changed.NotifyAll();
}

Task<Result<std::vector<DirectoryEntry>>> MetadataReader::ListEntries(HostInodePointer parent,
                                                                      uint64_t after_cookie,
                                                                      size_t max_count) {
  while (parent->directory->is_prefetching) co_await parent->changed.Wait();
  if (!HasCurrentEntries(*parent)) HIVEFS_CO_TRY(co_await PrepareEntryRead(parent));
  uint64_t known_cookie = 0;
  if (HasCurrentEntries(*parent)) {
    const DirectoryCache& entries = parent->directory->entries;
    if (auto listed = entries.List(after_cookie, max_count)) co_return *std::move(listed);
    known_cookie = entries.complete_cookie();
  }
  const bool expects_caching = IsCurrent(*parent) && after_cookie <= known_cookie;
  ReadDirectoryReply page = HIVEFS_CO_TRY(
      co_await FetchPage(parent, after_cookie, expects_caching ? kMaxReplyEntryCount : max_count));
  page.entries.resize(std::min(page.entries.size(), max_count));
  co_return std::move(page.entries);
}

Task<Result<ReadDirectoryReply>> MetadataReader::FetchPage(HostInodePointer parent,
                                                           uint64_t after_cookie,
                                                           size_t max_count) {
  LeaseCache::Read read(host_.leases, parent->id());
  const auto count = static_cast<uint32_t>(std::min<size_t>(max_count, kMaxReplyEntryCount));
  const ReadDirectoryRequest request{.directory = parent->id(),
                                     .after_cookie = after_cookie,
                                     .max_count = count,
                                     .accepts_encoded_entries = true};
  ReadDirectoryReply page = HIVEFS_CO_TRY(ConvertMissingDirectory(co_await read.Call(request)));
  if (!page.encoded_entries.empty())
    page.entries = HIVEFS_CO_TRY(DecodeMessage<std::vector<DirectoryEntry>>(page.encoded_entries));
  if (DirectoryCache* entries = GetFillableEntries(*parent, read, page.is_cacheable)) {
    entries->PutPage(after_cookie, page);
    host_.inodes.UpdateCharge(*parent);
  }
  for (DirectoryEntry& entry : page.entries) AdoptEntryView(read, entry);
  co_return page;
}

// Returns the cache that may store the reply of `read`, or nullptr.
DirectoryCache* MetadataReader::GetFillableEntries(HostInode& parent, LeaseCache::Read& read,
                                                   bool is_cacheable) {
  auto interest = read.GetInterest(parent.id(), is_cacheable);
  if (!interest || parent.ownership != OwnershipState::kUnowned) return nullptr;
  HostDirectory& directory = *parent.directory;
  if (directory.interest != interest) {
    directory.entries = {};
    directory.content_prefetch_cookie = 0;
  }
  directory.interest = std::move(interest);
  const bool has_space = directory.entries.memory_bytes() < host_.inodes.capacity_bytes() / 2;
  return has_space ? &directory.entries : nullptr;
}

// Returns nullptr if the inode needs its own read.
HostInodePointer MetadataReader::AdoptEntryView(LeaseCache::Read& read, DirectoryEntry& entry) {
  std::optional<InodeView> view = std::exchange(entry.view, std::nullopt);
  // This journal's uncommitted records are not in the view, and may be an earlier mount's.
  if (!view || view->inode.owner.journal == host_.mount.journal) return nullptr;
  return host_.inodes.AdoptView(read, *std::move(view));
}

Task<Status> MetadataReader::PrepareEntryRead(HostInodePointer parent) {
  co_await host_.leases.RenewExpiredLease(parent->directory->interest);
  co_return (co_await host_.pipeline->ReplayOrListChanges(parent->id())).status();
}

bool MetadataReader::IsCurrent(const HostInode& inode) {
  return inode.IsOwned() || host_.leases.CheckInterest(inode.interest);
}

bool MetadataReader::HasCurrentEntries(const HostInode& parent) {
  return parent.IsOwned() || host_.leases.CheckInterest(parent.directory->interest);
}

AttributeReply MetadataReader::MakeAttributeReply(HostInode& inode) {
  inode.last_lookup_time = GetTime();
  if (inode.state.attributes.link_count > 0 && IsCurrent(inode)) {
    inode.linked_tick = host_.leases.TakeTick();
  }
  if (inode.linked_tick >= host_.open_report_tick) inode.is_unreported = true;
  if (inode.IsOwned() && inode.content) {
    inode.state.attributes.mapped_bytes = inode.content->GetMappedBytes();
  }
  return {inode.id(), inode.state.attributes, GetKernelExpiry(inode, inode.interest),
          inode.state.cache_group, inode.last_lookup_time};
}

EntryReply MetadataReader::MakeEntryReply(const HostInode& parent, const std::string& name,
                                          HostInode* target) {
  EntryReply reply{.name = name};
  reply.target =
      target != nullptr ? MakeAttributeReply(*target) : AttributeReply{.read_time = GetTime()};
  // The entry may have changed while the caller read its inode.
  const std::optional<EntryTarget> entry = parent.directory->entries.Find(name);
  if (entry && entry->inode == reply.target.inode) {
    reply.valid_until = GetKernelExpiry(parent, parent.directory->interest);
  }
  return reply;
}

}  // namespace hivefs
