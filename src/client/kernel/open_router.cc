#include "client/kernel/open_router.h"

#include <fcntl.h>

#include <optional>
#include <utility>

namespace hivefs {
namespace {

constexpr Duration kRestartLifetime = 10s;
// An outage can delay a repeated call beyond kRestartLifetime.
constexpr size_t kMaxRetainedRestartCount = 256;

using enum OpenRouter::Role;

// The other opens of one node.
struct NodeUse {
  explicit NodeUse(const std::array<uint32_t, kRoleCount>& counts)
      : has_reader(counts[kCachedReader] > 0),
        has_direct_writer(counts[kDirectWriter] > 0),
        has_cached_writer(counts[kCachedWriter] > 0) {}

  bool IsCached() const { return has_reader || has_cached_writer; }

  bool has_reader;
  bool has_direct_writer;
  bool has_cached_writer;
};

struct Routing {
  const OpenRouter::Open& open;
  bool lacks_ownership;
  NodeUse own_node;
  NodeUse other_node;
  bool is_read_only = (open.flags & O_ACCMODE) == O_RDONLY;
  bool is_write_only = (open.flags & O_ACCMODE) == O_WRONLY;
  bool appends = (open.flags & O_APPEND) != 0;

  // Returns nullopt if the open belongs on its own node.
  std::optional<OpenRouter::Role> ChooseRoleOnOtherNode() const {
    if (is_read_only) {
      const bool avoids_writer = own_node.has_direct_writer && !other_node.has_direct_writer;
      if (own_node.IsCached() || !(other_node.IsCached() || avoids_writer)) return std::nullopt;
      return kCachedReader;
    }
    // Appenders share an inode lock, and writable mappings share their pages with all readers.
    if (is_write_only || appends || lacks_ownership) {
      if (own_node.has_direct_writer) return std::nullopt;
      if (other_node.has_direct_writer) return kDirectWriter;
    }
    if (own_node.has_cached_writer) return std::nullopt;
    if (other_node.has_cached_writer) return kCachedWriter;
    if (other_node.has_reader) {
      if (own_node.has_reader || is_write_only || lacks_ownership) return std::nullopt;
      return kCachedWriter;
    }
    const bool may_have_outdated_size = lacks_ownership || (is_write_only && appends);
    if (own_node.has_reader && may_have_outdated_size) return kDirectWriter;
    return std::nullopt;
  }

  bool IsDirectOnOwnNode() const {
    if ((open.flags & kExecuteFlag) != 0) return false;
    if (lacks_ownership || (other_node.IsCached() && !own_node.IsCached())) return true;
    if (is_read_only) {
      return own_node.has_direct_writer && (!own_node.IsCached() || open.thread_id == 0);
    }
    // A cached append would copy its bytes to a size that the other node has outdated.
    if (appends && other_node.has_direct_writer) return true;
    if (own_node.IsCached()) return false;
    if (!is_write_only) return appends && own_node.has_direct_writer;
    return appends || open.thread_id != 0 || own_node.has_direct_writer;
  }

  OpenRouter::Role ChooseRoleOnOwnNode() const {
    if (is_read_only) return IsDirectOnOwnNode() ? kDirectReader : kCachedReader;
    return IsDirectOnOwnNode() ? kDirectWriter : kCachedWriter;
  }
};

}  // namespace

OpenRouter::OpenPointer OpenRouter::AddOpen(Open open, TimePoint now) {
  RemoveExpiredRestarts(now);
  // A direct handle is exact too, and leaves the lookups of thread 0 to the writers.
  const bool is_read_only = (open.flags & O_ACCMODE) == O_RDONLY;
  if ((is_read_only && open.thread_id == 0) || (open.flags & kExecuteFlag) != 0) {
    open.may_restart = false;
  }
  const auto found = restarts_.find({open.current_node, open.thread_id});
  if (found != restarts_.end()) {
    Restart& restart = found->second;
    if (std::exchange(restart.is_awaited, false) || restart.open->is_on_twin == open.is_on_twin) {
      open.may_restart = false;
    }
    // All threads outside the mount's PID namespace have the id 0, so this may be another call.
    if (open.thread_id != 0) restarts_.erase(found);
  }
  ChangeCount(open, 1);
  return {new Open(open), [this](Open* ended) { ChangeCount(*std::unique_ptr<Open>(ended), -1); }};
}

bool OpenRouter::RouteOpen(const OpenPointer& open, bool lacks_ownership, TimePoint now) {
  auto& counts = counts_.at(open->current_node);
  const size_t index = open->is_on_twin ? 1 : 0;
  --counts[index][open->role];
  const Routing routing{*open, lacks_ownership, NodeUse(counts[index]), NodeUse(counts[1 - index])};
  const auto other_role = open->may_restart ? routing.ChooseRoleOnOtherNode() : std::nullopt;
  open->role = other_role.value_or(routing.ChooseRoleOnOwnNode());
  if (other_role) open->is_on_twin = !open->is_on_twin;
  ChangeCount(*open, 1);
  if (other_role) restarts_[{open->current_node, open->thread_id}] = {open, now + kRestartLifetime};
  return !other_role;
}

bool OpenRouter::SelectsTwin(KernelNodeId current_node, pid_t thread_id, TimePoint now) const {
  const auto found = restarts_.find({current_node, thread_id});
  return found != restarts_.end() && now <= found->second.deadline &&
         found->second.open->is_on_twin;
}

bool OpenRouter::IsAmbiguous(const Open& open) const {
  if (open.thread_id != 0 || (open.flags & O_ACCMODE) == O_RDONLY) return false;
  const auto found = restarts_.find({open.current_node, 0});
  return found != restarts_.end() && found->second.is_awaited && found->second.open &&
         found->second.open->is_on_twin != open.is_on_twin;
}

void OpenRouter::RemoveExpiredRestarts(TimePoint now) {
  for (auto& [key, restart] : restarts_) {
    if (restart.deadline < now) restart.open = nullptr;
  }
  const bool is_full = restarts_.size() > kMaxRetainedRestartCount;
  std::erase_if(restarts_, [is_full](const auto& item) {
    return !item.second.open && (is_full || !item.second.is_awaited);
  });
}

void OpenRouter::ChangeCount(const Open& open, int delta) {
  auto& counts = counts_[open.current_node];
  counts[open.is_on_twin ? 1 : 0][open.role] += delta;
  if (counts == std::array<RoleCounts, 2>{}) counts_.erase(open.current_node);
}

}  // namespace hivefs
