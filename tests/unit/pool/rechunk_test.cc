#include "chunking/chunker.h"
#include "protocol/control.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

class RechunkTest : public MountedPoolTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RechunkTest() : MountedPoolTest(GetParam()) { StartPoolAndHost(); }

  void ApplyRandomChange(FileHandleId handle) {
    const uint64_t offset =
        random_.GenerateBool(0.3) ? content_.size() : random_.GenerateBelow(kMiB);
    if (random_.GenerateBool(0.15)) {
      RunOnHost([&] { return host_->SetAttributes({}, inode_, {.size = offset}); });
      content_.resize(offset);
      return;
    }
    const uint64_t size = random_.GenerateBetween(1, random_.PickValue({100, 9000, 500'000}));
    const std::string bytes =
        random_.GenerateBool(0.2) ? std::string(size, '\0') : random_.GenerateBytes(size);
    WriteBytes(handle, offset, bytes);
    content_.resize(std::max(content_.size(), offset + size));
    content_.replace(offset, size, bytes);
    if (random_.GenerateBool()) RunOnHost([&] { return host_->Sync(handle); });
  }

  static std::string FormatExtent(const Extent& extent) {
    return fmt::format("{}+{} {:.8}@{}\n", extent.file_offset, extent.length, extent.hash.ToHex(),
                       extent.chunk_offset);
  }

  void ExpectSequentialChunks() {
    std::string expected;
    for (const StreamPiece& piece : SplitStream({Buffer::CopyFrom(content_)}, {.is_final = true})) {
      // A file that is one hole stays so, even if it is shorter than min_hole_size.
      if (piece.IsHole() ||
          (content_.find_first_not_of('\0') == std::string::npos && GetExtents(inode_).empty()))
        continue;
      expected += FormatExtent({piece.offset, static_cast<uint32_t>(piece.length), piece.hash});
    }
    std::string actual;
    for (const Extent& extent : GetExtents(inode_)) actual += FormatExtent(extent);
    ASSERT_EQ(actual, expected);
  }

  InodeId inode_;
  std::string content_;
};

TEST_P(RechunkTest, AnyWriteOrderEndsAsSequentialChunks) {
  const CreateReply created = CreateFile("file");
  inode_ = created.entry.target.inode;
  CloseAndDrain(created.file.handle);
  for (int round = 0; round < 4; ++round) {
    const FileHandleId handle = RunOnHost([&] { return host_->Open({}, inode_, O_RDWR); }).handle;
    for (int count = random_.PickValue({1, 2, 4, 40}); count > 0; --count)
      ApplyRandomChange(handle);
    CloseAndDrain(handle);
    CollectGarbage();
    ASSERT_NO_FATAL_FAILURE(ExpectSequentialChunks()) << "round " << round;
  }
  const AuditFindings findings = Audit().findings;
  EXPECT_TRUE(findings.IsClean());
  EXPECT_EQ(findings.chunk_count, GetExtents(inode_).size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RechunkTest, testing::Range<uint64_t>(0, 40));

class SharedRechunkTest : public RechunkTest {
 protected:
  static constexpr uint64_t kBlockSize = 4 * kKiB;
  static constexpr uint64_t kBlockCount = 1024;
  static constexpr uint64_t kFileSize = kBlockCount * kBlockSize;
  static constexpr uint64_t kOverwriteCount = 50;

  SharedRechunkTest() { content_ = random_.GenerateBytes(kFileSize); }

  // The new file becomes inode_.
  void CreateWithContent(const std::string& name, std::string_view content) {
    const CreateReply created = CreateFile(name);
    inode_ = created.entry.target.inode;
    for (uint64_t offset = 0; offset < content.size(); offset += kMiB) {
      WriteBytes(created.file.handle, offset, content.substr(offset, kMiB));
    }
    CloseAndDrain(created.file.handle);
  }

  // Writes the blocks of content_ at `offsets` to inode_.
  void WriteBlocks(const std::vector<uint64_t>& offsets) {
    const FileHandleId handle = RunOnHost([&] { return host_->Open({}, inode_, O_RDWR); }).handle;
    for (const uint64_t offset : offsets) {
      WriteBytes(handle, offset, std::string_view(content_).substr(offset, kBlockSize));
      RunOnHost([&] { return host_->Sync(handle); });
    }
    CloseAndDrain(handle);
  }

  std::vector<uint64_t> ShuffleBlockOffsets(uint64_t begin) {
    std::vector<uint64_t> offsets;
    for (uint64_t offset = begin; offset < content_.size(); offset += kBlockSize) {
      offsets.push_back(offset);
      std::swap(offsets.back(), offsets[random_.GenerateBelow(offsets.size())]);
    }
    return offsets;
  }

  void OverwriteRandomBlocks(uint64_t block_count = kOverwriteCount) {
    std::vector<uint64_t> offsets = ShuffleBlockOffsets(0);
    offsets.resize(block_count);
    for (const uint64_t offset : offsets) {
      content_.replace(offset, kBlockSize, random_.GenerateBytes(kBlockSize));
    }
    WriteBlocks(offsets);
  }

  void CreateOverwrittenCopy() {
    CreateWithContent("base", content_);
    CreateWithContent("copy", content_);
    OverwriteRandomBlocks();
  }

  // Clones inode_. The new file becomes inode_.
  void CreateClone(const std::string& name) {
    const FileHandleId source = RunOnHost([&] { return host_->Open({}, inode_, O_RDONLY); }).handle;
    const CreateReply created = CreateFile(name);
    inode_ = created.entry.target.inode;
    for (uint64_t offset = 0; offset < content_.size();) {
      const CopyRange range{source, offset, created.file.handle, offset, content_.size() - offset};
      const uint64_t length = RunOnHost([&] { return host_->CopyFileRange(range); });
      ASSERT_GT(length, 0);
      offset += length;
    }
    CloseAndDrain(source);
    CloseAndDrain(created.file.handle);
  }

  void RemoveBase() {
    RunOnHost([&] { return host_->Unlink(kRootInode, "base"); });
    RunOnHost([&] { return host_->Drain(); });
  }

  // Starts an epoch every 70 s, without a request for re-chunking.
  void RunEpochs(int epoch_count) {
    for (int index = 0; index < epoch_count; ++index) {
      simulator_.RunFor(70s);
      ASSERT_OK(Await(router_->Call(kControlShard, StartGcRequest{})));
    }
  }

  uint64_t GetDistinctBytes() {
    uint64_t byte_count = 0;
    for (const ShardInfo& shard : map_.chunk_shards) {
      byte_count +=
          Await(router_->Call(shard.id, GetChunkShardStatisticsRequest{}))->distinct_bytes;
    }
    return byte_count;
  }
};

TEST_P(SharedRechunkTest, OverwritesOfACopyCostTheirSizeUntilTheBaseIsRemoved) {
  CreateOverwrittenCopy();
  CollectGarbage();
  EXPECT_EQ(GetDistinctBytes(), kFileSize + (kOverwriteCount * kBlockSize));

  if (GetParam() % 2 == 1) OverwriteRandomBlocks();
  RemoveBase();
  CollectGarbage();
  ExpectSequentialChunks();
  EXPECT_EQ(GetDistinctBytes(), kFileSize);
  EXPECT_TRUE(Audit().findings.IsClean());
}

TEST_P(SharedRechunkTest, BackgroundWorkKeepsSharedChunksUntilTheBaseIsRemoved) {
  CreateOverwrittenCopy();
  RunEpochs(5);
  EXPECT_EQ(GetDistinctBytes(), kFileSize + (kOverwriteCount * kBlockSize));

  RemoveBase();
  RunEpochs(15);
  ExpectSequentialChunks();
  EXPECT_EQ(GetDistinctBytes(), kFileSize);
}

TEST_P(SharedRechunkTest, ClonesDoNotKeepMostlyOverwrittenChunksOfARemovedBase) {
  const uint64_t block_count = kBlockCount * (80 + (5 * GetParam())) / 100;
  CreateWithContent("base", content_);
  CreateClone("first");
  if (GetParam() % 2 == 1) {
    OverwriteRandomBlocks();
    CollectGarbage();  // Marks the file as sharing.
  }
  OverwriteRandomBlocks(block_count);
  CreateClone("second");
  RemoveBase();
  CollectGarbage();
  CollectGarbage();  // A file takes the other's new chunks once an epoch has counted them.
  EXPECT_LE(GetDistinctBytes(), kFileSize * 5 / 4);
  EXPECT_TRUE(Audit().findings.IsClean());
}

TEST_P(SharedRechunkTest, DenseOverwritesOfACloneCostAtMostOneAndAHalfTimesTheirSize) {
  const uint64_t block_count = kBlockCount * (40 + (10 * GetParam())) / 100;
  CreateWithContent("base", content_);
  CreateClone("clone");
  OverwriteRandomBlocks(block_count);
  CollectGarbage();
  EXPECT_LE(GetDistinctBytes(), kFileSize + (block_count * kBlockSize * 3 / 2));
}

TEST_P(SharedRechunkTest, UnsharedPartOfACopyIsMerged) {
  CreateOverwrittenCopy();
  content_ += random_.GenerateBytes(kMiB);
  WriteBlocks(ShuffleBlockOffsets(kFileSize));
  CollectGarbage();
  EXPECT_EQ(GetDistinctBytes(), content_.size() + (kOverwriteCount * kBlockSize));
  EXPECT_LE(
      std::ranges::count_if(GetExtents(inode_),
                            [](const Extent& extent) { return extent.file_offset >= kFileSize; }),
      kMiB / map_.chunking.min_size);
}

TEST_P(SharedRechunkTest, EqualBlocksInDifferentOrdersEndAsEqualChunks) {
  content_.resize(kMiB);
  for (const char* name : {"first", "second"}) {
    CreateWithContent(name, "");
    WriteBlocks(ShuffleBlockOffsets(0));
  }
  CollectGarbage();
  ExpectSequentialChunks();
  EXPECT_EQ(GetDistinctBytes(), content_.size());
}

TEST_P(SharedRechunkTest, FlaggedFilesDoNotAlternateWithTheScanOfSharingFiles) {
  constexpr int kFileCount = 8;
  // Scanning one of these files takes about 100 ms.
  CreateOverwrittenCopy();
  OverwriteRandomBlocks(kBlockCount / 3);
  for (int index = 0; index < kFileCount; ++index) CreateClone(fmt::format("clone-{}", index));
  CollectGarbage();

  // The first scan skips the new files. An epoch counts the flagged files just before the second
  // scan starts, at 1,200 s.
  simulator_.RunFor(1160s - simulator_.scheduler().elapsed_time());
  std::vector<InodeId> flagged_inodes;
  for (int index = 0; index < kFileCount; ++index) {
    CreateWithContent(fmt::format("flagged-{}", index), "");
    WriteBlocks({kBlockSize, 0});
    flagged_inodes.push_back(inode_);
  }
  simulator_.RunFor(25s);
  for (const ShardInfo& shard : map_.metadata_shards) {
    ASSERT_OK(Await(router_->Call(shard.id, RechunkFilesRequest{.only_recalls = true})));
  }
  ASSERT_OK(Await(router_->Call(kControlShard, StartGcRequest{})));
  const auto wait_until_merged = [&](InodeId inode) {
    while (GetExtents(inode).size() > 1 && simulator_.scheduler().elapsed_time() < 1220s) {
      simulator_.RunFor(10ms);
    }
    return simulator_.scheduler().elapsed_time();
  };
  const Duration first_time = wait_until_merged(flagged_inodes.front());
  ASSERT_GT(first_time, 1200s);
  ASSERT_LT(first_time, 1210s);
  const Duration last_time = wait_until_merged(flagged_inodes.back());
  EXPECT_LT(last_time - first_time, 400ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedRechunkTest, testing::Range<uint64_t>(0, 4));

class SequentialCopyRechunkTest : public SharedRechunkTest {};

TEST_P(SequentialCopyRechunkTest, SharingFileTakesTheChunksOfItsSequentialCopy) {
  content_.resize(kMiB);
  CreateOverwrittenCopy();
  for (int round = 0; round < 3; ++round) {
    const FileHandleId handle = RunOnHost([&] { return host_->Open({}, inode_, O_RDWR); }).handle;
    for (int count = 0; count < 3; ++count) ApplyRandomChange(handle);
    CloseAndDrain(handle);
    if (random_.GenerateBool()) CollectGarbage();
    if (round == 0) continue;
    const InodeId sharing_inode = inode_;
    CreateWithContent(fmt::format("sequential-{}", round), content_);
    CollectGarbage();
    inode_ = sharing_inode;
    ASSERT_NO_FATAL_FAILURE(ExpectSequentialChunks()) << "round " << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SequentialCopyRechunkTest, testing::Range<uint64_t>(0, 30));

}  // namespace
}  // namespace hivefs
