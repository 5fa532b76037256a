#include "client/push/registration.h"

#include "async/wait.h"

namespace hivefs {

Task<Result<ShardRegistrations>> RegisterWithShards(ShardRouter& router, RegisterRequest request,
                                                    TimePoint deadline) {
  const auto map = router.GetShardMap();
  std::vector<Task<Result<RegisterReply>>> calls;
  calls.reserve(map->metadata_shards.size());
  for (const ShardInfo& shard : map->metadata_shards) {
    calls.push_back(router.Call(shard.id, request, deadline));
  }
  std::vector<Result<RegisterReply>> replies = co_await AwaitAll(std::move(calls));
  ShardRegistrations registrations;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].status().code() == ErrorCode::kTimeout) continue;
    registrations[map->metadata_shards[index].id] = HIVEFS_CO_TRY(std::move(replies[index]));
  }
  co_return registrations;
}

void SupersedeRegistration(const RegisterReply& reply, RegisterRequest& request) {
  constexpr uint64_t kEpochIncrement = 1'000'000;
  request.mount.epoch = std::max(request.mount.epoch, reply.epoch + kEpochIncrement);
  request.journal_end = std::max(request.journal_end, reply.watermark);
  request.known_nonces.clear();
}

bool HasOutcome(const ShardRegistrations& registrations, RegisterOutcome outcome) {
  return std::ranges::any_of(registrations,
                             [&](const auto& entry) { return entry.second.outcome == outcome; });
}

}  // namespace hivefs
