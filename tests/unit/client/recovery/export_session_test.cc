#include "client/recovery/export_session.h"

#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

using ExportSessionTest = RecoveryFixture;

TEST_F(ExportSessionTest, CloseReleasesWhatAnUnfinishedExportHolds) {
  DrainHost(0);
  const auto count_owned_inodes = [&]() -> Task<uint64_t> {
    uint64_t inode_count = 0;
    const auto hosts = TakeValue(co_await ListHosts(cluster_.router(), 0, kNoDeadline));
    for (const HostSummary& host : hosts) inode_count += host.owned_inode_count;
    co_return inode_count;
  };
  bool may_close = false;
  SimulatedProcess& process = GetProcess(0);
  const auto closed = process.Submit([&]() -> Task<Status> {
    const auto map = cluster_.router().GetShardMap();
    const auto endpoint = RpcEndpoint::Create(process);
    const auto router = ShardRouter::Create(*endpoint, *map);
    const JournalOptions options{"/other-journal", map->pool, kMinJournalBytes};
    const auto journal = HIVEFS_CO_TRY(co_await Journal::Open(process, options));
    ExportSession session(process, *router, *journal, {journal->GetId(), 1});
    HIVEFS_CO_TRY(co_await session.Register());
    CreateOperation create{.parent = kRootInode, .name = "partial", .mode = S_IFREG};
    HIVEFS_CO_TRY(co_await session.CreateInode(create));
    while (!may_close) co_await SleepFor(10ms);
    co_await session.Close();
    co_return Status();
  });
  simulator_.RunFor(5s);
  EXPECT_EQ(Await(count_owned_inodes()), 1);
  may_close = true;
  ASSERT_OK(Await(closed));
  EXPECT_EQ(Await(count_owned_inodes()), 0);
  EXPECT_EQ(TakeValue(Await(ListHosts(cluster_.router(), 0, kNoDeadline))).size(), 2);
}

}  // namespace
}  // namespace hivefs
