// A change arrives while its inode exists only as an intent. The test acts as the coordinator.

#include "metadata/state/commands.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs::metadata {
namespace {

constexpr MountId kWriter{JournalId{0xa}, 1};
constexpr MountId kReader{JournalId{0xb}, 1};  // It answers no invalidation.

class IntentRaceTest : public MountedPoolTest {};

TEST_F(IntentRaceTest, ChangeOfANewInodeWaitsForTheLeaseOfItsFirstReader) {
  StartPool();
  const ShardId shard = map_.GetMetadataShard(kRootInode).id;
  ASSERT_OK(Await(router_->Call(shard, RegisterRequest{kWriter})));
  for (uint64_t number = 1; number <= 40; ++number) {
    simulator_.RunFor(2 * kLeaseDuration);
    const TransactionId transaction{ShardId{99}, number};
    const InodeId id = MakeInodeId(1000 + number, GetSlot(kRootInode));
    const CreateOperation create{.inode = id, .mode = S_IFDIR | 0777, .acquire = false};
    ASSERT_OK(Await(router_->Call(shard, VoteRequest{transaction, kWriter, {create}})));

    const TimePoint start_time = GetTime();
    bool caches_old_mode = false;
    TaskScope tasks;
    tasks.Spawn([&]() -> Task<> {
      TakeValue(co_await router_->Call(shard, ResolveRequest{transaction, Decision::kCommit}));
    });
    tasks.Spawn([&]() -> Task<> {
      const GetInodeRequest request{{kReader}, id};
      const InodeView view = TakeValue(co_await router_->Call(shard, request)).view;
      caches_old_mode = view.is_cacheable && view.inode.attributes.mode == create.mode;
    });
    simulator_.RunFor(number * 25us);
    const SetAttributesOperation chmod{.inode = id, .permissions = 0700};
    ASSERT_OK(Await(router_->Call(shard, ExecuteRequest{kWriter, number, number, chmod})));
    EXPECT_FALSE(caches_old_mode && GetTime() < start_time + kLeaseDuration) << number;
  }
}

}  // namespace
}  // namespace hivefs::metadata
