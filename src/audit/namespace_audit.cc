#include "audit/namespace_audit.h"

#include <set>

#include "audit/tally_join.h"
#include "metadata/state/commands.h"
#include "protocol/metadata_admin.h"
#include "rpc/fan_out.h"

namespace hivefs::audit {
namespace {

constexpr size_t kMaxSuspectCount = 16384;

using InodeMap = std::map<InodeId, Inode>;

// An absent inode maps to a default Inode.
Task<Result<InodeMap>> ReadInodes(ShardRouter& router, const std::set<InodeId>& ids) {
  InodeMap inodes;
  std::map<ShardId, std::vector<InspectInodesRequest>> requests;
  for (const InodeId id : ids) {
    inodes[id] = {};
    auto& pages = requests[router.GetShardMap()->GetMetadataShard(id).id];
    if (pages.empty() || pages.back().inodes.size() == kMaxReplyEntryCount) pages.emplace_back();
    pages.back().inodes.push_back(id);
  }
  std::vector<Task<Result<InspectInodesReply>>> calls;
  for (const auto& [shard, pages] : requests) {
    for (const InspectInodesRequest& page : pages) calls.push_back(router.Call(shard, page));
  }
  const auto replies = HIVEFS_CO_TRY(CollectValues(co_await AwaitAll(std::move(calls))));
  for (const InspectInodesReply& reply : replies) {
    for (const Inode& inode : reply.inodes) inodes[inode.id] = inode;
  }
  co_return inodes;
}

// Returns those of `directories` that are their own ancestors.
Task<Result<std::set<InodeId>>> FindCycles(ShardRouter& router, std::set<InodeId> directories) {
  std::map<InodeId, InodeId> parents = {{kRootInode, {}}, {{}, {}}};
  for (std::set<InodeId> frontier = directories; !frontier.empty();) {
    const InodeMap inodes = HIVEFS_CO_TRY(co_await ReadInodes(router, frontier));
    frontier.clear();
    for (const auto& [id, inode] : inodes) {
      parents.emplace(id, inode.parent);
      if (!parents.contains(inode.parent) && !inodes.contains(inode.parent)) {
        frontier.insert(inode.parent);
      }
    }
  }
  std::erase_if(directories, [&](InodeId directory) {
    InodeId ancestor = parents[directory];
    for (size_t depth = 0; ancestor && ancestor != directory && depth < parents.size(); ++depth) {
      ancestor = parents[ancestor];
    }
    return ancestor != directory;
  });
  co_return directories;
}

Task<Status> CheckDirectories(ShardRouter& router, const std::vector<DirectorySummary>& summaries,
                              AuditFindings& findings) {
  std::set<InodeId> directories;
  for (const DirectorySummary& summary : summaries) {
    if (summary.link_count == 0) {
      findings.AddInodeProblem({summary.id, "has entries, but is not a linked directory"});
      continue;
    }
    directories.insert(summary.id);
    if (summary.link_count != summary.subdirectory_count + 2) {
      findings.AddInodeProblem(
          {summary.id, fmt::format("has link count {}, but {} subdirectories", summary.link_count,
                                   summary.subdirectory_count)});
    }
  }
  // Concurrent moves can make one pass see a cycle that never existed.
  for (int pass = 0; pass < 3; ++pass) {
    directories = HIVEFS_CO_TRY(co_await FindCycles(router, directories));
  }
  for (const InodeId id : directories) findings.AddInodeProblem({id, "is its own ancestor"});
  co_return Status();
}

size_t GetExpectedEntryCount(const Inode& inode) {
  return inode.IsDirectory() ? 1 : inode.attributes.link_count;
}

void CheckLinks(InodeId id, const Inode& inode, const std::vector<FoundEntry>& entries,
                AuditFindings& findings) {
  const uint32_t link_count = inode.attributes.link_count;
  for (const FoundEntry& entry : entries) {
    if (link_count == 0) {
      findings.AddInodeProblem(
          {entry.directory, fmt::format("has the dangling entry {} to inode {}", entry.name, id)});
    } else if (MakeLinkKey(id, entry.type, entry.directory) !=
               MakeLinkKey(id, inode.attributes.mode, inode.parent)) {
      findings.AddInodeProblem(
          {entry.directory,
           fmt::format("has the entry {}, whose inode has another type or parent", entry.name)});
    }
  }
  if (link_count > 0 && entries.size() != GetExpectedEntryCount(inode)) {
    findings.AddInodeProblem(
        {id, fmt::format("has link count {}, but {} entries", link_count, entries.size())});
  }
}

// Removes dangling entries, and adds missing ones to the root. No step changes a link count, so a
// repeated or interrupted repair frees nothing.
Task<Status> RepairLinks(ShardRouter& router, const Inode& inode,
                         const std::vector<FoundEntry>& entries, Timestamp time) {
  using metadata::EntryStep;
  metadata::Steps steps;
  if (inode.attributes.link_count == 0) {
    for (const FoundEntry& entry : entries) {
      steps.emplace_back(EntryStep{entry.directory, entry.name, entry.inode, {}, 0, time});
    }
  } else if (inode.id != kRootInode) {
    for (size_t index = entries.size(); index < GetExpectedEntryCount(inode); ++index) {
      std::string name = fmt::format("recovered-{}", inode.id);
      if (index > 0) name += fmt::format("-{}", index);
      steps.emplace_back(metadata::LinkStep{inode.id, 0, kRootInode, name, time});
      steps.emplace_back(
          EntryStep{kRootInode, name, {}, inode.id, inode.attributes.mode & S_IFMT, time});
    }
  }
  for (const metadata::Step& step : steps) {
    const ShardId shard = router.GetShardMap()->GetMetadataShard(metadata::GetSubject(step)).id;
    const metadata::RepairId id{.log_index = GenerateRandom()};  // No shard has queued the step.
    HIVEFS_CO_TRY(co_await router.Call(shard, metadata::RepairRequest{id, step}));
  }
  co_return Status();
}

// Every change to an inode's links changes its version.
Task<Status> ConfirmBatch(ShardRouter& router, const std::set<InodeId>& ids,
                          AuditFindings& findings, std::optional<Timestamp> repair_time) {
  const auto map = router.GetShardMap();
  const InodeMap before = HIVEFS_CO_TRY(co_await ReadInodes(router, ids));
  const auto replies = HIVEFS_CO_TRY(CollectValues(co_await CallShards(
      router, map->metadata_shards, FindEntriesRequest{{ids.begin(), ids.end()}})));
  const InodeMap after = HIVEFS_CO_TRY(co_await ReadInodes(router, ids));
  std::map<InodeId, std::vector<FoundEntry>> entries;
  for (const auto& reply : replies) {
    for (const FoundEntry& entry : reply) entries[entry.inode].push_back(entry);
  }
  for (const auto& [id, inode] : after) {
    if (inode.version != before.at(id).version) continue;
    CheckLinks(id, inode, entries[id], findings);
    if (repair_time) HIVEFS_CO_TRY(co_await RepairLinks(router, inode, entries[id], *repair_time));
  }
  co_return Status();
}

}  // namespace

Task<Result<AuditFindings>> AuditMetadataShard(ShardRouter& router, ShardInfo shard,
                                               AuditId audit) {
  constexpr uint32_t kPrefixesPerSlot = kHashPrefixCount / kInodeSlotCount;
  AuditFindings findings;
  TallyJoin join(MakeRecountSources(
      router, {audit.number,
               RecountKind::kLinks,
               {audit.epoch, shard.range_begin * kPrefixesPerSlot,
                shard.range_end * kPrefixesPerSlot, std::nullopt, kMaxReplyEntryCount}}));
  for (TallyPage page; !page.is_end;) {
    page = HIVEFS_CO_TRY(co_await join.ReadPage());
    for (const auto& [key, tally] : page.tallies) {
      if (tally.recount != 0 && findings.suspect_inodes.size() < kMaxSuspectCount) {
        findings.suspect_inodes.push_back(GetLinkKeyInode(key));
      }
    }
  }
  for (InodeId last;;) {
    const std::vector<DirectorySummary> summaries =
        HIVEFS_CO_TRY(co_await router.Call(shard.id, ListDirectoriesRequest{last}));
    if (summaries.empty()) co_return findings;
    HIVEFS_CO_TRY(co_await CheckDirectories(router, summaries, findings));
    last = summaries.back().id;
  }
}

Task<Status> ConfirmSuspectInodes(ShardRouter& router, AuditFindings& findings,
                                  std::optional<Timestamp> repair_time) {
  std::set suspects(findings.suspect_inodes.begin(), findings.suspect_inodes.end());
  findings.suspect_inodes.clear();
  while (!suspects.empty()) {
    std::set<InodeId> batch;
    while (!suspects.empty() && batch.size() < kMaxSuspectCount) {
      batch.insert(suspects.extract(suspects.begin()));
    }
    HIVEFS_CO_TRY(co_await ConfirmBatch(router, batch, findings, repair_time));
  }
  co_return Status();
}

}  // namespace hivefs::audit
