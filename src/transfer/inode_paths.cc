#include "transfer/inode_paths.h"

#include <filesystem>

#include "async/wait.h"
#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

struct ParentLink {
  InodeId parent;  // 0 if the inode could not be read.
  std::string name;
  uint32_t name_count = 0;
  bool is_directory = false;
  InodeId first_parent;  // Of a file.
  Status error;
};

using ParentLinks = std::map<InodeId, ParentLink>;

// Reads `inodes` and their ancestors, one level at a time.
Task<ParentLinks> FetchParentLinks(ShardRouter& router, std::vector<InodeId> inodes,
                                   TimePoint deadline) {
  const auto map = router.GetShardMap();
  ParentLinks links{{kRootInode, {}}};
  while (!inodes.empty()) {
    std::map<ShardId, InspectInodesRequest> requests;
    for (const InodeId inode : std::exchange(inodes, {})) {
      if (!inode || links.contains(inode)) continue;
      std::vector<InodeId>& batch = requests[map->GetMetadataShard(inode).id].inodes;
      if (batch.size() == InspectInodesRequest::kMaxInodeCount) {
        inodes.push_back(inode);
      } else {
        batch.push_back(inode);
        links[inode] = {};
      }
    }
    std::vector<Task<Result<InspectInodesReply>>> calls;
    calls.reserve(requests.size());
    for (const auto& [shard, request] : requests)
      calls.push_back(router.Call(shard, request, deadline));
    auto request = requests.begin();
    for (const Result<InspectInodesReply>& reply : co_await AwaitAll(std::move(calls))) {
      for (const InodeId inode : (request++)->second.inodes) links[inode].error = reply.status();
      if (!reply.ok()) continue;
      for (const Inode& inode : reply->inodes) {
        const uint32_t link_count = inode.attributes.link_count;
        links[inode.id] = {inode.parent, inode.name,
                           inode.IsDirectory() ? std::min(link_count, 1U) : link_count,
                           inode.IsDirectory(), inode.cache_group};
        inodes.push_back(inode.parent);
      }
    }
  }
  co_return links;
}

// Returns the linked files of `links` whose recorded names are not confirmed to lead to them. Sets
// the error of each link that could not be checked.
Task<std::set<InodeId>> FindStaleLinks(ShardRouter& router, ParentLinks& links, TimePoint deadline,
                                       bool checks_directories = false) {
  std::map<ShardId, std::vector<InodeId>> files;
  for (const auto& [inode, link] : links) {
    if ((link.is_directory && !checks_directories) || link.name_count == 0) continue;
    files[router.GetShardMap()->GetMetadataShard(link.parent).id].push_back(inode);
  }
  std::set<InodeId> stale_files;
  for (const auto& [shard, inodes] : files) {
    stale_files.insert(inodes.begin(), inodes.end());
    for (auto next = inodes.begin(); next != inodes.end();) {
      auto expected = next;
      InspectEntriesRequest request;
      for (; next != inodes.end() && request.names.size() < kMaxReplyEntryCount; ++next) {
        request.names.emplace_back(links.at(*next).parent, links.at(*next).name);
      }
      const auto targets = co_await router.Call(shard, request, deadline);
      for (size_t index = 0; expected != next; ++index, ++expected) {
        links.at(*expected).error = targets.status();
        if (targets.ok() && index < targets->size() && (*targets)[index] == *expected) {
          stale_files.erase(*expected);
        }
      }
    }
  }
  co_return stale_files;
}

// Removes from `stale_files` those that have another name in the directory of their creation or of
// their newest link, and records that name in `links`.
Task<> FindOtherLinks(ShardRouter& router, ParentLinks& links, std::set<InodeId>& stale_files,
                      TimePoint deadline) {
  std::map<InodeId, std::set<InodeId>> files_by_directory;
  for (const InodeId file : stale_files) {
    const ParentLink& link = links.at(file);
    if (!link.error.ok()) continue;
    files_by_directory[link.parent].insert(file);
    files_by_directory[link.first_parent].insert(file);
  }
  for (auto& [directory, files] : files_by_directory) {
    const ShardId shard = router.GetShardMap()->GetMetadataShard(directory).id;
    while (!files.empty()) {
      FindNamesRequest request{directory};
      while (!files.empty() && request.inodes.size() < kMaxReplyEntryCount) {
        request.inodes.push_back(files.extract(files.begin()).value());
      }
      const auto names = co_await router.Call(shard, request, deadline);
      if (!names.ok()) break;
      for (const auto& [file, name] : *names) {
        if (stale_files.erase(file) == 0) continue;
        links.at(file).parent = directory;
        links.at(file).name = name;
      }
    }
  }
}

