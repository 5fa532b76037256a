#include "metadata/leader/commit_splitter.h"

#include "protocol/inode_update.h"
#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

class CommitSplitterTest : public ShardStateTest {
 protected:
  CommitRequest MakeCommitOf(const std::vector<Operation>& operations) {
    CommitRequest request{kMountA};
    Sequence last = tables_.GetJournal(kMountA.journal).watermark;
    for (const Operation& operation : operations) {
      const Sequence sequence{1, last.counter + 1};
      request.records.push_back({sequence, std::exchange(last, sequence), operation, 1});
    }
    return request;
  }

  // Returns the number of parts.
  size_t ApplyInParts(CommitRequest request) {
    size_t part_count = 1;
    for (; const std::optional<CommitRequest> part = SplitCommit(tables_, request); ++part_count) {
      const size_t earlier_row_count = store_.scanned_row_count;
      TakeValue(Apply(*part));
      EXPECT_LT(store_.scanned_row_count - earlier_row_count, 10'000);
    }
    TakeValue(Apply(request));
    return part_count;
  }

  static SetAttributesOperation MakeXattrChange(InodeId inode, int number) {
    return {.inode = inode, .xattrs = {{fmt::format("user.{:x}", number), ""}}};
  }
};

TEST_F(CommitSplitterTest, OrdinaryRecordsStayInOneEntry) {
  const InodeId file = CreateInode("file");
  std::vector<Operation> writes;
  writes.reserve(2048);
  for (uint32_t index = 0; index < 2048; ++index)
    writes.emplace_back(MakeWrite(file, uint64_t{index} * 8 * 65536, 8, 65536, index));
  EXPECT_EQ(ApplyInParts(MakeCommitOf(writes)), 1);
}

TEST_F(CommitSplitterTest, HolesOfManyPagesAreSplitAndRepeatedOnesAreNot) {
  constexpr uint32_t kExtentCount = 64 * 100;
  constexpr uint64_t kHoleSize = uint64_t{kExtentCount} * 4096;
  const InodeId file = CreateInode("file");
  std::vector<Operation> holes;
  for (uint64_t offset = 0; offset < 100 * kHoleSize; offset += kHoleSize) {
    TakeValue(Apply(MakeCommit(MakeWrite(file, offset, kExtentCount, 4096, 0))));
    holes.emplace_back(WriteOperation{file, {{offset, kHoleSize}}});
  }
  EXPECT_GE(ApplyInParts(MakeCommitOf(holes)), 4);
  EXPECT_EQ(GetInode(file).attributes.mapped_bytes, 0);
  EXPECT_EQ(ApplyInParts(MakeCommitOf(holes)), 1);
}

TEST_F(CommitSplitterTest, ChangesOfManyXattrsAreSplitBeforeTheRelease) {
  const InodeId file = CreateInode("file");
  std::vector<Operation> changes;
  changes.reserve(4000);
  for (int number = 0; number < 4000; ++number) changes.emplace_back(MakeXattrChange(file, number));
  CommitRequest request = MakeCommitOf(changes);
  request.released_inodes = {{file, 1}};
  EXPECT_GE(ApplyInParts(request), 4);
  tables_.Reload();
  EXPECT_EQ(GetInode(file).xattrs.size(), changes.size());
  EXPECT_FALSE(GetInode(file).owner.journal);
  EXPECT_EQ(ApplyInParts(request), 1);  // A repeated request costs nothing.
}

TEST_F(CommitSplitterTest, RecordsBeforeARefusedOneAreStored) {
  const InodeId file = CreateInode("file");
  SetAttributesOperation refused = MakeXattrChange(file, 2);
  refused.xattrs.push_back({"user.0", std::nullopt});
  refused.xattrs.push_back({"user.0", "", XattrCondition::kPresent});
  const CommitRequest request =
      MakeCommitOf({MakeXattrChange(file, 0), MakeXattrChange(file, 1), refused});
  EXPECT_EQ(Apply(request).status().ToErrno(), ENODATA);
  tables_.Reload();
  EXPECT_EQ(GetInode(file).xattrs,
            (std::map<std::string, std::string>{{"user.0", ""}, {"user.1", ""}}));
}

TEST_F(CommitSplitterTest, ReplacingAValueCountsOnlyItsNewSize) {
  Inode inode;
  const auto set_xattr = [&](const std::string& name, size_t size) {
    return ApplySetAttributes({.xattrs = {{name, std::string(size, 'x')}}}, inode).ToErrno();
  };
  EXPECT_EQ(set_xattr("a", kMaxXattrBytes - 1), 0);
  EXPECT_EQ(set_xattr("b", 0), ENOSPC);
  EXPECT_EQ(set_xattr("a", kMaxXattrBytes), ENOSPC);
  EXPECT_EQ(set_xattr("a", kMaxXattrBytes - 2), 0);
  EXPECT_EQ(set_xattr("b", 0), 0);
}

}  // namespace
}  // namespace hivefs::metadata
