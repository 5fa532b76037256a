#include <gtest/gtest.h>

#include "client/inodes/inode_cache.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

std::vector<DirectoryEntry> MakeListing(uint64_t entry_count) {
  std::vector<DirectoryEntry> entries;
  for (uint64_t index = 1; index <= entry_count; ++index) {
    const std::string name = std::to_string(index);
    entries.push_back({name, {index}, S_IFREG, GetEntryCookie(name)});
  }
  std::ranges::sort(entries, {}, &DirectoryEntry::cookie);
  return entries;
}

TEST(DirectoryCacheTest, OnlyAContiguousPrefixProvesAbsence) {
  const std::vector<DirectoryEntry> listing = MakeListing(6);
  DirectoryCache cache;
  cache.PutPage(0, {.entries = {listing[0], listing[2]}});
  cache.PutPage(listing[4].cookie, {.entries = {listing[5]}, .is_end = true});

  EXPECT_EQ(cache.Find(listing[1].name).value_or(EntryTarget{{1}}).inode, InodeId{});
  EXPECT_FALSE(cache.Find(listing[3].name).has_value());
  EXPECT_EQ(cache.Find(listing[5].name).value_or(EntryTarget{}).inode, listing[5].inode);
  EXPECT_EQ(cache.List(0, 10).value_or(listing).size(), 2);
  EXPECT_FALSE(cache.List(listing[2].cookie, 10).has_value());
}

using InodeCacheTest = SimulationTest;

TEST_F(InodeCacheTest, EvictsOnlyUnusedInodesBeyondItsCapacity) {
  InodeCache cache(64 * kKiB);
  const HostInodePointer used = cache.FindOrInsert({1});
  for (uint64_t id = 2; id < 100'000; ++id) {
    cache.UpdateState(*cache.FindOrInsert({id}), {.id = {id}, .xattrs = {{"user.name", "value"}}});
    ASSERT_LE(cache.used_bytes(), cache.capacity_bytes());
  }
  EXPECT_EQ(cache.Find({1}), used);
  EXPECT_EQ(cache.Find({2}), nullptr);
  EXPECT_NE(cache.Find({99'999}), nullptr);
}

}  // namespace
}  // namespace hivefs
