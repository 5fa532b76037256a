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

// Gives link number `index` of `inode` an entry in the root.
void AddRecoveredEntry(const Inode& inode, size_t index, Timestamp time, Steps& steps) {
  std::string name = fmt::format("recovered-{}", inode.id);
  if (index > 0) name += fmt::format("-{}", index);
  steps.emplace_back(LinkStep{inode.id, 0, kRootInode, name, time});
  steps.emplace_back(
      EntryStep{kRootInode, name, {}, inode.id, inode.attributes.mode & S_IFMT, time});
}

// Every name of a file stays, because none can be told to be the outdated one.
Steps PlanFileRepair(const Inode& inode, size_t entry_count, Timestamp time) {
  Steps steps;
  const size_t link_count = inode.attributes.link_count;
  for (size_t index = entry_count; index < link_count; ++index) {
    AddRecoveredEntry(inode, index, time, steps);
  }
  if (entry_count > link_count) {
    steps.emplace_back(LinkStep{
        .inode = inode.id, .delta = static_cast<int32_t>(entry_count - link_count), .time = time});
  }
  return steps;
}

// Leaves one entry, which is in the directory's parent and is reachable from the root.
Task<Status> RepairDirectory(ShardRouter& router, const Inode& inode,
                             const std::vector<FoundEntry>& entries, Timestamp time) {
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
    if (cyclic.empty()) co_return Status();
    steps.emplace_back(MakeRemovalStep(kept, time));
  }
  AddRecoveredEntry(inode, 0, time, steps);
  co_return co_await SendRepairSteps(router, std::move(steps));
}

}  // namespace

Task<Status> RepairLinks(ShardRouter& router, const Inode& inode,
                         const std::vector<FoundEntry>& entries, Timestamp time) {
  if (inode.id == kRootInode) co_return Status();
  Steps steps;
  if (inode.attributes.link_count == 0) {
    for (const FoundEntry& entry : entries) steps.emplace_back(MakeRemovalStep(entry, time));
  } else if (inode.IsDirectory()) {
    co_return co_await RepairDirectory(router, inode, entries, time);
  } else {
    steps = PlanFileRepair(inode, entries.size(), time);
  }
  co_return co_await SendRepairSteps(router, std::move(steps));
}

}  // namespace hivefs::audit
