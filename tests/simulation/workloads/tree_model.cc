#include "simulation/workloads/tree_model.h"

#include <cerrno>

#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

std::string DescribeNode(const TreeModel::Node& node, uint32_t link_count, uint64_t size) {
  return fmt::format("mode {:o}, {} links, xattr '{}', size {}, content {}", node.mode, link_count,
                     node.xattr, S_ISDIR(node.mode) ? 0 : size,
                     DescribeContent(node.content.view()));
}

bool IsInSubtree(const std::string& path, const std::string& root_path) {
  return (path + "/").starts_with(root_path + "/");
}

}  // namespace

uint32_t TreeModel::GetType(const std::string& path) const {
  const auto entry = paths_.find(path);
  return entry == paths_.end() ? 0 : nodes_.at(entry->second).mode & S_IFMT;
}

bool TreeModel::HasChildren(const std::string& path) const {
  const auto child = paths_.lower_bound(path + "/");
  return child != paths_.end() && IsInSubtree(child->first, path);
}

bool TreeModel::IsSameNode(const std::string& left, const std::string& right) const {
  return paths_.contains(left) && paths_.contains(right) && paths_.at(left) == paths_.at(right);
}

std::vector<std::string> TreeModel::ListPaths(uint32_t type) const {
  std::vector<std::string> paths;
  for (const auto& [path, id] : paths_) {
    if (type == 0 || (nodes_.at(id).mode & S_IFMT) == type) paths.push_back(path);
  }
  return paths;
}

TreeDescription TreeModel::Describe() const {
  TreeDescription description;
  for (const auto& [path, id] : paths_) {
    const Node& node = nodes_.at(id);
    description[path] = DescribeNode(node, CountLinks(path), node.content.size());
  }
  return description;
}

void TreeModel::Add(const std::string& path, Node node) {
  paths_[path] = ++last_node_id_;
  nodes_[last_node_id_] = std::move(node);
}

void TreeModel::Link(const std::string& path, const std::string& new_path) {
  paths_[new_path] = paths_.at(path);
}

void TreeModel::Remove(const std::string& path) {
  if (!paths_.contains(path)) return;
  if (GetType(path) == S_IFDIR || CountLinks(path) == 1) nodes_.erase(paths_.at(path));
  paths_.erase(path);
}

void TreeModel::Rename(const std::string& path, const std::string& new_path, RenameMode mode) {
  if (mode != RenameMode::kExchange) Remove(new_path);
  for (const auto& [old_path, id] : std::exchange(paths_, {})) {
    if (IsInSubtree(old_path, path)) {
      paths_[new_path + old_path.substr(path.size())] = id;
    } else if (IsInSubtree(old_path, new_path)) {
      paths_[path + old_path.substr(new_path.size())] = id;
    } else {
      paths_[old_path] = id;
    }
  }
}

uint32_t TreeModel::CountLinks(const std::string& path) const {
  if (GetType(path) != S_IFDIR) {
    return std::ranges::count(paths_, paths_.at(path), &decltype(paths_)::value_type::second);
  }
  return 2 + std::ranges::count_if(ListPaths(S_IFDIR), [&](const std::string& child) {
           return SimulatedDiskImage::GetParentPath(child) == path;
         });
}

Task<Status> DescribeMountedTree(SimulatedMount& mount, std::string path,
                                 TreeDescription& description) {
  const AttributeReply target = HIVEFS_CO_TRY(co_await mount.ResolvePath(path));
  TreeModel::Node node{.mode = target.attributes.mode};
  const auto xattr = co_await mount.filesystem().GetXattr(target.inode, kModelXattrName);
  if (xattr.status().ToErrno() != ENODATA) node.xattr = HIVEFS_CO_TRY(xattr);
  if (S_ISDIR(node.mode)) {
    const auto names = HIVEFS_CO_TRY(co_await mount.ListDirectory(target.inode));
    if (std::ranges::adjacent_find(names) != names.end()) {
      co_return MakeError(ErrorCode::kInternal, "the listing of {} repeats a name", path);
    }
    for (const std::string& name : names) {
      HIVEFS_CO_TRY(
          co_await DescribeMountedTree(mount, fmt::format("{}/{}", path, name), description));
    }
  } else {
    std::string content = HIVEFS_CO_TRY(co_await (
        S_ISLNK(node.mode) ? mount.filesystem().ReadSymlink(target.inode) : mount.ReadFile(path)));
    node.content = Buffer::FromString(std::move(content));
  }
  description[path] = DescribeNode(node, target.attributes.link_count, target.attributes.size);
  co_return Status();
}

std::string DescribeDifference(const TreeDescription& expected, const TreeDescription& actual) {
  std::map<std::string, std::pair<std::string, std::string>> pairs;
  for (const auto& [path, text] : expected) pairs[path].first = text;
  for (const auto& [path, text] : actual) pairs[path].second = text;
  for (const auto& [path, pair] : pairs) {
    if (pair.first == pair.second) continue;
    return fmt::format("{} is [{}]; expected [{}]", path, pair.second, pair.first);
  }
  return {};
}

}  // namespace hivefs
