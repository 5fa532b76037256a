#include "control/project_catalog.h"

#include "base/codec.h"
#include "base/key.h"
#include "chunking/hash.h"

namespace hivefs {
namespace {

constexpr std::string_view kProjectPrefix = "project/";  // project -> ProjectInfo

// The digest of all states is the sum of these, so it is equal on every replica.
uint64_t GetQuotaDigest(const ProjectInfo& project) {
  if (project.quota_state == QuotaState::kAvailable) return 0;
  return ComputeChunkHash(EncodeToString(std::pair(project.id, project.quota_state))).GetWord(0);
}

}  // namespace

bool ProjectCatalog::ApplyCommand(const ProjectCatalogCommand& command) {
  if (const auto& project = command.added_project) {
    if (!CheckAddition(*project).ok()) return false;
    StoreProject(*project);
  }
  if (const auto& change = command.change; change && projects_.contains(change->first)) {
    ProjectInfo project = projects_.at(change->first);
    change->second.ApplyTo(project);
    if (!CheckNesting(project).ok()) return false;
    StoreProject(project);
  }
  for (const auto& [id, state] : command.quota_states) {
    // The leader may have computed the state before the removal of the limits.
    const ProjectInfo* found = FindProject(id);
    if (found == nullptr || !found->limits.HasAnyLimit()) continue;
    ProjectInfo project = *found;
    project.quota_state = state;
    StoreProject(project);
  }
  if (command.erased_project) {
    RemoveFromIndexes(*command.erased_project);
    store_.Delete(MakeKey(kProjectPrefix, *command.erased_project));
  }
  return true;
}

void ProjectCatalog::LoadFromStore() {
  while (!projects_.empty()) RemoveFromIndexes(projects_.begin()->first);
  store_.Scan(kProjectPrefix, GetPrefixEnd(kProjectPrefix),
              [this](std::string_view /*key*/, std::string_view value) {
                AddToIndexes(*Decode<ProjectInfo>(value));
                return true;
              });
}

bool ProjectCatalog::IsCatalogKey(std::string_view key) { return key.starts_with(kProjectPrefix); }

Status ProjectCatalog::CheckAddition(const ProjectInfo& project) const {
  if (const ProjectInfo* other = FindProject(project.id)) {
    return MakeError(ErrorCode::kAlreadyExists, "the directory is already the root of project {}",
                     other->name);
  }
  if (ids_by_name_.contains(project.name))
    return MakeError(ErrorCode::kAlreadyExists, "project {} already exists", project.name);
  HIVEFS_TRY(CheckNesting(project));
  return CheckProjectCount(projects_.size());
}

// Each project's parent has a name, so the rule for direct children holds at any depth.
Status ProjectCatalog::CheckNesting(const ProjectInfo& project) const {
  const ProjectInfo* parent = FindProject(project.parent);
  if (project.parent != kRootProject && parent == nullptr) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the surrounding project has no name; see `hivefs project list`, and name it "
                     "first with `hivefs project create`");
  }
  const auto refuse = [](const ProjectInfo& inner, const ProjectInfo& outer) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "project {} is inside project {}, and a project inside a scratch project must "
                     "be --scratch too: no snapshot of the pool would have a path to it",
                     inner.name, outer.name);
  };
  if (!project.is_scratch)
    return parent != nullptr && parent->is_scratch ? refuse(project, *parent) : Status();
  for (const auto& [id, child] : projects_) {
    if (project.id && child.parent == project.id && !child.is_scratch)
      return refuse(child, project);
  }
  return {};
}

const ProjectInfo* ProjectCatalog::FindProject(ProjectId id) const {
  const auto found = projects_.find(id);
  return found == projects_.end() ? nullptr : &found->second;
}

const ProjectInfo* ProjectCatalog::FindProject(const std::string& name) const {
  const auto found = ids_by_name_.find(name);
  return found == ids_by_name_.end() ? nullptr : FindProject(found->second);
}

void ProjectCatalog::StoreProject(const ProjectInfo& project) {
  RemoveFromIndexes(project.id);
  AddToIndexes(project);
  store_.Put(MakeKey(kProjectPrefix, project.id), EncodeToString(project));
}

void ProjectCatalog::AddToIndexes(const ProjectInfo& project) {
  projects_[project.id] = project;
  ids_by_name_[project.name] = project.id;
  quota_digest_ += GetQuotaDigest(project);
  if (project.limits.HasAnyLimit()) ++limited_count_;
}

void ProjectCatalog::RemoveFromIndexes(ProjectId id) {
  const auto removed = projects_.extract(id);
  if (!removed) return;
  ids_by_name_.erase(removed.mapped().name);
  quota_digest_ -= GetQuotaDigest(removed.mapped());
  if (removed.mapped().limits.HasAnyLimit()) --limited_count_;
}

}  // namespace hivefs
