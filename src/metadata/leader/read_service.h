#pragma once

#include "metadata/leader/host_caller.h"
#include "metadata/leader/leadership_window.h"
#include "metadata/leader/lease_table.h"
#include "metadata/leader/listing_cache.h"
#include "metadata/leader/shard_context.h"
#include "metadata/state/incomplete_entries.h"

namespace hivefs::metadata {

// From a coordinator that plans an operation.
struct ResolveEntryRequest {
  static constexpr Method kMethod{"metadata.ResolveEntry"};
  using Reply = StoredEntry;

  EntryName name;
};

// From a coordinator that holds the rename lock.
struct GetParentRequest {
  static constexpr Method kMethod{"metadata.GetParent"};
  using Reply = InodeId;

  InodeId directory;
};

// A leader's linearizable reads.
class ReadService {
 public:
  ReadService(const ShardContext& context, LeaseTable& leases, HostCaller& hosts)
      : context_(context), leases_(leases), hosts_(hosts) {}

  Task<Result<LeaseGrant>> Handle(RenewLeaseRequest request);
  Task<Result<GetInodeReply>> Handle(GetInodeRequest request);
  Task<Result<LookupReply>> Handle(LookupRequest request);
  Task<Result<ReadDirectoryReply>> Handle(ReadDirectoryRequest request);
  Task<Result<GetExtentsReply>> Handle(GetExtentsRequest request);
  Task<Result<TestLockReply>> Handle(TestLockRequest request);
  Task<Result<StoredEntry>> Handle(ResolveEntryRequest request);
  Task<Result<InodeId>> Handle(GetParentRequest request);
  Task<Result<InspectInodesReply>> Handle(InspectInodesRequest request);
  Task<Result<std::vector<InodeId>>> Handle(InspectEntriesRequest request);
  Task<Result<FindNamesRequest::Reply>> Handle(FindNamesRequest request);
  Task<Result<MetadataStatistics>> Handle(GetMetadataStatisticsRequest request);
  Task<Result<ListJournalsReply>> Handle(ListJournalsRequest request);

 private:
  std::optional<ReadDirectoryReply> FindCachedListing(const ReadDirectoryRequest& request);
  Task<Result<EntryPage>> ReadEntryPage(const ReadDirectoryRequest& request);
  Result<Inode> GetInode(InodeId id);
  Result<Inode> GetDirectory(InodeId id);
  LeaseGrant GrantLease(const ReadHeader& header, JournalId silent_owner);
  // Returns whether the host may cache `inode`, or the entries if it is a directory.
  bool AddInterest(const ReadHeader& header, const Inode& inode);
  bool AddGroupInterest(const ReadHeader& header, InodeId group);
  InodeView MakeView(const ReadHeader& header, Inode inode);
  // Falls back to the narrow group.
  InodeView MakeSingleView(const ReadHeader& header, Inode inode);

  const ShardContext& context_;
  LeaseTable& leases_;
  HostCaller& hosts_;
  LeadershipWindow window_{context_.replica};
  ListingCache listings_{context_.tables};
};

}  // namespace hivefs::metadata
