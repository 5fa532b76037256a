#include "chunking/chunker.h"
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

}  // namespace
}  // namespace hivefs
