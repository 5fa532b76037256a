#include "admin/hosts.h"

#include <set>

#include "control/node_requests.h"
#include "protocol/metadata_admin.h"
#include "rpc/fan_out.h"
#include "transfer/inode_paths.h"

namespace hivefs {
namespace {

// A mount normally has a connection to every node, so a few relays reach all connected hosts.
constexpr size_t kFirstRelayCount = 3;

// Asks the `hosts` that no node has reached yet.
Task<> QueryHostsThroughNodes(ShardRouter& router, std::vector<NodeInfo> relays,
                              std::map<JournalId, HostSummary>& hosts, TimePoint deadline) {
  QueryHostsRequest request;
  for (const auto& [journal, host] : hosts) {
    if (!host.IsConnected()) request.journals.push_back(journal);
  }
  if (request.journals.empty()) co_return;
  for (const auto& reply : co_await CallNodes(router.GetEndpoint(), relays, request, deadline)) {
    if (!reply.ok()) continue;
    for (const auto& [journal, status] : reply->statuses) hosts[journal].status = status;
    for (const JournalId journal : reply->late_journals.value_or(std::vector<JournalId>()))
      hosts[journal].has_late_status = true;
  }
}

// A host is offline only if no node reaches it: it may not have connected to a node that has just
// been added or restarted.
Task<> QueryHostStatuses(ShardRouter& router, std::map<JournalId, HostSummary>& hosts,
                         TimePoint deadline) {
  std::vector<NodeInfo> first_relays;
  std::vector<NodeInfo> other_relays;
  const auto map = router.GetShardMap();
  for (const NodeInfo& node : map->nodes) {
    (first_relays.size() < kFirstRelayCount ? first_relays : other_relays).push_back(node);
  }
  co_await QueryHostsThroughNodes(router, std::move(first_relays), hosts, deadline);
  co_await QueryHostsThroughNodes(router, std::move(other_relays), hosts, deadline);
}

// No connection announces the id of an export. It belongs to the mount of the exported journal, or
// to its successor, which registers with the same exported journal and epoch.
void MarkRunningExports(const std::vector<ListJournalsReply>& replies,
                        std::map<JournalId, HostSummary>& hosts) {
  for (const ListJournalsReply& reply : replies) {
    std::set<std::pair<JournalId, uint64_t>> connected_mounts;
    for (const JournalSummary& summary : reply.journals) {
      if (!hosts[summary.mount.journal].IsConnected()) continue;
      connected_mounts.emplace(summary.mount.journal, summary.mount.epoch);
      connected_mounts.emplace(summary.exported_journal, summary.mount.epoch);
    }
    for (const JournalSummary& summary : reply.journals) {
      HostSummary& host = hosts[summary.mount.journal];
      if (summary.exported_journal && !host.status &&
          connected_mounts.contains({summary.exported_journal, summary.mount.epoch})) {
        host.status.emplace();
      }
    }
  }
}

}  // namespace

std::string_view HostSummary::GetStateName() const {
  if (is_evicted) return "evicted";
  return IsConnected() ? "connected" : "offline";
}

bool HostSummary::MayHoldUncommittedData() const {
  if (awaits_salvage) return true;
  if (status) return status->backlog_bytes != 0 || status->backlog_record_count != 0;
  return owned_inode_count != 0 || retained_file_count != 0 || prepare_count != 0;
}

Task<Result<std::vector<HostSummary>>> ListHosts(ShardRouter& router, uint32_t max_path_count,
                                                 TimePoint deadline) {
  const auto replies = HIVEFS_CO_TRY(
      CollectValues(co_await CallShards(router, router.GetShardMap()->metadata_shards,
                                        ListJournalsRequest{max_path_count}, deadline)));
  std::map<JournalId, HostSummary> hosts;
  std::map<JournalId, std::vector<InodeId>> inodes_by_owner;
  std::vector<InodeId> inodes;
  for (const ListJournalsReply& reply : replies) {
    for (const JournalSummary& summary : reply.journals) {
      HostSummary& host = hosts[summary.mount.journal];
      if (!summary.host_name.empty()) host.name = summary.host_name;
      host.journal = summary.mount.journal;
      host.is_evicted |= summary.is_evicted;
      host.is_active_on_a_shard |= !summary.is_evicted;
      host.awaits_salvage |= summary.awaits_salvage;
      host.prepare_count += summary.prepare_count;
      host.retained_file_count += summary.retained_file_count;
      host.owned_inode_count += summary.owned_inode_count;
      for (const InodeId inode : summary.owned_inodes) {
        if (inodes_by_owner[host.journal].size() == max_path_count) break;
        inodes_by_owner[host.journal].push_back(inode);
        inodes.push_back(inode);
      }
    }
  }
  const auto paths = co_await FindInodePaths(router, std::move(inodes), deadline);
  co_await QueryHostStatuses(router, hosts, deadline);
  MarkRunningExports(replies, hosts);

  std::vector<HostSummary> summaries;
  for (auto& [journal, host] : hosts) {
    // A forgotten journal stays fenced, and holds nothing.
    if (!host.is_active_on_a_shard && !host.IsConnected() && !host.MayHoldUncommittedData())
      continue;
    for (const InodeId inode : inodes_by_owner[journal])
      host.owned_paths.push_back(paths.at(inode).Format(inode));
    std::ranges::sort(host.owned_paths);
    summaries.push_back(std::move(host));
  }
  std::ranges::sort(summaries, [](const HostSummary& left, const HostSummary& right) {
    return std::pair(strverscmp(left.name.c_str(), right.name.c_str()), left.journal) <
           std::pair(0, right.journal);
  });
  co_return summaries;
}

Task<Status> EvictJournalOnAllShards(ShardRouter& router, JournalId journal, TimePoint deadline) {
  co_return CollectValues(co_await CallShards(router, router.GetShardMap()->metadata_shards,
                                              EvictJournalRequest{journal}, deadline))
      .status();
}

Task<Status> ForgetJournalOnAllShards(ShardRouter& router, JournalId journal, TimePoint deadline) {
  HIVEFS_CO_TRY(co_await EvictJournalOnAllShards(router, journal, deadline));
  co_return CollectValues(co_await CallShards(router, router.GetShardMap()->metadata_shards,
                                              ForgetJournalRequest{journal}, deadline))
      .status();
}

std::string FormatJournalId(JournalId journal) { return fmt::format("{:016x}", journal.value); }

}  // namespace hivefs
