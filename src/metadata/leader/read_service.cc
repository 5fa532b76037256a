#include "metadata/leader/read_service.h"

#include <cerrno>

#include "metadata/state/file_locks.h"
#include "metadata/state/file_map.h"
#include "metadata/state/incomplete_entries.h"

namespace hivefs::metadata {
namespace {

// A listing omits further inodes once their extended attributes reach this size.
constexpr size_t kMaxListingXattrBytes = 512 * kKiB;
constexpr size_t kMaxSearchedPageCount = 16;

}  // namespace

Task<Result<LeaseGrant>> ReadService::Handle(RenewLeaseRequest request) {
  HIVEFS_CO_TRY(co_await window_.ConfirmLeadership());
  co_return GrantLease(request.header, {});
}

Task<Result<GetInodeReply>> ReadService::Handle(GetInodeRequest request) {
  co_await context_.intents.AwaitInode(request.inode);
  const JournalId silent_owner =
      HIVEFS_CO_TRY(co_await hosts_.RecallForRead(request.inode, request.header));
  HIVEFS_CO_TRY(co_await window_.ConfirmLeadership());
  Inode inode = HIVEFS_CO_TRY(GetInode(request.inode));
  co_return GetInodeReply{GrantLease(request.header, silent_owner),
                          MakeSingleView(request.header, std::move(inode))};
}

Task<Result<LookupReply>> ReadService::Handle(LookupRequest request) {
  co_await context_.intents.AwaitEntry({request.directory, request.name});
  JournalId silent_owner =
      HIVEFS_CO_TRY(co_await hosts_.RecallForRead(request.directory, request.header));
  std::optional<StoredEntry> entry = context_.tables.FindEntry(request.directory, request.name);
  const uint64_t entry_log_index = context_.tables.log_index();
  const InodeId recalled = entry ? entry->inode : InodeId{};
  if (recalled && context_.IsLocal(recalled)) {
    if (silent_owner) request.header.silent_owners.push_back({silent_owner});
    co_await context_.intents.AwaitInode(recalled);
    const JournalId owner = HIVEFS_CO_TRY(co_await hosts_.RecallForRead(recalled, request.header));
    if (owner) silent_owner = owner;
  }
  HIVEFS_CO_TRY(co_await window_.ConfirmLeadership());

  const Inode directory = HIVEFS_CO_TRY(GetDirectory(request.directory));
  if (context_.tables.log_index() != entry_log_index) {
    entry = context_.tables.FindEntry(request.directory, request.name);
  }
  LookupReply reply{.lease = GrantLease(request.header, silent_owner)};
  if (entry && IsEntryHidden(context_.tables, *entry, request.header.mount.journal))
    co_return reply;
  reply.is_cacheable = AddInterest(request.header, directory);
  if (entry) {
    reply.entry = {request.name, entry->inode, entry->type, GetEntryCookie(request.name)};
    // An inode that took the name meanwhile was not recalled; the host then asks for it.
    std::optional<Inode> inode =
        entry->inode == recalled ? context_.tables.FindInode(recalled) : std::nullopt;
    if (inode) reply.entry->view = MakeSingleView(request.header, *std::move(inode));
  }
  co_return reply;
}

Task<Result<ReadDirectoryReply>> ReadService::Handle(ReadDirectoryRequest request) {
  co_await context_.intents.AwaitInode(request.directory);
  const JournalId silent_owner =
      HIVEFS_CO_TRY(co_await hosts_.RecallForRead(request.directory, request.header));
  if (silent_owner) request.header.silent_owners.push_back({silent_owner});
  const bool uses_cache = request.accepts_encoded_entries && request.with_inodes && !silent_owner;
  if (uses_cache && listings_.FindPage(request) != nullptr) {
    HIVEFS_CO_TRY(co_await window_.ConfirmLeadership());
    if (auto reply = FindCachedListing(request)) co_return *std::move(reply);
  }
  EntryPage page = HIVEFS_CO_TRY(co_await ReadEntryPage(request));

  const Inode directory = HIVEFS_CO_TRY(GetDirectory(request.directory));
  ReadDirectoryReply reply{
      .lease = GrantLease(request.header, silent_owner),
      .entries = std::move(page.entries),
      .is_end = page.end_cookie == UINT64_MAX,
      .is_cacheable = page.incomplete_files.empty() && AddInterest(request.header, directory)};
  size_t xattr_bytes = 0;
  for (DirectoryEntry& entry : reply.entries) {
    if (!request.with_inodes || xattr_bytes > kMaxListingXattrBytes) break;
    std::optional<Inode> inode = context_.tables.FindInode(entry.inode);
    if (!inode || (inode->owner.journal && inode->owner.journal != request.header.mount.journal)) {
      continue;
    }
    for (const auto& [name, value] : inode->xattrs) xattr_bytes += name.size() + value.size();
    entry.view = MakeView(request.header, *std::move(inode));
  }
  const auto is_cacheable = [this](const DirectoryEntry& entry) {
    return entry.view ? entry.view->is_cacheable : !context_.IsLocal(entry.inode);
  };
  if (uses_cache && reply.is_cacheable && std::ranges::all_of(reply.entries, is_cacheable))
    listings_.AddPage(request, reply);
  co_return reply;
}

std::optional<ReadDirectoryReply> ReadService::FindCachedListing(
    const ReadDirectoryRequest& request) {
  const ListingCache::Page* page = listings_.FindPage(request);
  if (page == nullptr) return std::nullopt;
  ReadDirectoryReply reply{.lease = GrantLease(request.header, {}),
                           .is_end = page->is_end,
                           .is_cacheable = true,
                           .encoded_entries = page->encoded_entries};
  for (const auto& [group, version] : page->group_versions) {
    if (!AddGroupInterest(request.header, group)) return std::nullopt;
  }
  return reply;
}

Task<Result<EntryPage>> ReadService::ReadEntryPage(const ReadDirectoryRequest& request) {
  // A file that waits for space is listed, so that only its own lookup fails.
  std::set<InodeId> stalled_files;
  const auto recall = [&](InodeId file) -> Task<> {
    if (!(co_await hosts_.RecallForRead(file, request.header)).ok()) stalled_files.insert(file);
  };
  // An entry that appears in a range after its recalls is concurrent with the request.
  for (uint64_t recalled_end_cookie = 0;;) {
    HIVEFS_CO_TRY(co_await window_.ConfirmLeadership());
    EntryPage page = ScanVisibleEntries(context_.tables, request, stalled_files);
    std::vector<Task<>> recalls;
    for (const auto& [cookie, file] : page.incomplete_files) {
      if (cookie >= recalled_end_cookie) recalls.push_back(recall(file));
    }
    if (recalls.empty()) co_return page;
    recalled_end_cookie = page.end_cookie;
    co_await AwaitAll(std::move(recalls));
  }
}

Task<Result<GetExtentsReply>> ReadService::Handle(GetExtentsRequest request) {
  HIVEFS_CO_TRY(co_await window_.ConfirmLeadership());
  const Inode inode = HIVEFS_CO_TRY(GetInode(request.inode));
  co_return ReadExtents(context_.tables, inode, request.offset,
                        std::clamp(request.max_count, 1U, kMaxReplyExtentCount));
}

Task<Result<TestLockReply>> ReadService::Handle(TestLockRequest request) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  co_return TestLockReply{
      FindConflictingLock(ReadLocks(context_.tables, request.inode), request.lock)};
}

