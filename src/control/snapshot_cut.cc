#include "control/snapshot_cut.h"

#include <spdlog/spdlog.h>

#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// Calls each of `journals` once. Returns the successful replies that arrive within `timeout`.
template <typename Request, typename Reply = typename Request::Reply>
Task<std::map<JournalId, Reply>> CallHosts(RpcEndpoint& endpoint, std::set<JournalId> journals,
                                           Request request, Duration timeout) {
  std::map<JournalId, Reply> replies;
  const auto call_host = [&](JournalId journal) -> Task<> {
    const Result<Reply> reply = co_await endpoint.Call(journal, {}, request);
    if (reply.ok()) replies.emplace(journal, *reply);
  };
  std::vector<Task<>> calls;
  std::ranges::transform(journals, std::back_inserter(calls), std::ref(call_host));
  co_await AwaitFor(timeout, AwaitAll(std::move(calls)));
  co_return replies;
}

template <typename Request>
Task<Result<std::vector<typename Request::Reply>>> RunRound(ShardRouter& router, Request request) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  co_return CollectValues(
      co_await CallShards(router, map->metadata_shards, request, GetTime() + kCutRoundTimeout));
}

// Returns once every shard has applied its Cut.
Task<Result<std::vector<std::vector<CutOwner>>>> CutShards(ShardRouter& router,
                                                           CutRequest request) {
  HIVEFS_CO_TRY(co_await RunRound(router, BeginCutRequest{request.number, request.max_delay_ms}));
  co_return co_await RunRound(router, std::move(request));
}

}  // namespace

Task<Result<std::vector<LackingHost>>> RunSnapshotCut(ShardRouter& router, CutRequest cut) {
  RpcEndpoint& endpoint = router.GetEndpoint();
  const std::set<JournalId> journals = endpoint.ListConnectedJournals();
  const TimePoint start_time = GetTime();
  const std::map<JournalId, MountId> drained_mounts = co_await CallHosts(
      endpoint, journals, BeginWriteThroughRequest{cut.number}, kHostConfirmationTimeout);
  const TimePoint drain_time = GetTime();
  const auto owners = co_await CutShards(router, cut);

  // No later change is in the snapshot, so hosts need not wait for the last round. After a
  // failure, a silent host must not postpone the deletion, which ends the shards' delays.
  const EndWriteThroughRequest end_request{cut.number};
  std::set<JournalId> drained_journals;
  for (const JournalId journal : journals) {
    if (owners.ok() && drained_mounts.contains(journal)) {
      drained_journals.insert(journal);
    } else {
      endpoint.Send(journal, {}, end_request);
    }
  }
  HIVEFS_CO_TRY(owners.status());
  const Promise<std::map<JournalId, bool>> confirmations;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    confirmations.SetValue(
        co_await CallHosts(endpoint, drained_journals, end_request, kCutRoundTimeout));
  });
  HIVEFS_CO_TRY(co_await RunRound(router, EndCutRequest{cut.number}));
  spdlog::info("cut {}: {} of {} hosts drained in {} ms, and the shards took {} ms", cut.number,
               drained_mounts.size(), journals.size(), (drain_time - start_time) / 1ms,
               (GetTime() - drain_time) / 1ms);
  std::map<JournalId, bool> is_confirmed = co_await confirmations.GetFuture();

  std::map<JournalId, std::string> lacking_names;
  for (const std::vector<CutOwner>& shard_owners : *owners) {
    for (const auto& [mount, host_name, is_evicted] : shard_owners) {
      if (is_evicted || !is_confirmed[mount.journal] || drained_mounts.at(mount.journal) != mount)
        lacking_names.emplace(mount.journal, host_name);
    }
  }
  std::vector<LackingHost> lacking_hosts;
  lacking_hosts.reserve(lacking_names.size());
  for (auto& [journal, name] : lacking_names) lacking_hosts.push_back({std::move(name), journal});
  std::ranges::sort(lacking_hosts, {}, &LackingHost::name);
  co_return lacking_hosts;
}

}  // namespace hivefs