std::string JoinPath(const ParentLinks& links, InodeId inode) {
  std::string path;
  // The bound matters because concurrent renames can make the links form a cycle.
  for (size_t depth = 0; depth < links.size(); ++depth) {
    if (inode == kRootInode) return path.empty() ? "/" : path;
    const auto link = links.find(inode);
    if (link == links.end() || !link->second.parent) break;
    path.insert(0, "/" + link->second.name);
    inode = link->second.parent;
  }
  return fmt::format("<inode {}>{}", inode, path);
}

// A restore can undo a directory's rename on only one of the two shards.
bool HasStaleLink(const ParentLinks& links, const std::set<InodeId>& stale_inodes, InodeId inode) {
  for (size_t depth = 0; depth < links.size() && links.contains(inode); ++depth) {
    if (stale_inodes.contains(inode)) return true;
    inode = links.at(inode).parent;
  }
  return false;
}

}  // namespace

std::string InodePath::Format(InodeId inode) const {
  return is_current ? text : fmt::format("<inode {}, last named {}>", inode, text);
}

Task<std::map<InodeId, InodePath>> FindInodePaths(ShardRouter& router, std::vector<InodeId> inodes,
                                                  TimePoint deadline, bool checks_directories) {
  ParentLinks links = co_await FetchParentLinks(router, inodes, deadline);
  std::set<InodeId> stale_files =
      co_await FindStaleLinks(router, links, deadline, checks_directories);
  // The search is optional, so it leaves the caller half of the remaining time.
  const TimePoint now = GetTime();
  co_await FindOtherLinks(router, links, stale_files,
                          deadline == kNoDeadline ? deadline : now + ((deadline - now) / 2));
  std::map<InodeId, InodePath> paths;
  for (const InodeId inode : inodes) {
    const bool is_orphan = links[inode].parent && links[inode].name_count == 0;
    paths[inode] = {JoinPath(links, inode), !is_orphan && !HasStaleLink(links, stale_files, inode),
                    is_orphan};
  }
  co_return paths;
}

Task<Result<std::map<InodeId, InodeLocation>>> LocateInodes(ShardRouter& router,
                                                            std::set<InodeId> inodes) {
  ParentLinks links =
      co_await FetchParentLinks(router, {inodes.begin(), inodes.end()}, kNoDeadline);
  const std::set<InodeId> stale_files = co_await FindStaleLinks(router, links, kNoDeadline);
  for (const auto& [inode, link] : links) HIVEFS_CO_TRY(link.error);
  std::map<InodeId, InodeLocation> locations;
  for (const InodeId inode : inodes) {
    auto link = links.find(inode);
    if (link == links.end() || link->second.name_count == 0) continue;
    locations[inode].is_directory = link->second.is_directory;
    InodeAncestors& ancestors = locations[inode].ancestors;
    ancestors.is_complete = link->second.name_count == 1 && !stale_files.contains(inode);
    while (link != links.end() && link->second.name_count > 0 &&
           ancestors.directories.insert(link->second.parent).second) {
      link = links.find(link->second.parent);
    }
  }
  co_return locations;
}

Task<Result<InodeAncestors>> FindInodeAncestors(ShardRouter& router, std::set<InodeId> inodes) {
  auto locations = HIVEFS_CO_TRY(co_await LocateInodes(router, std::move(inodes)));
  InodeAncestors ancestors;
  for (auto& [inode, location] : locations) {
    ancestors.directories.merge(location.ancestors.directories);
    ancestors.is_complete &= location.ancestors.is_complete;
  }
  co_return ancestors;
}

Task<Result<Inode>> LookupPath(ShardRouter& router, std::string path, TimePoint deadline) {
  const auto map = router.GetShardMap();
  InodeId inode = kRootInode;
  const auto components = std::filesystem::path("/" + path).lexically_normal().relative_path();
  for (const std::filesystem::path& name : components) {
    if (name.empty()) continue;
    const LookupRequest request{.directory = inode, .name = name};
    const LookupReply reply =
        HIVEFS_CO_TRY(co_await router.Call(map->GetMetadataShard(inode).id, request, deadline));
    if (!reply.entry) co_return Status::FromErrno(ENOENT, fmt::format("{:?}", name.string()));
    inode = reply.entry->inode;
  }
  const GetInodeRequest request{.inode = inode};
  co_return HIVEFS_CO_TRY(co_await router.Call(map->GetMetadataShard(inode).id, request, deadline))
      .view.inode;
}

}  // namespace hivefs
