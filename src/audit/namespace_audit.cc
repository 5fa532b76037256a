#include "audit/namespace_audit.h"

#include <set>

#include "audit/inode_graph.h"
#include "audit/namespace_repair.h"
#include "audit/tally_join.h"
#include "protocol/project.h"
#include "rpc/fan_out.h"

namespace hivefs::audit {
namespace {

constexpr size_t kMaxSuspectCount = 16384;
constexpr int kMaxConfirmationCount = 10;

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
  directories = HIVEFS_CO_TRY(co_await FindCycles(router, std::move(directories)));
  for (const InodeId id : directories) {
    findings.AddInodeProblem({id, "is its own ancestor"});
    findings.suspect_inodes.push_back(id);
  }
  co_return Status();
}

// The repair of release 0.4.0 links the inodes of all projects into one directory.
Task<Status> CheckDirectoryProjects(ShardRouter& router, const ProjectParents& projects,
                                    const std::vector<DirectorySummary>& summaries,
                                    AuditFindings& findings) {
  if (projects.IsEmpty()) co_return Status();
  std::set<InodeId> ids;
  for (const DirectorySummary& summary : summaries) ids.insert({summary.id, summary.parent});
  ids.erase(InodeId{});
  const InodeMap inodes = HIVEFS_CO_TRY(co_await ReadInodes(router, ids));
  for (const DirectorySummary& summary : summaries) {
    const Inode& directory = inodes.at(summary.id);
    if (!summary.parent || directory.parent != summary.parent ||
        directory.attributes.link_count == 0 ||
        !projects.IsMisplaced(directory, inodes.at(summary.parent))) {
      continue;
    }
    if (directory.IsProjectRoot()) {
      findings.AddInodeProblem(
          {summary.id,
           "is the root of a project outside its outer project; run `hivefs fsck --repair`"});
      findings.suspect_inodes.push_back(summary.id);
    } else {
      findings.AddInodeProblem({summary.id,
                                "belongs to another project than its parent, so snapshots and "
                                "mirrors may omit it; replace it with a copy (`cp -a`)"});
    }
  }
  co_return Status();
}

Task<Status> CheckProjectUsage(ShardRouter& router, ShardId shard, AuditFindings& findings) {
  if (!CheckProjectLevels(*router.GetShardMap()).ok()) co_return Status();
  const auto mismatches = HIVEFS_CO_TRY(co_await router.Call(shard, RecountUsageRequest{}));
  for (const auto& [project, recorded, counted] : mismatches) {
    findings.AddInodeProblem(
        {GetProjectRoot(project),
         fmt::format("is a project with {} bytes in {} inodes on shard {}, which records {} in {}",
                     counted.mapped_bytes, counted.inode_count, shard, recorded.mapped_bytes,
                     recorded.inode_count)});
  }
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
    } else if (MakeLinkKey(id, entry.type, entry.directory, entry.name) !=
               MakeLinkKey(id, inode.attributes.mode, inode.parent, inode.name)) {
      findings.AddInodeProblem(
          {entry.directory,
           fmt::format("has the entry {}, whose inode has another type or parent, or another name",
                       entry.name)});
    }
  }
  if (link_count > 0 && entries.size() != GetExpectedEntryCount(inode)) {
    findings.AddInodeProblem(
        {id, fmt::format("has link count {}, but {} entries", link_count, entries.size())});
  }
}

struct LinkState {
  Inode inode;
  std::vector<FoundEntry> entries;
  bool is_exact = false;  // The inode's version, which each change of its links raises, has stayed.
};

