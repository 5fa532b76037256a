#include "audit/namespace_repair.h"

#include "audit/inode_graph.h"
#include "metadata/state/commands.h"

namespace hivefs::audit {
namespace {

using metadata::EntryStep;
using metadata::LinkStep;
using metadata::Steps;

Task<Status> SendRepairSteps(ShardRouter& router, Steps steps) {
  for (const metadata::Step& step : steps) {
    const ShardId shard = router.GetShardMap()->GetMetadataShard(metadata::GetSubject(step)).id;
    const metadata::RepairId id{.log_index = GenerateRandom()};  // No shard has queued the step.
    HIVEFS_CO_TRY(co_await router.Call(shard, metadata::RepairRequest{id, step}));
  }
  co_return Status();
}

EntryStep MakeRemovalStep(const FoundEntry& entry, Timestamp time) {
  return {entry.directory, entry.name, entry.inode, {}, 0, time};
}

// The lost parent may have been all that kept other users from the inodes below it.
Task<Status> CreatePrivateDirectory(ShardRouter& router, InodeId parent, std::string name,
                                    InodeId id, ProjectId project, Timestamp time) {
  CreateOperation create{.parent = parent,
                         .name = name,
                         .inode = id,
                         .mode = S_IFDIR | S_IRWXU,
                         .time = time,
                         .acquire = false};
  if (project != kRootProject) create.project = project;
  Steps steps;
  steps.emplace_back(std::move(create));
  steps.emplace_back(EntryStep{parent, name, {}, id, S_IFDIR, time});
  co_return co_await SendRepairSteps(router, std::move(steps));
}

Task<Result<InodeId>> GetRecoveryDirectory(ShardRouter& router, ProjectId project,
                                           LinkRepair& repair);

// Creates the root of `project` again if it is lost, as a recovered inode of the outer project.
Task<Status> EnsureProjectRoot(ShardRouter& router, ProjectId project, LinkRepair& repair) {
  const InodeId id = GetProjectRoot(project);
  const InodeMap inodes = HIVEFS_CO_TRY(co_await ReadInodes(router, {id}));
  const Inode& root = inodes.at(id);
  if (root.id && root.attributes.link_count == 0)
    co_return MakeError(ErrorCode::kBusy, "the removed root of project {} is still open", project);
  if (root.id) co_return Status();
  const ProjectId outer_project = repair.projects.FindParent(project).value_or(kRootProject);
  const InodeId parent =
      HIVEFS_CO_TRY(co_await GetRecoveryDirectory(router, outer_project, repair));
  co_return co_await CreatePrivateDirectory(router, parent, fmt::format("{}", id), id, project,
                                            repair.time);
}

// An inode never changes its project, and a snapshot of a directory has only the inodes of the
// directory's project. So each project needs its own directory.
Task<Result<InodeId>> GetRecoveryDirectory(ShardRouter& router, ProjectId project,
                                           LinkRepair& repair) {
  if (repair.directories.contains(project)) co_return repair.directories.at(project);
  InodeId root = kRootInode;
  if (project != kRootProject) {
    HIVEFS_CO_TRY(co_await EnsureProjectRoot(router, project, repair));
    root = GetProjectRoot(project);
  }
  const ShardId shard = router.GetShardMap()->GetMetadataShard(root).id;
  const uint64_t serial =
      HIVEFS_CO_TRY(co_await router.Call(shard, metadata::AllocateSerialsRequest{1}));
  const InodeId id = MakeInodeId(serial, GetSlot(root));
  HIVEFS_CO_TRY(co_await CreatePrivateDirectory(router, root, fmt::format("recovered-{}", id), id,
                                                project, repair.time));
  co_return repair.directories[project] = id;
}

// Gives link number `index` of `inode` an entry in the recovery directory of its parent's project.
Task<Status> AddRecoveredEntry(ShardRouter& router, const Inode& inode, size_t index,
                               LinkRepair& repair) {
  const ProjectId project = repair.projects.FindDirectoryProject(inode).value_or(kRootProject);
  const InodeId directory = HIVEFS_CO_TRY(co_await GetRecoveryDirectory(router, project, repair));
  std::string name = fmt::format("{}", inode.id);
  if (index > 0) name += fmt::format("-{}", index);
  Steps steps;
  steps.emplace_back(LinkStep{inode.id, 0, directory, name, repair.time});
  steps.emplace_back(
      EntryStep{directory, name, {}, inode.id, inode.attributes.mode & S_IFMT, repair.time});
  co_return co_await SendRepairSteps(router, std::move(steps));
}

// Every name of a file stays, because none can be told to be the outdated one.
Task<Status> RepairFile(ShardRouter& router, const Inode& inode, size_t entry_count,
                        LinkRepair& repair) {
  const size_t link_count = inode.attributes.link_count;
  for (size_t index = entry_count; index < link_count; ++index) {
    HIVEFS_CO_TRY(co_await AddRecoveredEntry(router, inode, index, repair));
  }
  if (entry_count <= link_count) co_return Status();
  const LinkStep step{.inode = inode.id,
                      .delta = static_cast<int32_t>(entry_count - link_count),
                      .time = repair.time};
  co_return co_await SendRepairSteps(router, Steps(1, step));
}

// Leaves one entry, which is in the directory's parent and is reachable from the root.
Task<Status> RepairDirectory(ShardRouter& router, const Inode& inode,
                             const std::vector<FoundEntry>& entries, LinkRepair& repair) {
  const Timestamp time = repair.time;
  Steps steps;
  if (!entries.empty()) {
    const FoundEntry& kept = *std::ranges::max_element(entries, {}, [&](const FoundEntry& entry) {
      return std::pair(entry.directory == inode.parent, entry.name == inode.name);
    });
    if (kept.directory != inode.parent || kept.name != inode.name)
      steps.emplace_back(LinkStep{inode.id, 0, kept.directory, kept.name, time});
    for (const FoundEntry& entry : entries) {
      if (&entry != &kept) steps.emplace_back(MakeRemovalStep(entry, time));
    }
    HIVEFS_CO_TRY(co_await SendRepairSteps(router, std::exchange(steps, {})));
    const std::set<InodeId> cyclic = HIVEFS_CO_TRY(co_await FindCycles(router, {inode.id}));
    // No rename can return a project's root from a directory of the wrong project.
    const InodeMap parents = HIVEFS_CO_TRY(co_await ReadInodes(router, {kept.directory}));
    const bool is_misplaced_root =
        inode.IsProjectRoot() && repair.projects.IsMisplaced(inode, parents.at(kept.directory));
    if (cyclic.empty() && !is_misplaced_root) co_return Status();
    steps.emplace_back(MakeRemovalStep(kept, time));
  }
  HIVEFS_CO_TRY(co_await SendRepairSteps(router, std::move(steps)));
  co_return co_await AddRecoveredEntry(router, inode, 0, repair);
}

}  // namespace

Task<Status> RepairLinks(ShardRouter& router, const Inode& inode,
                         const std::vector<FoundEntry>& entries, LinkRepair& repair) {
  if (inode.id == kRootInode) co_return Status();
  if (inode.attributes.link_count == 0) {
    Steps steps;
    for (const FoundEntry& entry : entries) steps.emplace_back(MakeRemovalStep(entry, repair.time));
    co_return co_await SendRepairSteps(router, std::move(steps));
  }
  if (inode.IsDirectory()) co_return co_await RepairDirectory(router, inode, entries, repair);
  co_return co_await RepairFile(router, inode, entries.size(), repair);
}

}  // namespace hivefs::audit
