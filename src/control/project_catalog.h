#pragma once

#include <map>

#include "protocol/project.h"
#include "raft/state_machine.h"

namespace hivefs {

struct ProjectCatalogCommand {
  std::optional<ProjectInfo> added_project;
  std::optional<std::pair<ProjectId, ProjectChange>> change;
  std::optional<ProjectId> erased_project;
  QuotaStates quota_states;
};

// The control group's replicated names, limits and quota states of projects.
class ProjectCatalog {
 public:
  explicit ProjectCatalog(ShardStore& store) : store_(store) { LoadFromStore(); }

  // Returns false if CheckAddition or CheckNesting fails. A change of an unknown project has no
  // effect.
  bool ApplyCommand(const ProjectCatalogCommand& command);
  void LoadFromStore();
  static bool IsCatalogKey(std::string_view key);

  Status CheckAddition(const ProjectInfo& project) const;
  // Fails if a scratch project would contain one that is not, which would have no path in a
  // snapshot of the pool. `project` has its new settings.
  Status CheckNesting(const ProjectInfo& project) const;
  const std::map<ProjectId, ProjectInfo>& projects() const { return projects_; }
  // These return nullptr for an unknown project. A pointer is valid until the next command.
  const ProjectInfo* FindProject(ProjectId id) const;
  const ProjectInfo* FindProject(const std::string& name) const;
  // See GetQuotaStatesReply.
  uint64_t quota_digest() const { return quota_digest_; }
  bool HasAnyLimit() const { return limited_count_ > 0; }

 private:
  void StoreProject(const ProjectInfo& project);
  void AddToIndexes(const ProjectInfo& project);
  void RemoveFromIndexes(ProjectId id);

  ShardStore& store_;
  std::map<ProjectId, ProjectInfo> projects_;
  std::map<std::string, ProjectId> ids_by_name_;
  uint64_t quota_digest_ = 0;
  size_t limited_count_ = 0;
};

}  // namespace hivefs
