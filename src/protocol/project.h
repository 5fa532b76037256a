#pragma once

// Requests about projects and their quotas (docs/development/project-internals.md). All are
// idempotent. Those that change anything need CheckProjectLevels to pass.

#include <optional>
#include <string>
#include <vector>

#include "protocol/inode.h"
#include "protocol/shard_map.h"
#include "protocol/snapshot_id.h"

namespace hivefs {

inline constexpr size_t kMaxProjectCount = 16384;

// These three and a host's commit delay add up to the time for which a project can exceed a limit.
inline constexpr Duration kUsagePollInterval = 400ms;
inline constexpr Duration kQuotaCheckInterval = 100ms;
inline constexpr Duration kQuotaCacheLifetime = 750ms;

// Hard links count once, and an orphan counts while a host owns it.
struct ProjectUsage {
  uint64_t mapped_bytes = 0;  // Of regular files, before deduplication and without holes.
  uint64_t inode_count = 0;

  // `sign` is 1 or -1.
  void AddUsage(const ProjectUsage& other, int sign) {
    mapped_bytes += sign * other.mapped_bytes;
    inode_count += sign * other.inode_count;
  }
  bool operator==(const ProjectUsage&) const = default;
};

enum class QuotaState : uint8_t {
  kAvailable,
  kInodesExhausted,  // Creates fail with EDQUOT.
  kSizeExhausted,    // Creates and writes fail with EDQUOT.
};

// 0 is no limit.
struct ProjectLimits {
  uint64_t max_bytes = 0;
  uint64_t max_inode_count = 0;

  bool HasAnyLimit() const { return max_bytes != 0 || max_inode_count != 0; }
  QuotaState GetQuotaState(const ProjectUsage& usage) const;
  bool operator==(const ProjectLimits&) const = default;
};

struct ProjectInfo {
  ProjectId id;
  std::string name;
  ProjectLimits limits;
  bool is_scratch = false;  // New snapshots of the pool omit it.
  QuotaState quota_state = QuotaState::kAvailable;
  SnapshotNumber last_earlier_snapshot;  // The pool's snapshots up to this one precede the project.
  ProjectId parent;                      // That of the root's directory. No rename changes it.
};

// An absent field stays unchanged.
struct ProjectChange {
  std::optional<uint64_t> max_bytes;
  std::optional<uint64_t> max_inode_count;
  std::optional<bool> is_scratch;

  void ApplyTo(ProjectInfo& project) const;
};

// kFailedPrecondition, naming `feature`, below node level 1 or host level 1.
Status CheckProjectLevels(const ShardMap& map, std::string_view feature = "a project");
// kFailedPrecondition if a pool with `project_count` projects can have no further one.
Status CheckProjectCount(uint64_t project_count);
// `kind` is "project" or "snapshot".
Status ValidateObjectName(std::string_view kind, std::string_view name);

// To the leader of the metadata shard of `parent`. Returns the entry's inode. Without
// `is_project_root`, it creates an ordinary directory unless `name` exists. With it, it makes the
// root of a new project unless `name` is such a root already. That replaces an empty directory, and
// takes its owner, permissions and extended attributes.
struct CreateProjectDirectoryRequest {
  static constexpr Method kMethod{.name = "metadata.CreateProjectDirectory",
                                  .allowed_roles = kAdminRoles,
                                  .min_level = kLevel1};
  using Reply = InodeId;

  InodeId parent;
  std::string name;
  bool is_project_root = false;
};

// To the leader of the metadata shard of `parent`. Removes the empty root of `project`, which no
// host may do. Fails with ESTALE if `name` leads to another inode.
struct RemoveProjectRootRequest {
  static constexpr Method kMethod{
      .name = "metadata.RemoveProjectRoot", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = EmptyReply;

  InodeId parent;
  std::string name;
  ProjectId project;
};

// A position in one leader's changes of usage.
struct UsageCursor {
  uint64_t leader_id = 0;  // Random.
  uint64_t change_count = 0;
};

struct ShardUsageReply {
  UsageCursor cursor;
  // The present usage of the projects that have changed since the request's cursor. If that is
  // another leader's, the list has all projects instead.
  std::vector<std::pair<ProjectId, ProjectUsage>> usages;
};

// From the control leader to a metadata leader.
struct GetShardUsageRequest {
  static constexpr Method kMethod{.name = "metadata.GetProjectUsage", .min_level = kLevel1};
  using Reply = ShardUsageReply;

  UsageCursor cursor;
  bool is_linearizable = false;
};

struct UsageMismatch {
  ProjectId project;
  ProjectUsage recorded;
  ProjectUsage counted;
};

// To a metadata leader, which scans all its inodes.
struct RecountUsageRequest {
  static constexpr Method kMethod{.name = "metadata.RecountProjectUsage", .min_level = kLevel1};
  using Reply = std::vector<UsageMismatch>;
};

// The remaining requests go to the control leader.

// Names the project, whose root exists already.
struct AddProjectRequest {
  static constexpr Method kMethod{
      .name = "control.AddProject", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = ProjectInfo;

  ProjectId project;
  std::string name;
  ProjectChange settings;
  ProjectId parent;            // See ProjectInfo.
  bool is_check_only = false;  // It precedes the creation of the root, and `project` is 0.
};

// Returns once connected hosts enforce the new limits.
struct ChangeProjectRequest {
  static constexpr Method kMethod{
      .name = "control.ChangeProject", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = ProjectInfo;

  ProjectId project;
  ProjectChange change;
};

// Erases the name, limits and snapshot schedule of a project whose root is removed.
struct EraseProjectRequest {
  static constexpr Method kMethod{
      .name = "control.EraseProject", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = EmptyReply;

  ProjectId project;
};

struct FindProjectReply {
  std::optional<ProjectInfo> project;
  uint64_t project_count = 0;
};

struct FindProjectRequest {
  static constexpr Method kMethod{
      .name = "control.FindProject", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = FindProjectReply;

  std::string name;
};

struct ProjectReport {
  ProjectInfo info;  // The name is empty if only metadata shards know the project.
  ProjectUsage usage;
};

struct ListProjectsReply {
  std::vector<ProjectReport> projects;
  bool is_usage_current = false;  // Every metadata shard has answered during this request.
};

struct ListProjectsRequest {
  static constexpr Method kMethod{
      .name = "control.ListProjects", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = ListProjectsReply;
};

struct ProjectSpace {
  ProjectLimits limits;
  ProjectUsage usage;  // As of the last poll. It is 0 if the project has no limit.
};

struct GetProjectSpaceRequest {
  static constexpr Method kMethod{
      .name = "control.GetProjectSpace", .allowed_roles = kAllRoles, .min_level = kLevel1};
  using Reply = ProjectSpace;

  ProjectId project;
};

using QuotaStates = std::vector<std::pair<ProjectId, QuotaState>>;

struct GetQuotaStatesReply {
  uint64_t digest = 0;
  QuotaStates states;  // Those other than kAvailable. Empty if the request has the same digest.
};

struct GetQuotaStatesRequest {
  static constexpr Method kMethod{
      .name = "control.GetQuotaStates", .allowed_roles = kAllRoles, .min_level = kLevel1};
  using Reply = GetQuotaStatesReply;

  uint64_t known_digest = 0;  // That of no states is 0.
};

}  // namespace hivefs
