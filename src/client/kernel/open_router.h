#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <array>
#include <map>
#include <memory>

#include "base/units.h"
#include "client/kernel/node_table.h"

namespace hivefs {

// __FMODE_EXEC, which the kernel adds to the flags of the opens that execve makes.
inline constexpr int kExecuteFlag = 0x20;

// Chooses the node and the mode of each open of a regular file, so that direct writers and cached
// readers share no pages (docs/kernel.md). It does no I/O.
//
// An open on the wrong node gets ESTALE. The kernel repeats the call once, and its lookups then
// return the other node.
class OpenRouter {
 public:
  enum Role : uint8_t { kDirectReader, kCachedReader, kDirectWriter, kCachedWriter, kRoleCount };

  struct Open {
    KernelNodeId current_node;  // Of the inode, also if `is_on_twin`.
    bool is_on_twin = false;
    int flags = 0;
    pid_t thread_id = 0;
    bool may_restart = false;
    Role role = kDirectReader;

    bool IsDirect() const { return role == kDirectReader || role == kDirectWriter; }
  };
  // It affects later opens while it exists, and must not outlive the router.
  using OpenPointer = std::shared_ptr<Open>;

  OpenPointer AddOpen(Open open, TimePoint now);
  // Sets the role of `open`, or returns false if the call must be restarted. Call it again once
  // `lacks_ownership` is known.
  bool RouteOpen(const OpenPointer& open, bool lacks_ownership, TimePoint now);
  // True if a lookup by `thread_id` must return the twin of `current_node`.
  bool SelectsTwin(KernelNodeId current_node, pid_t thread_id, TimePoint now) const;
  // True if AddOpen could not tell `open` from a repeated call that has made no lookup.
  bool IsAmbiguous(const Open& open) const;

 private:
  using RoleCounts = std::array<uint32_t, kRoleCount>;

  struct Restart {
    // Reserves its role on the node that the repeated call gets. It is null after `deadline`.
    OpenPointer open;
    TimePoint deadline;
    bool is_awaited = true;
  };

  void RemoveExpiredRestarts(TimePoint now);
  void ChangeCount(const Open& open, int delta);

  // The index is Open::is_on_twin.
  absl::flat_hash_map<KernelNodeId, std::array<RoleCounts, 2>> counts_;
  std::map<std::pair<KernelNodeId, pid_t>, Restart> restarts_;
};

}  // namespace hivefs
