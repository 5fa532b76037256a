#include "metadata/state/usage_table.h"

#include "base/key.h"
#include "metadata/state/schema.h"

namespace hivefs::metadata {

// A writer could otherwise exceed its quota in an open, removed file. The copy that an eviction
// retains has generation 0, and only an operator can remove it.
ProjectUsage GetInodeUsage(const Inode& inode) {
  const bool is_owned = inode.owner.journal && inode.owner.generation != 0;
  if (inode.attributes.link_count == 0 && !is_owned) return {};
  return {inode.IsRegularFile() ? inode.attributes.mapped_bytes : 0, 1};
}

void UsageTable::Reload() {
  rows_.clear();
  ++change_count_;
  const std::string prefix = MakeKey(kUsageTag);
  store_.Scan(prefix, GetPrefixEnd(prefix), [&](std::string_view key, std::string_view value) {
    rows_[{ParseKeyPart<uint64_t>(key, kFirstPartOffset)}] = {*Decode<ProjectUsage>(value),
                                                              change_count_};
    return true;
  });
}

void UsageTable::CountChange(const Inode& before, const Inode& after) {
  const ProjectId project = (after.id ? after : before).GetProject();
  if (project == kRootProject || GetInodeUsage(before) == GetInodeUsage(after)) return;
  Row& row = rows_[project];
  row.usage.AddUsage(GetInodeUsage(before), -1);
  row.usage.AddUsage(GetInodeUsage(after), 1);
  if (std::exchange(row.change_count, change_count_ + 1) <= change_count_)
    changed_projects_.push_back(project);
}

void UsageTable::EndCommand() {
  if (changed_projects_.empty()) return;
  ++change_count_;
  for (const ProjectId project : changed_projects_) {
    if (const ProjectUsage& usage = rows_.at(project).usage; usage == ProjectUsage{}) {
      store_.Delete(MakeKey(kUsageTag, project));
    } else {
      store_.Put(MakeKey(kUsageTag, project), EncodeToString(usage));
    }
  }
  changed_projects_.clear();
}

std::vector<std::pair<ProjectId, ProjectUsage>> UsageTable::ListChanges(
    uint64_t after_change_count) const {
  std::vector<std::pair<ProjectId, ProjectUsage>> usages;
  if (after_change_count >= change_count_) return usages;
  for (const auto& [project, row] : rows_) {
    if (row.change_count > after_change_count) usages.emplace_back(project, row.usage);
  }
  return usages;
}

}  // namespace hivefs::metadata
