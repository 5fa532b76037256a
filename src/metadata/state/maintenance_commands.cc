#include "metadata/state/commands.h"
#include "metadata/state/file_map.h"
#include "protocol/inode_update.h"
#include "protocol/shard_map.h"

namespace hivefs::metadata {
namespace {

constexpr size_t kMaxRemovedDeltaKeyCount = 4096;
constexpr uint32_t kRootMode = S_IFDIR | 0755;

// Returns nullopt unless `id` is an orphan that no transaction can link again.
std::optional<Inode> FindFinalOrphan(ShardState& state, InodeId id) {
  if (state.tables.has_rules(RuleVersion::k2) && state.intents.HasIntentOnInode(id)) {
    return std::nullopt;
  }
  std::optional<Inode> inode = state.tables.FindInode(id);
  if (inode && inode->attributes.link_count > 0) return std::nullopt;
  return inode;
}

}  // namespace

bool HasGarbage(Tables& tables) {
  return !tables.ListInodes(MakeKey(kGarbageTag), {}, 1).empty() ||
         tables.outbox().obsolete_begin < tables.outbox().sealed_begin;
}

Result<uint64_t> ApplyCommand(ShardState& state, const StartTermCommand& command) {
  state.tables.set_rule_version(command.rule_version);
  state.tables.SkipLostSerials(command.data_loss_count);
  if (command.root_time && !state.tables.FindInode(kRootInode)) {
    state.tables.PutInode(MakeInode(
        {.parent = kRootInode, .mode = kRootMode, .time = *command.root_time, .acquire = false},
        kRootInode, {}));
  }
  return state.tables.log_index();
}

Result<EmptyReply> ApplyCommand(ShardState& state, const SetLevelsCommand& command) {
  state.tables.set_levels(state.tables.levels().Merge(command.levels));
  return EmptyReply{};
}

Result<EmptyReply> ApplyCommand(ShardState& state, const AdvanceCountersCommand& command) {
  state.tables.AdvanceCounters(command.time);
  return EmptyReply{};
}

Result<EmptyReply> ApplyCommand(ShardState& state, const ReapCommand& command) {
  for (const InodeId id : command.discarded_orphans) {
    std::optional<Inode> inode = FindFinalOrphan(state, id);
    if (!inode) continue;
    TruncateExtents(state.tables, *inode, 0);
    inode->is_discarded = true;
    state.tables.PutInode(*std::move(inode));
  }
  for (const auto& [id, holders] : command.orphans) {
    std::optional<Inode> inode = FindFinalOrphan(state, id);
    if (!inode) continue;
    if (holders.empty() && !inode->owner.journal) {
      // The pages find their project through the inode.
      TruncateExtents(state.tables, *inode, 0);
      state.tables.DeleteInode(*inode);
    } else {
      state.tables.Put(MakeKey(kOrphanTag, id), holders);
    }
  }
  return EmptyReply{};
}

Result<EmptyReply> ApplyCommand(ShardState& state, const RemoveGarbageCommand& /*command*/) {
  for (const InodeId id : state.tables.ListInodes(MakeKey(kGarbageTag), {}, 1)) {
    RemoveDetachedPages(state.tables);
    state.tables.ForgetRemovedInode(id);
  }
  OutboxBounds& outbox = state.tables.outbox();
  const uint64_t end =
      std::min(outbox.sealed_begin, outbox.obsolete_begin + kMaxRemovedDeltaKeyCount);
  while (outbox.obsolete_begin < end)
    state.tables.Delete(MakeKey(kDeltaTag, outbox.obsolete_begin++));
  return EmptyReply{};
}

Result<EmptyReply> ApplyCommand(ShardState& state, const SealRequest& command) {
  MetadataStatistics& statistics = state.tables.statistics();
  if (command.epoch <= statistics.sealed_epoch) return EmptyReply{};
  if (command.epoch != statistics.sealed_epoch + 1 && !command.may_skip_epochs) {
    return MakeError(ErrorCode::kFailedPrecondition, "epoch {} does not follow sealed epoch {}",
                     command.epoch, statistics.sealed_epoch);
  }
  statistics.sealed_epoch = command.epoch;
  statistics.unsealed_delta_count = 0;
  OutboxBounds& outbox = state.tables.outbox();
  outbox.sealed_begin = std::exchange(outbox.unsealed_begin, outbox.end);
  return EmptyReply{};
}

Result<uint64_t> ApplyCommand(ShardState& state, const RechunkCommand& command) {
  std::optional<Inode> inode = state.tables.FindInode(command.inode);
  if (!inode || inode->owner.journal || inode->content_version != command.content_version) {
    return MakeError(ErrorCode::kConflict, "inode {} is owned or not at content version {}",
                     command.inode, command.content_version);
  }
  if (command.range) {
    HIVEFS_TRY(
        ValidateOperation(WriteOperation{command.inode, {*command.range}, inode->attributes.size}));
    ReplaceExtents(state.tables, *inode, *command.range);
    if (command.keeps_bytes_version.value_or(false))
      inode->bytes_version = inode->GetBytesVersion();
    inode->content_version = state.tables.GetVersion();
  } else if (!inode->rechunk_ranges.empty()) {
    inode->rechunk_ranges.erase(inode->rechunk_ranges.begin());
  }
  state.tables.PutInode(*inode);
  return inode->content_version;
}

Result<EmptyReply> ApplyCommand(ShardState& state, const MarkSharingCommand& command) {
  const std::string key = MakeKey(kSharingTag, command.inode);
  if (command.offset) {
    state.tables.Put(key, *command.offset);
  } else {
    state.tables.Delete(key);
  }
  return EmptyReply{};
}

}  // namespace hivefs::metadata
