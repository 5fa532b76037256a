#pragma once

#include <cstdint>
#include <string_view>

#include "io/network.h"
#include "protocol/feature_level.h"

namespace hivefs {

// A set of roles. Nodes may call every method.
using RoleSet = uint8_t;
constexpr RoleSet ToRoleSet(Role role) { return RoleSet{1} << static_cast<int>(role); }
inline constexpr RoleSet kNodeRoles = ToRoleSet(Role::kNode);
inline constexpr RoleSet kAdminRoles = kNodeRoles | ToRoleSet(Role::kAdmin);
inline constexpr RoleSet kWriterRoles = kNodeRoles | ToRoleSet(Role::kHost);
inline constexpr RoleSet kAllRoles = kAdminRoles | kWriterRoles | ToRoleSet(Role::kReadOnlyHost);

// Each channel is a separate connection, so that chunk bytes do not delay control messages.
enum class Channel : uint8_t { kControl, kBulk };

// Describes a remote procedure. A request is an aggregate (base/codec.h) that also declares
//   static constexpr Method kMethod{"service.Name", roles};
//   using Reply = ...;
struct Method {
  std::string_view name;
  RoleSet allowed_roles = kNodeRoles;
  Channel channel = Channel::kControl;
  // A smaller bulk call uses the control connection rather than wait for a handshake.
  size_t control_fallback_bytes = 0;
  // A smaller one always does, and opens no bulk connection.
  size_t min_bulk_bytes = 0;
  // ShardRouter repeats a call that waits on a slow node, which has probably stopped leading.
  bool retries_on_slow_node = false;
  // A call to a program of a lower level fails with kUnsupportedVersion.
  FeatureLevel min_level = kLevel0;
  // Calls that one loop starts together are sent and answered together: rpc/request_group.h.
  bool is_grouped = false;
  // Followers answer too, so ShardRouter first asks a random replica.
  bool is_any_replica = false;

  // The wire identifier: the 32-bit FNV-1a hash of the name.
  constexpr uint32_t GetId() const {
    uint32_t hash = 2166136261U;
    for (const char byte : name) hash = (hash ^ static_cast<uint8_t>(byte)) * 16777619U;
    return hash;
  }
};

struct EmptyReply {};

}  // namespace hivefs
