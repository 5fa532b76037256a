#pragma once

#include "async/wait.h"
#include "io/environment.h"
#include "io/temporary_space.h"
#include "metadata/leader/cut_gate.h"
#include "metadata/state/commands.h"
#include "node_status/node_status_cache.h"
#include "raft/state_machine.h"
#include "rpc/shard_router.h"

namespace hivefs::metadata {

// With this many entries unapplied, the proposals of each interval share their messages and syncs.
inline constexpr uint64_t kBusyEntryCount = 16;
inline constexpr Duration kBusyBatchInterval = 500us;

// What the parts of a leader share.
struct ShardContext {
  Environment& environment;
  ShardRouter& router;
  NodeStatusCache& node_statuses;
  Replica& replica;
  Tables& tables;
  IntentTable& intents;
  std::string spill_directory;
  std::shared_ptr<TemporarySpace> temporary_space;
  mutable bool has_advanced_counters = false;  // In the current term.
  mutable CutGate cut_gate;

  ShardId GetShardOf(InodeId inode) const {
    return router.GetShardMap()->GetMetadataShard(inode).id;
  }
  bool IsLocal(InodeId inode) const { return GetShardOf(inode) == replica.GetShardId(); }

  // Commits `command`, and returns the result of its ApplyCommand.
  template <typename CommandType, typename Applied = decltype(ApplyCommand(
                                      std::declval<ShardState&>(), std::declval<CommandType>()))>
  Task<Applied> Propose(CommandType command) const {
    if (replica.GetLastIndex() >= replica.GetAppliedIndex() + kBusyEntryCount) {
      const TimePoint now = GetTime();
      co_await SleepUntil(now + kBusyBatchInterval - (now.time_since_epoch() % kBusyBatchInterval));
    }
    // Nothing may suspend between this wait and the append.
    while (cut_gate.IsDelayed(command)) co_await cut_gate.WaitForChange();
    if (!has_advanced_counters && !std::is_same_v<CommandType, StartTermCommand> &&
        !std::is_same_v<CommandType, SetLevelsCommand>) {
      // Awaiting an appended entry would let later commands overtake this one.
      const uint64_t last_index = replica.GetLastIndex();
      const Future<Result<std::any>> advanced = replica.Propose(
          EncodeToBuffer(Command(AdvanceCountersCommand{environment.GetWallTime()})), {});
      if (replica.GetLastIndex() == last_index) co_return (co_await advanced).status();
      has_advanced_counters = true;
    }
    Result<std::any> applied =
        co_await replica.Propose(EncodeToBuffer(Command(std::move(command))), {});
    if (!applied.ok()) co_return applied.status();
    co_return std::any_cast<Applied>(*std::move(applied));
  }
};

}  // namespace hivefs::metadata
