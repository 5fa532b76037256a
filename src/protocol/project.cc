#include "protocol/project.h"

#include <absl/strings/ascii.h>

namespace hivefs {

QuotaState ProjectLimits::GetQuotaState(const ProjectUsage& usage) const {
  if (max_bytes != 0 && usage.mapped_bytes >= max_bytes) return QuotaState::kSizeExhausted;
  if (max_inode_count != 0 && usage.inode_count >= max_inode_count)
    return QuotaState::kInodesExhausted;
  return QuotaState::kAvailable;
}

void ProjectChange::ApplyTo(ProjectInfo& project) const {
  const ProjectLimits limits{max_bytes.value_or(project.limits.max_bytes),
                             max_inode_count.value_or(project.limits.max_inode_count)};
  // The state of the old limits must not outlast them while a metadata shard does not answer.
  if (std::exchange(project.limits, limits) != limits) project.quota_state = QuotaState::kAvailable;
  project.is_scratch = is_scratch.value_or(project.is_scratch);
}

Status CheckProjectLevels(const ShardMap& map, std::string_view feature) {
  HIVEFS_TRY(CheckNodeLevel(map, kLevel1, feature));
  if (map.GetLevels().host >= kLevel1) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "{} needs host level {}, and the pool has level {}: mount all hosts "
                   "with hivefs {}, and then run `hivefs upgrade finish --hosts`",
                   feature, kLevel1, map.GetLevels().host, GetReleaseName(kLevel1));
}

Status CheckProjectCount(uint64_t project_count) {
  if (project_count < kMaxProjectCount) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "the pool has reached its limit of {} projects; remove one with `hivefs project "
                   "remove NAME`",
                   kMaxProjectCount);
}

Status ValidateObjectName(std::string_view kind, std::string_view name) {
  const auto is_permitted = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("._-:+@").find(character) != std::string_view::npos;
  };
  if (name.size() > kMaxNameLength) {
    return MakeError(ErrorCode::kInvalidArgument, "the {} name has {} bytes, and the limit is {}",
                     kind, name.size(), kMaxNameLength);
  }
  if (name.empty() || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_permitted)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid {} name {:?}: expected an ASCII letter or digit, followed by "
                     "letters, digits and any of . _ - : + @",
                     kind, name);
  }
  return {};
}

}  // namespace hivefs
