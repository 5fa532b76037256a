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

TEST_F(ExportSessionTest, ARunningExportIsConnectedAndItsEvictionLeavesNoRow) {
  const auto list_hosts = [&] {
    return TakeValue(Await(ListHosts(cluster_.router(), 0, kNoDeadline)));
  };
  const TestFile file = OpenPath(0, "/file");
  DrainHost(0);
  IsolateHost();
  WriteDurably(file, 0, "synced");
  StopHost();
  EvictHost();
  bool fails_writes = true;
  for (SimulatedNode& node : cluster_.nodes()) {
    node.process().disk().options().inject_error = [&](auto operation, const std::string& path) {
      const bool is_read = operation == SimulatedFileOperation::kRead;
      return fails_writes && !is_read && path.ends_with(".chunks") ? EIO : 0;
    };
  }
  StartHost();
  simulator_.RunFor(5s);  // The mount reports its status once it has stopped waiting.
  const auto hosts = list_hosts();
  const auto exporter =
      std::ranges::find_if(hosts, [](const HostSummary& host) { return host.prepare_count > 0; });
  ASSERT_NE(exporter, hosts.end());
  EXPECT_EQ(exporter->GetStateName(), "connected");

  ASSERT_OK(Await(EvictJournalOnAllShards(cluster_.router(), exporter->journal, kNoDeadline)));
  fails_writes = false;
  ExpectReportedLoss();
  EXPECT_EQ(list_hosts().size(), cluster_.hosts().size());
  for (SimulatedNode& node : cluster_.nodes())
    node.process().disk().options().inject_error = nullptr;
}

}  // namespace
}  // namespace hivefs
