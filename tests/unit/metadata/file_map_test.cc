#include <random>

#include "base/checksum.h"
#include "metadata/state/encoded_page.h"
#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

// For each byte of a file: its chunk and the offset in it, or nullopt in a hole.
using ByteMap = std::vector<std::optional<std::pair<ChunkHash, uint32_t>>>;

void MapBytes(const std::vector<Extent>& extents, ByteMap& bytes) {
  for (const Extent& extent : extents) {
    for (uint32_t index = 0; index < extent.length; ++index) {
      bytes.at(extent.file_offset + index) = {extent.hash, extent.chunk_offset + index};
    }
  }
}

class FileMapTest : public ShardStateTest {
 protected:
  void Write(const WriteOperation& write) {
    TakeValue(Apply(MakeCommit(write)));
    const RangeUpdate& range = write.ranges[0];
    expected_.resize(std::max(expected_.size(), write.min_size));
    std::fill_n(expected_.data() + range.offset, range.length, std::nullopt);
    MapBytes(range.extents, expected_);
  }

  void Truncate(uint64_t size) {
    TakeValue(Apply(MakeCommit(SetAttributesOperation{.inode = file_, .size = size})));
    expected_.resize(size);
  }

  void CheckMap() {
    std::vector<Extent> extents;
    for (uint64_t offset = 0; offset < kMaxFileSize;) {
      const GetExtentsReply page = ReadExtents(tables_, GetInode(file_), offset, 100);
      extents.insert(extents.end(), page.extents.begin(), page.extents.end());
      offset = page.end_offset;
    }
    ByteMap actual(GetInode(file_).attributes.size);
    MapBytes(extents, actual);
    ASSERT_TRUE(actual == expected_);
    ASSERT_EQ(GetInode(file_).attributes.mapped_bytes,
              actual.size() - std::count(actual.begin(), actual.end(), std::nullopt));
    if (HasGarbage(tables_)) return;
    ReferenceCounts counts;
    for (const Extent& extent : extents) ++counts[extent.hash];
    ASSERT_TRUE(counts == GetReferenceCounts());
  }

  void RunRandomOperations(int operation_count, uint32_t max_extent_count, uint64_t max_offset) {
    std::mt19937 random(max_extent_count);
    for (int index = 0; index < operation_count; ++index) {
      WriteOperation write =
          MakeWrite(file_, random() % max_offset, 1 + (random() % max_extent_count),
                    1 + (random() % 5), random());
      const uint32_t choice = random() % 16;
      if (choice == 0) write.ranges[0].extents.clear();
      if (choice < 12) Write(write);
      if (choice >= 12) Truncate(choice == 12 ? 0 : random() % max_offset);
      if (random() % 4 == 0) TakeValue(Apply(RemoveGarbageCommand{}));
      ASSERT_NO_FATAL_FAILURE(CheckMap()) << index;
    }
  }

  InodeId file_ = CreateInode("file");
  ByteMap expected_;
};

// Release 0.3.0 applies the ranges one by one, and its replicas must have the same rows.
TEST_F(FileMapTest, RangesOfOneWriteGiveTheSamePagesAsSeparateWrites) {
  const InodeId other_file = CreateInode("other");
  const auto list_pages = [&](InodeId inode) {
    std::vector<std::string> pages;
    tables_.VisitPrefix<ExtentPage>(MakeKey(kExtentTag, inode),
                                    [&](std::string_view /*key*/, const ExtentPage& page) {
                                      pages.push_back(EncodeToString(page));
                                    });
    return pages;
  };
  std::mt19937 random(file_.value);
  for (int index = 0; index < 100; ++index) {
    WriteOperation whole{.inode = other_file};
    const uint64_t max_gap = 1 + (random() % 200);
    for (uint64_t offset = random() % 2000; offset < 4000; offset += random() % max_gap) {
      const uint32_t extent_count = 1 + (random() % (random() % 20 == 0 ? 150 : 3));
      WriteOperation write = MakeWrite(file_, offset, extent_count, 1 + (random() % 3), random());
      std::vector<Extent>& extents = write.ranges[0].extents;
      if (random() % 4 == 0) {
        for (Extent& extent : extents) extent.hash = extents.front().hash;  // One run.
      }
      if (random() % 16 == 0) extents.clear();
      Write(write);
      whole.ranges.push_back(write.ranges[0]);
      whole.min_size = std::max(whole.min_size, write.min_size);
      offset = random() % 50 == 0 ? write.min_size / 2 : write.min_size;
      if (whole.ranges.size() == 200) break;
    }
    TakeValue(Apply(MakeCommit(whole)));
    ASSERT_EQ(list_pages(other_file), list_pages(file_)) << index;
    ASSERT_EQ(GetInode(other_file).attributes.mapped_bytes,
              GetInode(file_).attributes.mapped_bytes);
  }
  EXPECT_GT(list_pages(file_).size(), 10);
}