Task<Result<StoredEntry>> ReadService::Handle(ResolveEntryRequest request) {
  co_await context_.intents.AwaitEntry(request.name);
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  co_return ResolveEntryName(context_.tables, request.name);
}

Task<Result<InodeId>> ReadService::Handle(GetParentRequest request) {
  co_await context_.intents.AwaitLinks(request.directory);
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  co_return HIVEFS_CO_TRY(GetDirectory(request.directory)).parent;
}

Task<Result<InspectInodesReply>> ReadService::Handle(InspectInodesRequest request) {
  if (request.inodes.size() > InspectInodesRequest::kMaxInodeCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "inode count {} exceeds {}",
                        request.inodes.size(), InspectInodesRequest::kMaxInodeCount);
  }
  for (const InodeId id : request.inodes) co_await context_.intents.AwaitInode(id);
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  InspectInodesReply reply;
  for (const InodeId id : request.inodes) {
    if (auto inode = context_.tables.FindInode(id)) reply.inodes.push_back(*std::move(inode));
  }
  co_return reply;
}

Task<Result<std::vector<InodeId>>> ReadService::Handle(InspectEntriesRequest request) {
  if (request.names.size() > kMaxReplyEntryCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "name count {} exceeds {}",
                        request.names.size(), kMaxReplyEntryCount);
  }
  for (const auto& [directory, name] : request.names) {
    const EntryName entry{directory, name};
    co_await context_.intents.AwaitEntry(entry);
  }
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  std::vector<InodeId> inodes;
  inodes.reserve(request.names.size());
  for (const auto& [directory, name] : request.names) {
    inodes.push_back(ResolveEntryName(context_.tables, {directory, name}).inode);
  }
  co_return inodes;
}

