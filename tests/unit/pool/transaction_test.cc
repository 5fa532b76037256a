// Clients race namespace requests across shards while nodes lose power. Each success must have
// taken effect exactly once, and the namespace must be a tree.

#include "async/notifier.h"
#include "rpc/fan_out.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

class CrossShardTest : public MountedPoolTest, public testing::WithParamInterface<uint64_t> {
 protected:
  CrossShardTest() : MountedPoolTest(GetParam()) { StartPool(); }

  Operation MakeRandomOperation() {
    const auto pick_name = [&] { return std::to_string(random_.GenerateBelow(3)); };
    const InodeId parent = random_.PickElement(directories_);
    const uint64_t choice = random_.GenerateBelow(10);
    if (choice < 2) {
      const uint32_t type = directories_.size() < 6 ? S_IFDIR : S_IFREG;
      return CreateOperation{.parent = parent, .name = pick_name(), .mode = type, .acquire = false};
    }
    if (choice < 4) return UnlinkOperation{parent, pick_name(), random_.GenerateBool(0.2)};
    if (choice < 5 && last_file_) return LinkOperation{parent, pick_name(), last_file_};
    return RenameOperation{parent, pick_name(), random_.PickElement(directories_), pick_name(),
                           static_cast<RenameMode>(random_.GenerateBelow(3))};
  }

  void RecordSuccess(const Operation& operation, const ExecuteReply& reply) {
    if (const auto* rename = std::get_if<RenameOperation>(&operation)) {
      if (rename->mode == RenameMode::kReplace && reply.replaced &&
          reply.replaced != reply.target) {
        --entry_count_;
      }
    } else {
      entry_count_ += std::holds_alternative<UnlinkOperation>(operation) ? -1 : 1;
    }
    for (const Inode& inode : reply.inodes) {
      if (inode.attributes.link_count == 0) {
        directories_.erase(inode.id);
      } else if (inode.IsDirectory()) {
        directories_.insert(inode.id);
      } else {
        last_file_ = inode.id;
      }
    }
  }

  Task<> RunClient(MountId mount) {
    TakeValue(
        CollectValues(co_await CallShards(*router_, map_.metadata_shards, RegisterRequest{mount})));
    for (uint64_t request_id = 1; request_id <= 150; ++request_id) {
      const Operation operation = MakeRandomOperation();
      const InodeId parent = std::visit(
          [](const auto& change) {
            if constexpr (requires { change.parent; }) return change.parent;
            return InodeId();
          },
          operation);
      const ShardId shard = map_.GetMetadataShard(parent).id;
      const ExecuteRequest request{mount, request_id, request_id, operation};
      const auto reply = co_await router_->Call(shard, request);
      EXPECT_EQ((co_await router_->Call(shard, request)).status().message(),
                reply.status().message());
      EXPECT_TRUE(reply.ok() || reply.status().code() == ErrorCode::kErrno)
          << reply.status().message();
      if (reply.ok()) RecordSuccess(operation, *reply);
      progress_.NotifyAll();
    }
  }

  std::set<InodeId> directories_ = {kRootInode};
  InodeId last_file_;
  int64_t entry_count_ = 0;
  Notifier progress_;
};

TEST_P(CrossShardTest, NamespaceSurvivesPowerCuts) {
  TaskScope clients;
  for (uint64_t index = 0; index < 4; ++index) clients.Spawn(RunClient({{1000 + index}, 1}));
  while (clients.size() > 0) {
    Await(progress_.Wait());
    simulator_.RunFor(random_.GenerateDuration(0ms, 200ms));
    const size_t victim = random_.GenerateBelow(nodes_.size());
    nodes_[victim]->CutPower();
    StartNode(victim);
  }
  int64_t listed_count = 0;
  for (const InodeId directory : directories_) {
    const auto listing = Await(
        router_->Call(map_.GetMetadataShard(directory).id, ReadDirectoryRequest{{}, directory}));
    if (listing.ok()) listed_count += std::ssize(listing->entries);
  }
  EXPECT_EQ(listed_count, entry_count_);
  for (const InodeProblem& problem : Audit().findings.inode_problems) {
    ADD_FAILURE() << "inode " << problem.inode.value << " " << problem.description;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrossShardTest, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace hivefs
