#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulation/cluster/simulated_mount.h"

namespace hivefs {

// The type, permissions, link count, extended attribute and content of each path.
using TreeDescription = std::map<std::string, std::string>;

inline constexpr const char* kModelXattrName = "user.label";

// A directory tree in memory. Copies are independent.
class TreeModel {
 public:
  struct Node {
    uint32_t mode = 0;
    Buffer content;  // Of a file, or the target of a symlink.
    std::string xattr;
  };

  explicit TreeModel(const std::string& root_path) { Add(root_path, {S_IFDIR | 0755}); }

  size_t size() const { return paths_.size(); }
  // Returns the S_IFMT bits, or 0 if `path` is absent.
  uint32_t GetType(const std::string& path) const;
  Node& GetNode(const std::string& path) { return nodes_.at(paths_.at(path)); }
  bool HasChildren(const std::string& path) const;
  bool IsSameNode(const std::string& left, const std::string& right) const;
  // The sorted paths of one type, or all if `type` is 0.
  std::vector<std::string> ListPaths(uint32_t type = 0) const;
  TreeDescription Describe() const;

  void Add(const std::string& path, Node node);
  void Link(const std::string& path, const std::string& new_path);
  void Remove(const std::string& path);
  void Rename(const std::string& path, const std::string& new_path, RenameMode mode);

 private:
  uint32_t CountLinks(const std::string& path) const;

  std::map<std::string, uint64_t> paths_;
  std::map<uint64_t, Node> nodes_;
  uint64_t last_node_id_ = 0;
};

// Adds `path` and everything below it to `description`.
Task<Status> DescribeMountedTree(SimulatedMount& mount, std::string path,
                                 TreeDescription& description);

std::string DescribeDifference(const TreeDescription& expected, const TreeDescription& actual);

}  // namespace hivefs