Task<Result<FindNamesRequest::Reply>> ReadService::Handle(FindNamesRequest request) {
  if (request.inodes.size() > kMaxReplyEntryCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "inode count {} exceeds {}",
                        request.inodes.size(), kMaxReplyEntryCount);
  }
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  std::set<InodeId> inodes(request.inodes.begin(), request.inodes.end());
  FindNamesRequest::Reply names;
  ReadDirectoryRequest scan{.directory = request.directory, .max_count = kMaxReplyEntryCount};
  for (size_t index = 0; index < kMaxSearchedPageCount && !inodes.empty(); ++index) {
    const EntryPage page = ScanVisibleEntries(context_.tables, scan, inodes);
    for (const DirectoryEntry& entry : page.entries) {
      if (inodes.erase(entry.inode) > 0) names[entry.inode] = entry.name;
      scan.after_cookie = entry.cookie;
    }
    if (page.end_cookie == UINT64_MAX) break;
    co_await YieldToLoop();
  }
  co_return names;
}

Task<Result<MetadataStatistics>> ReadService::Handle(GetMetadataStatisticsRequest /*request*/) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  co_return context_.tables.statistics();
}

Task<Result<ListJournalsReply>> ReadService::Handle(ListJournalsRequest request) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  Tables& tables = context_.tables;
  ListJournalsReply reply;
  std::map<JournalId, std::pair<JournalId, uint64_t>> exported_mounts;
  tables.VisitPrefix<MountId>(MakeKey(kExportTag), [&](std::string_view key, MountId mount) {
    exported_mounts[mount.journal] = {{ParseKeyPart<uint64_t>(key, 1)}, mount.epoch};
  });
  for (const auto& [id, journal] : tables.ListHostJournals()) {
    JournalSummary summary{
        {id, journal.epoch}, journal.host_name, journal.watermark, journal.is_evicted};
    if (const auto [exported, epoch] = exported_mounts[id]; epoch == journal.epoch) {
      summary.exported_journal = exported;
    }
    const std::string prepare_prefix = MakeKey(kPrepareTag, id);
    summary.prepare_count = tables.ListKeys(prepare_prefix, GetPrefixEnd(prepare_prefix)).size();
    std::vector<InodeId> inodes = tables.ListInodes(MakeKey(kOwnerTag, id));
    if (journal.is_evicted) {
      summary.retained_file_count = inodes.size();
      summary.awaits_salvage = journal.awaits_salvage.has_value();
    } else {
      summary.owned_inode_count = inodes.size();
      inodes.resize(std::min<size_t>(inodes.size(), request.max_inode_count));
      summary.owned_inodes = std::move(inodes);
    }
    reply.journals.push_back(std::move(summary));
    co_await YieldToLoop();
  }
  co_return reply;
}

Result<Inode> ReadService::GetInode(InodeId id) {
  std::optional<Inode> inode = context_.tables.FindInode(id);
  if (!inode || inode->is_discarded) return Status::FromErrno(ESTALE, fmt::format("inode {}", id));
  return *std::move(inode);
}

Result<Inode> ReadService::GetDirectory(InodeId id) {
  Inode inode = HIVEFS_TRY(GetInode(id));
  if (!inode.IsDirectory()) return Status::FromErrno(ENOTDIR);
  return inode;
}

LeaseGrant ReadService::GrantLease(const ReadHeader& header, JournalId silent_owner) {
  LeaseGrant grant = leases_.GrantLease(header.mount.journal);
  grant.silent_owner = silent_owner;
  grant.is_evicted = context_.tables.GetJournal(header.mount.journal).is_evicted;
  return grant;
}

bool ReadService::AddInterest(const ReadHeader& header, const Inode& inode) {
  return !inode.owner.journal && AddGroupInterest(header, inode.cache_group);
}

bool ReadService::AddGroupInterest(const ReadHeader& header, InodeId group) {
  return !context_.intents.HasIntentInGroup(group) &&
         leases_.AddInterest(header.mount.journal, group);
}

InodeView ReadService::MakeView(const ReadHeader& header, Inode inode) {
  const bool is_cacheable = AddInterest(header, inode);
  return {std::move(inode), is_cacheable};
}

InodeView ReadService::MakeSingleView(const ReadHeader& header, Inode inode) {
  InodeView view = MakeView(header, std::move(inode));
  const InodeId group = GetNarrowGroup(view.inode.id);
  view.has_narrow_interest =
      !view.is_cacheable && !view.inode.owner.journal && AddGroupInterest(header, group);
  return view;
}

}  // namespace hivefs::metadata
