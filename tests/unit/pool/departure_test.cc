#include "admin/hosts.h"
#include "protocol/metadata_admin.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

class DepartureTest : public MountedPoolTest {
 protected:
  DepartureTest() { StartPoolAndHost(); }

  template <typename Request>
  typename Request::Reply CallRootShard(const Request& request) {
    return TakeValue(Await(router_->Call(map_.GetMetadataShard(kRootInode).id, request)));
  }

  size_t CountListedJournals() { return CallRootShard(ListJournalsRequest{}).journals.size(); }
  std::vector<HostSummary> ListAllHosts() {
    return TakeValue(Await(ListHosts(*router_, 0, GetTime() + 10s)));
  }
};

TEST_F(DepartureTest, UnmountedJournalIsUnlistedUntilItsNextMount) {
  for (const std::string name : {"first", "second"}) {
    const CreateReply file = CreateFile(name);
    WriteBytes(file.file.handle, 0, name);
    EXPECT_EQ(CountListedJournals(), 1);
    RunOnHost([&] { return host_->Shutdown(); });
    simulator_.RunFor(30s);
    EXPECT_EQ(CountListedJournals(), 0);
    EXPECT_EQ(GetExtents(file.entry.target.inode).size(), 1);
    host_process_->Kill();
    StartHost();
  }
}

TEST_F(DepartureTest, DisconnectedJournalIsUnlistedUntilItConnects) {
  simulator_.fabric().Isolate("host");
  simulator_.RunFor(62min);
  EXPECT_EQ(CountListedJournals(), 0);
  simulator_.fabric().HealAll();
  simulator_.RunFor(1min);
  EXPECT_EQ(CountListedJournals(), 1);
}

TEST_F(DepartureTest, ReconnectedHostKeepsAnOpenOrphanAtOnce) {
  simulator_.fabric().Isolate("host");
  simulator_.RunFor(62min);
  ASSERT_EQ(CountListedJournals(), 0);
  constexpr MountId kOtherMount{JournalId{0xa}, 1};
  CallRootShard(RegisterRequest{kOtherMount});
  const CreateOperation create{
      .parent = kRootInode, .name = "file", .mode = S_IFREG, .acquire = false};
  const InodeId inode = CallRootShard(ExecuteRequest{kOtherMount, 1, 1, create}).target;

  simulator_.fabric().HealAll();
  RunOnHost([&] { return host_->Open({}, inode, O_RDONLY); });
  CallRootShard(ExecuteRequest{kOtherMount, 2, 2, UnlinkOperation{kRootInode, "file"}});
  CallRootShard(ReapOrphansRequest{});
  EXPECT_EQ(CallRootShard(InspectInodesRequest{{inode}}).inodes.size(), 1);
}

TEST_F(DepartureTest, DisconnectedOwnerStaysListed) {
  CreateFile("file");
  host_process_->Kill();
  simulator_.RunFor(62min);
  EXPECT_EQ(CountListedJournals(), 1);
}

TEST_F(DepartureTest, EvictedOwnerOfADirectoryStaysListedUntilItIsForgotten) {
  RunOnHost([&] { return host_->MakeNode({}, kRootInode, "shot", S_IFDIR); });
  host_process_->Kill();
  const JournalId journal = ListAllHosts().at(0).journal;
  ASSERT_OK(Await(EvictJournalOnAllShards(*router_, journal, kNoDeadline)));
  simulator_.RunFor(62min);
  const std::vector<HostSummary> hosts = ListAllHosts();
  ASSERT_EQ(hosts.size(), 1);
  EXPECT_TRUE(hosts[0].MayHoldUncommittedData());
  ASSERT_OK(Await(ForgetJournalOnAllShards(*router_, journal, kNoDeadline)));
  EXPECT_TRUE(ListAllHosts().empty());
}

TEST_F(DepartureTest, PartlyEvictedJournalStaysListed) {
  ASSERT_GT(map_.metadata_shards.size(), 1);
  const JournalId journal = ListAllHosts().at(0).journal;
  host_process_->Kill();
  CallRootShard(EvictJournalRequest{journal});
  EXPECT_EQ(ListAllHosts().size(), 1);
  ASSERT_OK(Await(EvictJournalOnAllShards(*router_, journal, kNoDeadline)));
  EXPECT_TRUE(ListAllHosts().empty());
}

}  // namespace
}  // namespace hivefs