// Replicas of release 0.3.0 decode each page that they change, and must get the same rows.
TEST_F(FileMapTest, SmallOverwritesGiveThePagesOfTheDecodingRelease) {
  Write(MakeWrite(file_, 0, 500, 8, 0));
  std::mt19937 random(1);
  std::string rows;
  for (int index = 0; index < 3000; ++index) {
    // Few distinct chunks, so that new extents form runs with their neighbours.
    const uint32_t size = 1 << (random() % 4);
    const uint64_t offset = random() % 3900 / size * size;
    const uint32_t extent_count = 1 + (random() % 2);
    const uint32_t chunk_count = index < 2000 ? 1000 : 3;
    WriteOperation write = MakeWrite(file_, offset, extent_count, size, random() % chunk_count);
    if (random() % 16 == 0) write.ranges[0].extents.clear();
    Write(write);
    if (index % 100 != 99) continue;
    ASSERT_NO_FATAL_FAILURE(CheckMap());
    const std::string prefix = MakeKey(kExtentTag, file_);
    tables_.ScanEncodedRows(prefix, GetPrefixEnd(prefix),
                            [&](std::string_view key, std::string_view value) {
                              rows.append(key.substr(kThirdPartOffset)).append(value);
                              return true;
                            });
  }
  EXPECT_EQ(ComputeCrc32c(rows), 1716054752);
}

TEST(EncodedExtentPageTest, AgreesWithTheCodecForVarintsOfEveryLength) {
  ExtentPage page;
  for (uint32_t shift = 0; shift < 62; ++shift) {
    const uint32_t size = 1U << (shift % 32);
    page.push_back({{uint64_t{1} << shift, size, MakeHash(shift), size - 1, size}});
  }
  const std::string bytes = EncodeToString(page);
  const std::optional<EncodedExtentPage> encoded = EncodedExtentPage::Parse(bytes);
  if (!encoded) FAIL() << "the page is not parsed";
  ASSERT_EQ(encoded->GetExtentCount(), page.size());
  for (size_t index = 0; index < page.size(); ++index) {
    EXPECT_EQ(encoded->DecodeExtent(index), page[index].first);
    EXPECT_EQ(encoded->CountExtentsBefore(page[index].first.file_offset), index);
    ExtentPage expected = page;
    expected[index] = page.back();
    expected.insert(expected.begin() + static_cast<ptrdiff_t>(index), page[page.size() - 2]);
    EXPECT_EQ(encoded->ReplaceExtents(index, index + 1, std::span(page).last(2)),
              EncodeToString(expected));
  }
  for (const uint32_t count : {2, 129}) {
    page[30].count = count;
    EXPECT_FALSE(EncodedExtentPage::Parse(EncodeToString(page)));
  }
}

TEST_F(FileMapTest, InlineMapMatchesModel) { RunRandomOperations(800, 2, 30); }

TEST_F(FileMapTest, PagedMapMatchesModel) { RunRandomOperations(300, 200, 2000); }

TEST_F(FileMapTest, MapWithDetachedTailsMatchesModel) {
  RunRandomOperations(24, 50'000, 20'000);
  EXPECT_FALSE(GetInode(file_).map_segments.empty());
  RemoveGarbage();
  CheckMap();
}

TEST_F(FileMapTest, MapOfTheEarlierRulesMatchesModel) {
  TakeValue(Apply(StartTermCommand{{}, RuleVersion::k2}));
  RunRandomOperations(300, 200, 2000);
  RunRandomOperations(24, 50'000, 20'000);
  RemoveGarbage();
  CheckMap();
}

