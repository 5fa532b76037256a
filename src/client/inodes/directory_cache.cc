#include "client/inodes/directory_cache.h"

namespace hivefs {
namespace {

constexpr uint64_t kEntryOverheadBytes = 72;

}  // namespace

std::optional<EntryTarget> DirectoryCache::Find(const std::string& name) const {
  const uint64_t cookie = GetEntryCookie(name);
  const auto found = entries_.find(cookie);
  if (found == entries_.end()) {
    return cookie <= complete_cookie_ ? std::optional(EntryTarget{}) : std::nullopt;
  }
  if (found->second.name == name) return found->second.target;
  // At most one of two names with equal cookies exists.
  return found->second.target.inode || cookie <= complete_cookie_ ? std::optional(EntryTarget{})
                                                                  : std::nullopt;
}

bool DirectoryCache::HasCollision(const std::string& name) const {
  const auto found = entries_.find(GetEntryCookie(name));
  return found != entries_.end() && found->second.name != name && found->second.target.inode;
}

void DirectoryCache::Put(const std::string& name, EntryTarget target) {
  Put(GetEntryCookie(name), name, target);
}

void DirectoryCache::Put(uint64_t cookie, const std::string& name, EntryTarget target) {
  if (const auto found = entries_.find(cookie); found != entries_.end()) {
    if (!target.inode && found->second.name != name) return;
    memory_bytes_ -= kEntryOverheadBytes + found->second.name.size();
    entries_.erase(found);
  }
  if (!target.inode && cookie <= complete_cookie_) return;
  entries_.emplace(cookie, Entry{name, target});
  memory_bytes_ += kEntryOverheadBytes + name.size();
}

void DirectoryCache::PutPage(uint64_t after_cookie, const ReadDirectoryReply& page) {
  for (const DirectoryEntry& entry : page.entries) {
    Put(entry.cookie, entry.name, {entry.inode, entry.type});
  }
  if (after_cookie > complete_cookie_) return;
  if (page.is_end) {
    MarkComplete();
  } else if (!page.entries.empty()) {
    complete_cookie_ = std::max(complete_cookie_, page.entries.back().cookie);
  }
}

std::optional<std::vector<DirectoryEntry>> DirectoryCache::List(uint64_t after_cookie,
                                                                size_t max_count) const {
  std::vector<DirectoryEntry> listed;
  for (auto next = entries_.upper_bound(after_cookie);
       next != entries_.end() && next->first <= complete_cookie_ && listed.size() < max_count;
       ++next) {
    const auto& [name, target] = next->second;
    if (target.inode) listed.push_back({name, target.inode, target.type, next->first});
  }
  if (listed.empty() && !IsComplete()) return std::nullopt;
  return listed;
}

}  // namespace hivefs
