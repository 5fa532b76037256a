#include "node/revocation_record.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "node/node_files.h"
#include "node/whole_file.h"
#include "protocol/control.h"

namespace hivefs {
namespace {

constexpr Duration kRevocationRetryInterval = 1s;

bool HasRevocation(const std::map<std::string, Timestamp>& times, const std::string& key,
                   Timestamp time) {
  const auto entry = times.find(key);
  return entry != times.end() && entry->second >= time;
}

}  // namespace

Task<> RevocationRecord::LoadRevocations() {
  if (options_.state_directory.empty()) co_return;
  const std::string path = options_.state_directory + GetFileName();
  const auto content = co_await ReadWholeFile(disk_, path);
  if (content.ok() && !*content) co_return;
  auto times = content.ok() ? DecodeRevocationFile((*content)->view()) : content.status();
  if (times.ok()) {
    times_ = *std::move(times);
  } else {
    spdlog::warn("ignoring {}: {}", path, times.status().message());
  }
}

Task<> RevocationRecord::SaveRevocations(std::shared_ptr<const ShardMap> map) {
  if (options_.state_directory.empty()) co_return;
  for (const auto& [key, time] : map->revocation_times) {
    if (HasRevocation(times_, key, time)) continue;
    times_[key] = time;
    has_unsaved_times_ = true;
  }
  if (!has_unsaved_times_) co_return;
  const Status status = co_await ReplaceWholeFile(disk_, options_.state_directory, GetFileName(),
                                                  EncodeRevocationFile(times_));
  has_unsaved_times_ = !status.ok();
  if (!status.ok()) spdlog::warn("a restore may undo revocations: {}", status.message());
}

Task<> RevocationRecord::RepeatMissingRevocations(ShardRouter& router) const {
  const std::map<std::string, Timestamp> times = times_;
  for (const auto& [key, time] : times) {
    while (!HasRevocation(router.GetShardMap()->revocation_times, key, time)) {
      const RevokeCredentialsRequest request{key, time};
      Result<ShardMap> map = co_await router.Call(kControlShard, request);
      if (map.ok()) {
        router.UpdateShardMap(*std::move(map));
        break;
      }
      co_await SleepFor(kRevocationRetryInterval);
    }
  }
}

std::string RevocationRecord::GetFileName() const {
  return fmt::format("/{:016x}-{}.revocations", options_.seed_map.pool.value, options_.id);
}

}  // namespace hivefs