TEST_F(FileMapTest, LargeHolesAreDetached) {
  for (const uint64_t offset : {3001, 1000, 7000, 0}) {
    Write(MakeWrite(file_, 0, 25'000, 2, offset));
    WriteOperation hole = MakeWrite(file_, offset, 20'000, 2, 0);
    hole.ranges[0].extents.clear();
    Write(hole);
    EXPECT_TRUE(HasGarbage(tables_));
    ASSERT_NO_FATAL_FAILURE(CheckMap());
    TakeValue(Apply(RemoveGarbageCommand{}));
  }
  RemoveGarbage();
  CheckMap();
}

TEST_F(FileMapTest, HoleInALargeMapReadsABoundedNumberOfPages) {
  constexpr uint32_t kExtentCount = 640'000;  // 10,000 pages.
  Write(MakeWrite(file_, 0, kExtentCount, 1, 0));
  // The second hole and the remainder are both too large to count. The third range has an extent.
  for (const auto& [offset, length, extent_count] :
       {std::tuple(5, 20'000, 0), {40'000, 160'000, 0}, {210'000, 280'000, 1}}) {
    WriteOperation hole = MakeWrite(file_, offset, extent_count, 1, 0);
    hole.ranges[0].length = length;
    hole.min_size = kExtentCount;
    store_.scanned_row_count = 0;
    Write(hole);
    EXPECT_LT(store_.scanned_row_count, 4400U) << offset;
  }
  RemoveGarbage();
  CheckMap();
}

TEST_F(FileMapTest, TruncationEndsTheOvercountOfAnEarlierHole) {
  for (const uint64_t size : {0, 1000, 100'000}) {
    Write(MakeWrite(file_, 0, 300'000, 1, 0));
    Truncate(150'000);
    TakeValue(Apply(RemoveGarbageCommand{}));
    Truncate(size);
    RemoveGarbage();
    ASSERT_NO_FATAL_FAILURE(CheckMap()) << size;
    EXPECT_TRUE(tables_.ListInodes(MakeKey(kOvercountTag)).empty());
  }
}

TEST_F(FileMapTest, RepeatedTruncationAccumulatesNeitherTombstonesNorSegments) {
  Write(MakeWrite(file_, 0, 5000, 1, 0));
  for (uint32_t round = 0; round < 200; ++round) {
    Write(MakeWrite(file_, 5000 + round, 500, 1 + round, 0));
    Truncate(5001 + round);
  }
  store_.scanned_tombstone_count = 0;
  ReadExtents(tables_, GetInode(file_), 0, SIZE_MAX);
  EXPECT_LT(store_.scanned_tombstone_count, 10);
  EXPECT_LE(GetInode(file_).map_segments.size(), 2U);
  CheckMap();
}

TEST_F(FileMapTest, EvictionCopiesALargeMapInSteps) {
  Write(MakeWrite(file_, 7, 50'000, 1, 0));
  Truncate(60'000);
  EXPECT_FALSE(*Apply(EvictCommand{kMountA.journal}));
  EXPECT_EQ(Execute(kMountB, AcquireOperation{file_}).code(), ErrorCode::kBusy);
  EXPECT_EQ(Apply(RegisterCommand{{kMountA}}).status().code(), ErrorCode::kUnavailable);
  while (!*Apply(EvictCommand{kMountA.journal})) {
  }
  TakeValue(Execute(kMountB, SetAttributesOperation{.inode = file_, .size = 0}));
  RemoveGarbage();
  file_ = Register({kMountA}).retained_files.at(0).copy;
  CheckMap();
}

TEST_F(FileMapTest, EvictionReleasesSmallFilesFirst) {
  Write(MakeWrite(file_, 0, 50'000, 1, 0));
  const InodeId small_file = CreateInode("small");
  EXPECT_FALSE(*Apply(EvictCommand{kMountA.journal}));
  EXPECT_FALSE(GetInode(small_file).owner.journal);
}

TEST_F(FileMapTest, LogicalBytesSaturateAndRecover) {
  std::vector<InodeId> files;
  for (int index = 0; index < 17; ++index) {
    files.push_back(CreateInode(std::to_string(index)));
    TakeValue(
        Apply(MakeCommit(SetAttributesOperation{.inode = files.back(), .size = kMaxFileSize})));
  }
  EXPECT_EQ(tables_.statistics().GetSaturatedLogicalBytes(), UINT64_MAX);
  for (int index = 0; index < 2; ++index)
    TakeValue(Apply(MakeCommit(SetAttributesOperation{.inode = files[index], .size = 0})));
  EXPECT_EQ(tables_.statistics().GetSaturatedLogicalBytes(), 15 * kMaxFileSize);
}

TEST_F(FileMapTest, LargeOrphanIsRemovedInPages) {
  Write(MakeWrite(file_, 0, 50'000, 1, 0));
  TakeValue(Execute(kMountA, UnlinkOperation{kRootInode, "file"}));
  ReleaseInode(file_);
  TakeValue(Apply(ReapCommand{{{file_, {}}}}));
  EXPECT_GT(GetReferenceCounts().size(), 40'000U);
  RemoveGarbage();
  EXPECT_TRUE(GetReferenceCounts().empty());
  EXPECT_TRUE(tables_.ListInodes(MakeKey(kExtentTag)).empty());
  EXPECT_EQ(tables_.statistics().orphan_count, 0U);
  EXPECT_EQ(tables_.statistics().logical_bytes, 0U);
}

}  // namespace
}  // namespace hivefs::metadata
