// Records commit ahead of one whose chunk the journal cannot read, and a recovery follows.

#include "unit/chunking/test_bytes.h"
#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

class EarlyCommitTest : public RecoveryFixture {
 protected:
  EarlyCommitTest() : RecoveryFixture(/*metadata_shard_count=*/1) {
    const TestFile file = OpenPath(0, "/blocked");
    IsolateHost();
    WriteDurably(file, 0, "blocked bytes");
    StopHost();
    // The mount reads the journal before its first write, and the chunk after it.
    inject_error_ = [this](auto operation, const std::string& /*path*/) {
      has_written_ |= operation == SimulatedFileOperation::kWrite;
      return has_written_ && operation == SimulatedFileOperation::kRead ? EIO : 0;
    };
    StartHost();
    MakeDirectory(0, "/job");
    WritePath("/job/temporary-name", "early bytes");
    EXPECT_EQ(TryRename("/job/temporary-name", "/job/final-name"), 0);
    EXPECT_EQ(ReadPath(1, "/job/final-name"), "early bytes");
    CommitFile(1, "/job/final-name", "remote bytes");
    EXPECT_EQ(GetHostStatus(0).backlog_record_count, 1U);
  }

  void TearDown() override { EXPECT_EQ(ReadPath(1, "/job/final-name"), "remote bytes"); }

  void StopHostAndRepairDisk() {
    StopHost();
    inject_error_ = nullptr;
  }

  decltype(SimulatedDiskOptions::inject_error)& inject_error_ =
      GetProcess(0).disk().options().inject_error;
  bool has_written_ = false;
};

TEST_F(EarlyCommitTest, ADrainWaitsForTheFirstRecord) {
  const auto drain = [](SimulatedMount& mount) { return mount.filesystem().Drain(); };
  EXPECT_FALSE(Await(AwaitFor(20s, cluster_.hosts()[0].RunApplication(drain))).has_value());
  inject_error_ = nullptr;
  CommitFile(0, "/later", "later");
  EXPECT_EQ(TryDrain(), 0);
  EXPECT_EQ(ReadPath(1, "/blocked"), "blocked bytes");
}

TEST_F(EarlyCommitTest, AnEarlyRenameKeepsItsName) {
  std::mt19937_64 generator(1);
  const std::string content = DrawBytes(generator, 3 * kMiB);
  WritePath("/frame.tmp", content);
  ASSERT_EQ(TryRename("/frame.tmp", "/frame"), 0);
  simulator_.RunFor(5s);
  EXPECT_TRUE(ReadPath(1, "/frame") == content);
}

TEST_F(EarlyCommitTest, AReplayAppliesNoRecordTwice) {
  StopHostAndRepairDisk();
  StartHost();
  CommitFile(0, "/later", "later");
  EXPECT_EQ(TryDrain(), 0);
  EXPECT_EQ(ReadPath(1, "/blocked"), "blocked bytes");
}

TEST_F(EarlyCommitTest, AnEvictionExportsOnlyTheFirstRecord) {
  StopHostAndRepairDisk();
  EvictHost();
  StartHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/blocked", "blocked bytes"}}));
}

TEST_F(EarlyCommitTest, DamageToEarlyRecordsCostsNothing) {
  StopHostAndRepairDisk();
  DamageBytes(GetProcess(0), "final-name");
  DamageBytes(GetProcess(0), "early bytes");
  StartHost();
  EXPECT_EQ(TryDrain(), 0);
  EXPECT_EQ(ReadPath(1, "/blocked"), "blocked bytes");
}

TEST_F(EarlyCommitTest, DamageToTheFirstRecordCostsOnlyItsFile) {
  StopHostAndRepairDisk();
  DamageBytes(GetProcess(0), "blocked bytes");
  StartHost();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/blocked.incomplete", std::string(13, '\0')}}));
  WritePath("/later", "later");
  EXPECT_EQ(ReadPath(1, "/later"), "later");
}

}  // namespace
}  // namespace hivefs
