#pragma once

#include <string>
#include <vector>

#include "client/inodes/host_context.h"

namespace hivefs {

// Reads inodes and names: from the cache under an ownership or a lease, or else from the hive. A
// result includes every change that any connected host completed before the call.
class MetadataReader {
 public:
  explicit MetadataReader(HostContext& host) : host_(host) {}

  Task<Result<HostInodePointer>> GetInode(InodeId id);
  // Like GetInode, but a directory's times and link count may be outdated.
  Task<Result<HostInodePointer>> GetPermissions(InodeId id);
  // Returns false if the owner is silent, so that the state may lack its latest changes.
  Task<Result<bool>> RefreshInode(HostInodePointer inode);
  // Fails with ENOTDIR for any other type.
  Task<Result<HostInodePointer>> GetDirectory(InodeId id);
  // Like GetInode and GetDirectory, but a cached state may be outdated.
  Task<Result<HostInodePointer>> GetKnownInode(InodeId id);
  Task<Result<HostInodePointer>> GetKnownDirectory(InodeId id);
  // Returns nullptr unless `id` is cached and current.
  HostInodePointer FindCurrentInode(InodeId id);

  // Returns nullptr if `name` is absent.
  Task<Result<HostInodePointer>> Lookup(HostInodePointer parent, std::string name);
  Task<Result<std::vector<ResolvedName>>> ResolveNames(HostInodePointer parent,
                                                       std::vector<std::string> names);
  // The entries have no views: the inodes go to the cache. An empty result is the end.
  Task<Result<std::vector<DirectoryEntry>>> ListEntries(HostInodePointer parent,
                                                        uint64_t after_cookie, size_t max_count);
  // True if all entries of `parent` are cached and current.
  bool HasCompleteListing(const HostInode& parent) {
    return parent.directory->entries.IsComplete() && HasCurrentEntries(parent);
  }
  // Caches the start of a listing, unless it is cached or being read.
  Task<> PrefetchFirstPage(HostInodePointer parent, size_t max_count);

  // `target` is nullptr for an absent name.
  AttributeReply MakeAttributeReply(HostInode& inode);
  EntryReply MakeEntryReply(const HostInode& parent, const std::string& name, HostInode* target);

 private:
  bool IsCurrent(const HostInode& inode);
  bool HasCurrentEntries(const HostInode& parent);
  Task<Status> PrepareEntryRead(HostInodePointer parent);
  Task<Result<HostInodePointer>> LookupOnce(HostInodePointer parent, std::string name);
  Task<Result<HostInodePointer>> FetchEntry(HostInodePointer parent, std::string name);
  Task<Result<ReadDirectoryReply>> FetchPage(HostInodePointer parent, uint64_t after_cookie,
                                             size_t max_count);
  Task<> PrefetchAfterMiss(HostInodePointer parent, std::string name);
  Task<> PrefetchPage(HostInodePointer parent, uint64_t after_cookie, size_t max_count);
  DirectoryCache* GetFillableEntries(HostInode& parent, LeaseCache::Read& read, bool is_cacheable);
  HostInodePointer AdoptEntryView(LeaseCache::Read& read, DirectoryEntry& entry);

  HostContext& host_;
};

}  // namespace hivefs
