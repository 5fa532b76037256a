#include "protocol/metadata_admin.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

class ReaperTest : public MountedPoolTest {
 protected:
  ReaperTest() {
    StartPoolAndHost();
    reader_ = &reader_process_.Own(TakeValue(Await(reader_process_.Submit([&] {
      return Filesystem::Start(reader_process_, {{map_.nodes[0].address}, "/journal", 16 * kMiB});
    }))));
  }

  uint64_t CountOrphans() {
    const ShardId shard = map_.GetMetadataShard(kRootInode).id;
    return Await(router_->Call(shard, GetMetadataStatisticsRequest{}))->orphan_count;
  }

  SimulatedProcess& reader_process_ = simulator_.AddProcess("reader", {.role = Role::kHost});
  Filesystem* reader_ = nullptr;
};

TEST_F(ReaperTest, PeriodicPassWaitsAMinuteForASilentHost) {
  const CreateReply created = CreateFile("file");
  CloseAndDrain(created.file.handle);
  ASSERT_OK(Await(reader_process_.Submit(
      [&] { return reader_->Open({}, created.entry.target.inode, O_RDONLY); })));
  reader_process_.Pause();
  RunOnHost([&] { return host_->Unlink(kRootInode, "file"); });
  simulator_.RunFor(45s);
  EXPECT_EQ(CountOrphans(), 1);
  simulator_.RunFor(45s);
  EXPECT_EQ(CountOrphans(), 0);
}

}  // namespace
}  // namespace hivefs
