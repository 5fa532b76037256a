#include "protocol/metadata_admin.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

class DepartureTest : public MountedPoolTest {
 protected:
  DepartureTest() { StartPoolAndHost(); }

  size_t CountListedJournals() {
    const ShardId shard = map_.GetMetadataShard(kRootInode).id;
    return Await(router_->Call(shard, ListJournalsRequest{}))->journals.size();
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

TEST_F(DepartureTest, DisconnectedOwnerStaysListed) {
  CreateFile("file");
  host_process_->Kill();
  simulator_.RunFor(62min);
  EXPECT_EQ(CountListedJournals(), 1);
}

}  // namespace
}  // namespace hivefs
