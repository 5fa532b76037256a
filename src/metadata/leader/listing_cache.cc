#include "metadata/leader/listing_cache.h"

namespace hivefs::metadata {
namespace {

constexpr uint64_t kCapacityBytes = 4 * kMiB;
constexpr uint64_t kPageOverheadBytes = 256;
constexpr uint64_t kGroupOverheadBytes = 48;

}  // namespace

const ListingCache::Page* ListingCache::FindPage(const ReadDirectoryRequest& request) const {
  const auto found = pages_.find(MakePageKey(request));
  if (found == pages_.end() || found->second.encoded_entries.empty()) return nullptr;
  return IsCurrent(found->second) ? &found->second : nullptr;
}

void ListingCache::AddPage(const ReadDirectoryRequest& request, const ReadDirectoryReply& reply) {
  if (added_bytes_ > kCapacityBytes) {
    pages_.clear();
    added_bytes_ = 0;
  }
  const auto [position, is_new] = pages_.try_emplace(MakePageKey(request));
  Page& page = position->second;
  const bool is_repeated = !is_new && IsCurrent(page);
  page = {.is_end = reply.is_end};
  const auto add_group = [&](InodeId group) {
    page.group_versions[group] = tables_.GetGroupVersion(group);
  };
  add_group(request.directory);
  if (is_repeated) {
    page.encoded_entries = EncodeToBuffer(reply.entries);
    for (const DirectoryEntry& entry : reply.entries) {
      if (entry.view) add_group(entry.view->inode.cache_group);
    }
  }
  added_bytes_ += kPageOverheadBytes + page.encoded_entries.size() +
                  (kGroupOverheadBytes * page.group_versions.size());
}

bool ListingCache::IsCurrent(const Page& page) const {
  return std::ranges::all_of(page.group_versions, [this](const auto& group) {
    return tables_.GetGroupVersion(group.first) == group.second;
  });
}

}  // namespace hivefs::metadata
