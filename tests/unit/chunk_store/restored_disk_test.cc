#include "control/node_requests.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

constexpr uint32_t kRestoredNodeDiskCount = 3;

// The parameters are a bit mask of the restored disks, and whether the containers that were open
// during the backup are checkpointed before the restore.
class RestoredDiskTest : public ChunkPoolTest,
                         public testing::WithParamInterface<std::tuple<uint32_t, bool>> {
 protected:
  void StoreSeparately(size_t count) {
    for (const EncodedChunk& chunk : MakeChunks(count)) {
      ASSERT_OK(StoreChunks({chunk}));
      chunks_.push_back(chunk);
    }
  }

  // The first disk also has the key-value store, so the others are written into its image.
  void RestoreDisks(SimulatedDisk& disk, const SimulatedDiskImage& backup, uint32_t disk_mask) {
    const std::array images = {disk.TakeSnapshot(), backup};
    const auto has_other_image = [&](const std::string& path) {
      for (uint32_t index = 1; index < kRestoredNodeDiskCount; ++index) {
        if (path.starts_with(fmt::format("/disk-{}/", index)))
          return ((disk_mask >> index) & 1) != (disk_mask & 1);
      }
      return false;
    };
    disk.RestoreSnapshot(images[1 - (disk_mask & 1)]);
    std::map<std::string, std::string> files;
    for (const std::string& path : disk.ListFiles()) {
      if (has_other_image(path)) files[path] = disk.ReadFile(path);
    }
    disk.RestoreSnapshot(images[disk_mask & 1]);
    for (const std::string& path : disk.ListFiles()) {
      if (has_other_image(path)) ASSERT_OK(Await(disk.RemoveFile(path)));
    }
    for (const auto& [path, bytes] : files) disk.WriteFile(path, bytes);
  }

  TestChunks chunks_;
};

TEST_P(RestoredDiskTest, ReplicaIsCompleteOnlyWithEveryChunk) {
  const auto [disk_mask, is_checkpointed] = GetParam();
  StartPool({.disk_count = kRestoredNodeDiskCount});
  StoreSeparately(20);
  ASSERT_OK(CallNode(1, {}, CompactNodeRequest{}));  // Flushes the locations.
  const SimulatedDiskImage backup = nodes_[1]->disk().TakeSnapshot();
  StoreSeparately(20);
  if (is_checkpointed) {
    nodes_[1]->Kill();
    StartNode(1);
  }
  simulator_.RunFor(5s);
  ASSERT_OK(CallNode(1, {}, CompactNodeRequest{}));
  nodes_[1]->Kill();
  RestoreDisks(nodes_[1]->disk(), backup, disk_mask);
  StartNode(1);
  const TimePoint deadline = GetTime() + 30s;
  while (!GetNodeStatistics(1).shards.at(0).is_complete) ASSERT_LT(GetTime(), deadline);
  nodes_[0]->Kill();
  nodes_[2]->Kill();
  ExpectReadable(chunks_);
}

INSTANTIATE_TEST_SUITE_P(Subsets, RestoredDiskTest,
                         testing::Combine(testing::Range(1U, 1U << kRestoredNodeDiskCount),
                                          testing::Bool()));

using RestoredStoreTest = RestoredDiskTest;

TEST_F(RestoredStoreTest, ContainersWithoutLocationsAreKeptUntilTheIndexIsCurrent) {
  StartPool({.disk_count = kRestoredNodeDiskCount});
  SimulatedDisk& disk = nodes_[1]->disk();
  const auto list_containers = [&] {
    std::vector<std::string> paths = disk.ListFiles();
    std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".chunks"); });
    return paths;
  };
  ASSERT_OK(CallNode(1, {}, CompactNodeRequest{}));
  const SimulatedDiskImage backup = disk.TakeSnapshot();
  // Unlike an uploaded copy, a repaired one has no log index, so no recovery stages it.
  nodes_[1]->Kill();
  // A container's disk is random, and the test needs one that the restore of disk 0 keeps.
  const auto is_on_first_disk = [](const std::string& path) {
    return path.starts_with("/disk-0/");
  };
  for (int round = 0; round < 4 || std::ranges::all_of(list_containers(), is_on_first_disk);
       ++round) {
    ASSERT_LT(round, 40);
    StoreSeparately(5);
    StartNode(1);
    SettleNodes();
    nodes_[1]->Kill();
  }
  nodes_[0]->Kill();
  nodes_[2]->Kill();
  RestoreDisks(disk, backup, /*disk_mask=*/1);
  const std::vector<std::string> expected_paths = list_containers();
  ASSERT_FALSE(expected_paths.empty());

  StartNode(1);
  simulator_.RunFor(1min);
  std::ignore = CallNode(1, {}, CompactNodeRequest{});
  EXPECT_EQ(list_containers(), expected_paths);
}

TEST_F(RestoredStoreTest, CompleteReplicaKeepsItsAdoptedCopiesThroughAPowerCut) {
  StartPool();
  const TestChunks chunks = MakeChunks(20);
  // Repaired copies have no log index, so no recovery stages them.
  nodes_[1]->disk().options().inject_error = [](SimulatedFileOperation operation,
                                                const std::string& path) {
    return operation == SimulatedFileOperation::kWrite && path.ends_with(".chunks") ? EIO : 0;
  };
  ReferenceAndStore(chunks);
  simulator_.RunFor(1s);
  nodes_[1]->disk().options().inject_error = nullptr;
  SettleNodes();
  RestartAllNodesAfterPowerCut();  // Empties the read caches.
  SettleNodes();
  for (const size_t peer : {0, 2}) {  // No repair succeeds.
    nodes_[peer]->disk().options().inject_error = [](SimulatedFileOperation operation,
                                                     const std::string& path) {
      return operation == SimulatedFileOperation::kRead && path.ends_with(".chunks") ? EIO : 0;
    };
  }
  nodes_[1]->Kill();
  ASSERT_OK(Await(nodes_[1]->disk().OpenFile("/disk-0/store.damaged", {.create = true})));
  StartNode(1);
  const TimePoint deadline = GetTime() + 1min;
  while (!GetNodeStatistics(1).shards.at(0).is_complete) ASSERT_LT(GetTime(), deadline);
  for (SimulatedProcess* node : nodes_) node->CutPower();
  StartNode(1);
  EXPECT_EQ(GetNodeStatistics(1).shards.at(0).held_count, chunks.size());
}

}  // namespace
}  // namespace hivefs
