#pragma once

#include <map>
#include <set>
#include <string>

#include "raft/state_machine.h"
#include "simulation/environment/simulated_process.h"

namespace hivefs {

// What all replicas of the counter service have seen, and the load that their leaders generate.
struct CounterHistory {
  struct Shard {
    std::map<uint64_t, uint32_t> checksums_by_index;  // Of the whole store after each entry.
    uint64_t confirmed_value = 0;
    uint64_t unknown_outcome_count = 0;
    std::string leader_name;
  };

  // Includes what the ancestors of `shard` have confirmed.
  uint64_t GetConfirmedValue(ShardId shard);

  std::set<std::string> outdated_processes;  // They can decode no command.
  bool is_load_enabled = true;
  size_t min_attachment_copy_count = 2;
  Duration request_interval = 20ms;
  std::map<ShardId, Shard> shards;
  std::map<std::string, std::set<std::string>> attachment_holders;  // By command.
  uint64_t loaded_attachment_count = 0;
};

// A replicated counter whose leader increments and reads it. It fails the test if replicas diverge,
// a read is stale, or an increment is confirmed with too few copies of its attachment.
class CounterService final : public StateMachine {
 public:
  static constexpr std::string_view kAttachmentDirectory = "/attachments";

  CounterService(SimulatedProcess& process, Replica& replica, CounterHistory& history)
      : process_(process),
        replica_(replica),
        history_(history),
        shard_(history.shards[replica.GetShardId()]) {}

  std::any Apply(uint64_t log_index, const Buffer& command) override;
  Task<Status> PersistAttachment(uint64_t log_index, Buffer command,
                                 BufferList attachment) override;
  Task<Result<BufferList>> LoadAttachment(uint64_t log_index, Buffer command) override;
  void StartLeading() override;
  void StopLeading() override { ++leadership_serial_; }
  void ReloadState() override {}

 private:
  uint64_t ReadValue();
  Task<> RunClient();
  Task<> IncrementValue();
  Task<> CheckRead();

  SimulatedProcess& process_;
  Replica& replica_;
  CounterHistory& history_;
  CounterHistory::Shard& shard_;
  uint64_t leadership_serial_ = 0;
  TaskScope clients_;
};

}  // namespace hivefs
