#include "simulation/runner/rare_branch_counter.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "simulation/environment/simulated_loop.h"

namespace hivefs {
namespace {

// The name of each counter, and a part of its log message.
constexpr std::pair<const char*, std::string_view> kBranches[] = {
    {"branch.torn_journal_tail", "dropped a torn tail"},
    {"branch.journal_salvaged", "this mount continues as journal"},
    {"branch.journal_damage_reported", "journal damage affects"},
    {"branch.records_refused", "which are exported instead"},
    {"branch.salvage_repeated", "the next attempt starts in"},
    {"branch.files_exported", "files with uncommitted changes"},
    {"branch.snapshot_installed", "installed a snapshot"},
    {"branch.snapshot_interrupted", "cannot send a snapshot"},
    {"branch.leader_elected", " leads shard "},
    {"branch.raft_log_damaged", "has lost synced frames"},
    {"branch.damaged_chunk_queued_for_repair", "is queued for repair"},
    {"branch.store_quarantined", "moved the damaged store"},
    {"branch.chunks_adopted", " chunks from container "},
    {"branch.snapshot_refused", " rows differ from "},
    {"branch.replica_removed", "removed the replica of shard"},
    {"branch.splits_adopted", " knows other shard splits "},
    {"branch.gc_epoch_delayed", " is delayed"},
    {"branch.connection_relayed", "relaying through"},
};

constexpr std::string_view kDiscardedStores = "stores to a mapping of inode";

// A host that has logged none of these has no loss to report.
constexpr std::string_view kLossCauses[] = {
    "this mount continues as journal", "which are exported instead", "has lost uncommitted changes",
    "an offline journal of this host", kDiscardedStores};

class CountingSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  CountingSink(EventCounts& event_counts, spdlog::logger& output_logger)
      : event_counts_(event_counts), output_logger_(output_logger) {
    for (const auto& [name, pattern] : kBranches) event_counts_.try_emplace(name);
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::string_view text(message.payload.data(), message.payload.size());
    for (const auto& [name, pattern] : kBranches) {
      if (text.find(pattern) != std::string_view::npos) ++event_counts_[name];
    }
    if (std::ranges::any_of(kLossCauses,
                            [&](auto cause) { return text.find(cause) != text.npos; })) {
      const std::string caller = SimulatedLoop::DescribeCaller();
      const std::string host = caller.substr(caller.rfind(' ') + 1);
      ++event_counts_["loss_cause." + host];
      if (text.starts_with(kDiscardedStores)) ++event_counts_["discarded_stores." + host];
    }
    output_logger_.log(message.level, message.payload);
  }
  void flush_() override {}

  EventCounts& event_counts_;
  spdlog::logger& output_logger_;
};

}  // namespace

RareBranchCounter::RareBranchCounter(EventCounts& event_counts)
    : output_logger_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>(
      "", std::make_shared<CountingSink>(event_counts, *output_logger_));
  logger->set_level(std::min(output_logger_->level(), spdlog::level::info));
  spdlog::set_default_logger(std::move(logger));
}

RareBranchCounter::~RareBranchCounter() { spdlog::set_default_logger(output_logger_); }

}  // namespace hivefs
