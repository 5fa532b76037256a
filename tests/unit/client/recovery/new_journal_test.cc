// A host mounts a new journal while its earlier one holds a synced write.

#include "client/journal/journal.h"
#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

using NewJournalTest = RecoveryFixture;

TEST_F(NewJournalTest, ReportsTheEarlierJournalOnceAlsoAfterAMountThatNeverRegistered) {
  const TestFile file = OpenPath(0, "/file");
  DrainHost(0);
  IsolateHost();
  WriteDurably(file, 0, "synced");
  StopHost();
  ASSERT_OK(Await(GetProcess(0).Submit([&]() -> Task<Status> {
    HIVEFS_CO_TRY(co_await GetProcess(0).GetDisk().RenameFile("/journal", "/earlier"));
    const JournalOptions options{"/journal", cluster_.router().GetShardMap()->pool, 8 * kMiB};
    co_return (co_await Journal::Open(GetProcess(0), options)).status();
  })));
  StartHost();
  ExpectReportedLoss();
  StopHost();
  StartHost();
  EXPECT_EQ(TryDrain(), 0);
}

}  // namespace
}  // namespace hivefs
