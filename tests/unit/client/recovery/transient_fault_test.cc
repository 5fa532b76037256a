// Synced data commits despite a fault of its host.

#include "client/journal/journal.h"
#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

using TransientFaultTest = RecoveryFixture;

TEST_F(TransientFaultTest, AFailedJournalCommitsItsSyncedRecordsAndNoOthers) {
  const TestFile file = OpenPath(0, "/log");
  WriteDurably(file, 0, "first ");
  simulator_.RunFor(200ms);
  WriteDurably(file, 6, "second ");
  simulator_.RunFor(200ms);
  ASSERT_GT(GetHostStatus(0).backlog_record_count, 0U);
  auto& inject_error = GetProcess(0).disk().options().inject_error;
  inject_error = [](auto operation, const std::string& /*path*/) {
    return operation == SimulatedFileOperation::kWrite ? EIO : 0;
  };
  WriteRange(file, 13, "unsynced");
  EXPECT_EQ(GetErrno([&](auto& mount) { return mount.filesystem().Sync(file.handle); }), EIO);
  inject_error = nullptr;
  EXPECT_EQ(ReadPath(1, "/log"), "first second ");
  simulator_.RunFor(10s);
  EXPECT_EQ(ReadPath(1, "/log"), "first second ");
  EXPECT_EQ(TryWrite(file), EIO);

  StopHost();
  StartHost();
  DrainHost(0);
  CommitFile(1, "/log", "released");
}

// The parameter is whether writes fail too. After a mount, only the journal has the chunks.
class UnreadableJournalTest : public RecoveryFixture, public testing::WithParamInterface<bool> {
 protected:
  UnreadableJournalTest() {
    CommitFile(0, "/file", "base");
    const TestFile file = OpenPath(0, "/file");
    IsolateHost();
    WriteDurably(file, 4, " synced");
    StopHost();
    inject_error_ = [this](auto operation, const std::string& /*path*/) {
      const bool is_read = operation == SimulatedFileOperation::kRead;
      const bool is_mounted = has_written_;
      has_written_ |= operation == SimulatedFileOperation::kWrite;
      has_failed_ |= is_read && is_mounted;
      return has_failed_ && (is_read || GetParam()) ? EIO : 0;
    };
    cluster_.hosts()[0].Start();
    while (!has_failed_) simulator_.RunFor(10ms);
  }

  decltype(SimulatedDiskOptions::inject_error)& inject_error_ =
      GetProcess(0).disk().options().inject_error;
  bool has_written_ = false;
  bool has_failed_ = false;
};

TEST_P(UnreadableJournalTest, GivesOtherHostsNoStaleVersionAndCommitsOnceItIsReadable) {
  const auto read_file = [](SimulatedMount& mount) -> Task<Status> {
    EXPECT_EQ(HIVEFS_CO_TRY(co_await mount.ReadFile("/file")), "base synced");
    co_return Status();
  };
  EXPECT_FALSE(Await(AwaitFor(20s, cluster_.hosts()[1].RunApplication(read_file))).has_value());
  EXPECT_GT(GetHostStatus(0).backlog_record_count, 0U);
  EXPECT_TRUE(GetHostStatus(0).journal_read_error.has_value());
  inject_error_ = nullptr;
  simulator_.RunFor(10s);
  EXPECT_FALSE(GetHostStatus(0).journal_read_error.has_value());
  EXPECT_EQ(ReadPath(1, "/file"), "base synced");
  if (GetParam()) return;
  EXPECT_EQ(ReadPath(0, "/file"), "base synced");
  EXPECT_EQ(TryDrain(), 0);
  CommitFile(1, "/file", "released");
}

INSTANTIATE_TEST_SUITE_P(Writes, UnreadableJournalTest, testing::Bool());

TEST_F(TransientFaultTest, MountsThatNeverRegisterDoNotMakeTheJournalOutdated) {
  const TestFile file = OpenPath(0, "/file");
  DrainHost(0);
  IsolateHost();
  WriteDurably(file, 0, "synced");
  StopHost();
  for (int count = 0; count < 300; ++count) {
    ASSERT_OK(Await(GetProcess(0).Submit([&]() -> Task<Status> {
      const JournalOptions options{"/journal", cluster_.router().GetShardMap()->pool, 8 * kMiB};
      co_return (co_await Journal::Open(GetProcess(0), options)).status();
    })));
  }
  StartHost();
  EXPECT_EQ(ReadPath(1, "/file"), "synced");
  EXPECT_EQ(GetErrno([](auto& mount) { return mount.WriteFile("/file", "released"); }), 0);
}

}  // namespace
}  // namespace hivefs