Task<Result<std::map<InodeId, LinkState>>> ReadLinkStates(ShardRouter& router,
                                                          const std::set<InodeId>& ids) {
  const auto map = router.GetShardMap();
  const InodeMap before = HIVEFS_CO_TRY(co_await ReadInodes(router, ids));
  const auto replies = HIVEFS_CO_TRY(CollectValues(co_await CallShards(
      router, map->metadata_shards, FindEntriesRequest{{ids.begin(), ids.end()}})));
  const InodeMap after = HIVEFS_CO_TRY(co_await ReadInodes(router, ids));
  std::map<InodeId, LinkState> states;
  for (const auto& [id, inode] : after)
    states[id] = {inode, {}, inode.version == before.at(id).version};
  for (const auto& reply : replies) {
    for (const FoundEntry& entry : reply) states[entry.inode].entries.push_back(entry);
  }
  co_return states;
}

bool HaveEqualLinks(const LinkState& left, const LinkState& right) {
  const auto get_key = [](const FoundEntry& entry) {
    return std::tie(entry.directory, entry.name);
  };
  return left.inode.attributes.link_count == right.inode.attributes.link_count &&
         left.inode.parent == right.inode.parent && left.inode.name == right.inode.name &&
         std::ranges::equal(left.entries, right.entries, {}, get_key, get_key);
}

// A write raises the version too. An inode that keeps changing, and shows the same mismatch in
// every pass, is reported but not repaired.
Task<Status> ConfirmBatch(ShardRouter& router, std::set<InodeId> ids, AuditFindings& findings,
                          std::optional<LinkRepair>& repair) {
  std::map<InodeId, LinkState> first_states;
  for (int pass = 0; pass < kMaxConfirmationCount && !ids.empty(); ++pass) {
    const auto states = HIVEFS_CO_TRY(co_await ReadLinkStates(router, ids));
    ids.clear();
    for (const auto& [id, state] : states) {
      AuditFindings mismatches;
      CheckLinks(id, state.inode, state.entries, state.is_exact ? findings : mismatches);
      if (!mismatches.inode_problems.empty() &&
          HaveEqualLinks(state, first_states.emplace(id, state).first->second)) {
        ids.insert(id);
      }
      if (!state.is_exact || !repair) continue;
      const Status status = co_await RepairLinks(router, state.inode, state.entries, *repair);
      // The audit after the repair reports an inode that a host has not released.
      if (status.code() != ErrorCode::kBusy) HIVEFS_CO_TRY(status);
    }
  }
  for (const InodeId id : ids) {
    findings.AddInodeProblem(
        {id, "has links that do not match its entries, and keeps changing; stop its writers"});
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
  HIVEFS_CO_TRY(co_await CheckProjectUsage(router, shard.id, findings));
  const ProjectParents projects = HIVEFS_CO_TRY(co_await ProjectParents::Load(router));
  for (InodeId last;;) {
    const std::vector<DirectorySummary> summaries =
        HIVEFS_CO_TRY(co_await router.Call(shard.id, ListDirectoriesRequest{last}));
    if (summaries.empty()) co_return findings;
    HIVEFS_CO_TRY(co_await CheckDirectories(router, summaries, findings));
    HIVEFS_CO_TRY(co_await CheckDirectoryProjects(router, projects, summaries, findings));
    last = summaries.back().id;
  }
}

Task<Status> ConfirmSuspectInodes(ShardRouter& router, AuditFindings& findings,
                                  std::optional<Timestamp> repair_time) {
  std::set suspects(findings.suspect_inodes.begin(), findings.suspect_inodes.end());
  findings.suspect_inodes.clear();
  std::optional<LinkRepair> repair;
  if (repair_time && !suspects.empty()) {
    ProjectParents projects = HIVEFS_CO_TRY(co_await ProjectParents::Load(router));
    repair = LinkRepair{*repair_time, std::move(projects)};
  }
  while (!suspects.empty()) {
    std::set<InodeId> batch;
    while (!suspects.empty() && batch.size() < kMaxSuspectCount) {
      batch.insert(suspects.extract(suspects.begin()));
    }
    HIVEFS_CO_TRY(co_await ConfirmBatch(router, batch, findings, repair));
  }
  co_return Status();
}

}  // namespace hivefs::audit
