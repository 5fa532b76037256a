#include "admin/host_warnings.h"

#include "admin/formatting.h"

namespace hivefs {
namespace {

constexpr uint64_t kVisibilityLimitMs = 10'000;

struct HostSelection {
  const HostSummary* first = nullptr;
  std::string names;
};

std::optional<HostSelection> SelectHosts(const std::vector<HostSummary>& hosts,
                                         bool (*is_selected)(const HostSummary&)) {
  const auto first = std::ranges::find_if(hosts, is_selected);
  if (first == hosts.end()) return std::nullopt;
  std::vector<std::string> names;
  for (const HostSummary& host : hosts) {
    if (is_selected(host)) names.push_back(host.name);
  }
  return HostSelection{&*first, SummarizeNames(names)};
}

bool HasWriteError(const HostSummary& host) {
  return host.status && !host.status->write_error.empty();
}

bool HasJournalReadError(const HostSummary& host) {
  return host.status && host.status->journal_read_error.has_value();
}

bool HasOldBacklog(const HostSummary& host) {
  return host.status && host.status->backlog_age_ms > kVisibilityLimitMs;
}

bool HasUnreportedLoss(const HostSummary& host) {
  return host.status && host.status->has_unreported_loss;
}

// Includes a host with `has_late_status`, whose backlog and errors no other warning can report.
bool IsOfflineWriter(const HostSummary& host) {
  return !host.is_evicted && !host.status && host.MayHoldUncommittedData();
}

bool IsEvictedWriter(const HostSummary& host) {
  return host.is_evicted && host.MayHoldUncommittedData();
}

bool IsPartlyEvicted(const HostSummary& host) {
  return host.is_evicted && host.is_active_on_a_shard;
}

}  // namespace

void CheckHosts(const std::vector<HostSummary>& hosts, std::vector<PoolWarning>& warnings) {
  if (const auto failed = SelectHosts(hosts, HasWriteError)) {
    warnings.push_back(
        {"host_failed", PoolHealth::kDegraded,
         fmt::format("writes fail on {}; {} reports: {}", failed->names, failed->first->name,
                     EscapeName(failed->first->status->write_error)),
         "Check the logs and journal disks of these hosts, and mount them again with the same "
         "journals."});
  }
  if (const auto unreadable = SelectHosts(hosts, HasJournalReadError)) {
    warnings.push_back(
        {"host_journal_unreadable", PoolHealth::kOk,
         fmt::format("uncommitted data is unreadable in the journals of {}; {} reports: {}",
                     unreadable->names, unreadable->first->name,
                     EscapeName(*unreadable->first->status->journal_read_error)),
         "Check the journal disks of these hosts. Other hosts wait for the affected files until "
         "the reads succeed. If the data is lost, run `hivefs drain MOUNTPOINT "
         "--export-unreadable` there."});
  }
  if (const auto lagging = SelectHosts(hosts, HasOldBacklog)) {
    warnings.push_back({"host_backlog", PoolHealth::kDegraded,
                        "writes older than 10 s are uncommitted on " + lagging->names,
                        "Check the logs and the network of these hosts."});
  }
  if (const auto exporting = SelectHosts(hosts, HasUnreportedLoss)) {
    warnings.push_back({"host_exported", PoolHealth::kOk,
                        "some earlier changes could not be committed on " + exporting->names,
                        "The synced ones are in /lost+found, and the host's log names damaged "
                        "ones. Once the jobs that wrote them have ended, run `hivefs drain "
                        "MOUNTPOINT --acknowledge-loss` there; until then each drain fails."});
  }
  if (const auto offline = SelectHosts(hosts, IsOfflineWriter)) {
    warnings.push_back(
        {"host_offline", PoolHealth::kOk,
         "very slow or offline hosts may hold uncommitted writes, and keep their files locked: " +
             offline->names,
         fmt::format("Mount them again with the same journals. `hivefs host list` shows the files; "
                     "`hivefs host evict {}` unlocks those of that host.",
                     offline->first->name)});
  }
  if (const auto partial = SelectHosts(hosts, IsPartlyEvicted)) {
    warnings.push_back(
        {"host_partly_evicted", PoolHealth::kOk,
         "an eviction has reached only some shards, so files and locks may still be held by " +
             partial->names,
         fmt::format("Run `hivefs host evict {}` again.", partial->first->name)});
  }
  if (const auto evicted = SelectHosts(hosts, IsEvictedWriter)) {
    warnings.push_back(
        {"host_evicted", PoolHealth::kOk,
         "evicted hosts may hold uncommitted writes, and space is held for them: " + evicted->names,
         fmt::format("Mount them again to export their writes to lost+found, or discard the writes "
                     "of one with `hivefs host forget {} --journal {} --accept-data-loss`.",
                     evicted->first->name, FormatJournalId(evicted->first->journal))});
  }
}

}  // namespace hivefs
