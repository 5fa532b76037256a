#include "metadata/state/commands.h"
#include "metadata/state/step_effects.h"

namespace hivefs::metadata {

void QueueRepairs(Tables& tables, const Steps& steps) {
  Steps repairs;
  for (const Step& step : steps) {
    if (tables.ShareInode(GetSubject(step))->id) continue;
    if (const auto* link = std::get_if<LinkStep>(&step); link != nullptr && link->parent) {
      // The new entry leads to no inode.
      repairs.emplace_back(EntryStep{link->parent, link->name, link->inode, {}, 0, link->time});
    }
    if (const auto* entry = std::get_if<EntryStep>(&step); entry != nullptr && entry->inode) {
      // The new link has no directory.
      const std::string name = fmt::format("recovered-{}", entry->inode);
      repairs.emplace_back(LinkStep{entry->inode, 0, kRootInode, name, entry->time});
      repairs.emplace_back(EntryStep{kRootInode, name, {}, entry->inode, entry->type, entry->time});
    }
  }
  if (!repairs.empty()) tables.Put(MakeKey(kRepairTag, tables.log_index()), repairs);
}

Result<EmptyReply> ApplyCommand(ShardState& state, const RepairRequest& command) {
  // If a user has since moved or removed the recovered entry, the precondition holds again.
  const RepairId& id = command.id;
  const std::string key = MakeKey(kRepairedTag, id.shard, id.log_index, id.step_index);
  if (state.tables.Find<std::monostate>(key)) return EmptyReply{};
  const Steps steps{command.step};
  HIVEFS_TRY(state.intents.CheckConflicts(steps));
  const Status status = CheckSteps(state.tables, {}, steps);
  if (status.code() == ErrorCode::kBusy) return status;
  if (status.ok()) ApplySteps(state.tables, {}, steps);
  state.tables.Put(key, std::monostate{});
  return EmptyReply{};
}

Result<EmptyReply> ApplyCommand(ShardState& state, const EndRepairCommand& command) {
  state.tables.Delete(MakeKey(kRepairTag, command.log_index));
  return EmptyReply{};
}

}  // namespace hivefs::metadata
