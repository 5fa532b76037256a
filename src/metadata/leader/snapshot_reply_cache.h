#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/buffer.h"
#include "base/units.h"

namespace hivefs::metadata {

// Encoded replies to reads of snapshots, for the many hosts that start one program. The reply to a
// request never changes, so the caller checks only that the shard still retains the snapshot.
class SnapshotReplyCache {
 public:
  // Returns an empty Buffer if the reply is absent. `key` identifies the method and the request.
  Buffer FindReply(const std::string& key) const {
    const auto found = replies_.find(key);
    return found != replies_.end() ? found->second : Buffer();
  }

  // The first reply for `key` is only noted, because most are not requested again.
  void AddReply(std::string key, const BufferList& reply) {
    if (added_bytes_ > kCapacityBytes) {
      replies_.clear();
      added_bytes_ = 0;
    }
    const auto [entry, is_first] = replies_.try_emplace(std::move(key));
    if (!entry->second.empty()) return;
    if (!is_first) entry->second = Buffer::CopyFrom(JoinBuffers(reply).view());
    added_bytes_ += kEntryBytes + entry->first.size() + entry->second.size();
  }

 private:
  static constexpr uint64_t kCapacityBytes = 8 * kMiB;
  static constexpr uint64_t kEntryBytes = 64;

  absl::flat_hash_map<std::string, Buffer> replies_;
  uint64_t added_bytes_ = 0;  // Since `replies_` was cleared.
};

}  // namespace hivefs::metadata
