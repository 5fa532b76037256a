// Namespaces in which one shard has lost its part of an operation.

#include "control/node_requests.h"
#include "metadata/state/commands.h"
#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

using metadata::EntryStep;
using metadata::LinkStep;

class NamespaceRepairTest : public MountedPoolTest {
 protected:
  NamespaceRepairTest() {
    StartPoolAndHost();
    const CreateReply created = CreateFile("file");
    file_ = created.entry.target.inode;
    CloseAndDrain(created.file.handle);
  }

  void PlantStep(const metadata::Step& step) {
    const ShardId shard = map_.GetMetadataShard(metadata::GetSubject(step)).id;
    ASSERT_OK(Await(
        router_->Call(shard, metadata::RepairRequest{{.log_index = random_.Generate()}, step})));
  }

  Result<ExecuteReply> Execute(InodeId parent, const Operation& operation) {
    const ExecuteRequest request{
        .mount = {JournalId{7}, 1}, .request_id = ++request_count_, .operation = operation};
    return Await(router_->Call(map_.GetMetadataShard(parent).id, request, GetTime() + 20s));
  }

  InodeId CreateDirectory(InodeId parent, const std::string& name) {
    return Execute(parent,
                   CreateOperation{
                       .parent = parent, .name = name, .mode = S_IFDIR | 0755, .acquire = false})
        ->target;
  }

  void ExpectSuccessfulRepair() {
    EXPECT_FALSE(Audit().findings.IsClean());
    ASSERT_OK(Await(AuditPool(*router_, false, [](auto /*step*/) {}, Timestamp{})));
    EXPECT_EQ(Audit().findings.namespace_errors, 0U);
  }

  InodeId file_;
  uint64_t request_count_ = 0;
};

TEST_F(NamespaceRepairTest, SurplusNameOfAFileBecomesAHardLink) {
  PlantStep(EntryStep{kRootInode, "old", {}, file_, S_IFREG});
  ExpectSuccessfulRepair();
  RunOnHost([&] { return host_->Unlink(kRootInode, "old"); });
  CollectGarbage();
  EXPECT_EQ(RunOnHost([&] { return host_->Lookup(kRootInode, "file"); }).target.inode, file_);
  EXPECT_TRUE(Audit().findings.IsClean());
}

TEST_F(NamespaceRepairTest, SurplusNameOfAChangingFileIsReported) {
  PlantStep(EntryStep{kRootInode, "old", {}, file_, S_IFREG});
  const auto change_file = [&]() -> Task<> {
    while (true) {
      const ExecuteRequest request{
          .mount = {JournalId{7}, 1},
          .request_id = ++request_count_,
          .operation = SetAttributesOperation{.inode = file_, .permissions = 0600}};
      std::ignore = co_await router_->Call(map_.GetMetadataShard(file_).id, request);
    }
  };
  const auto audit_pool = [&]() -> Task<Result<PoolAudit>> {
    TaskScope writers;
    for (int index = 0; index < 16; ++index) writers.Spawn(change_file);
    co_return co_await AuditPool(*router_, false, [](auto /*step*/) {});
  };
  EXPECT_GT(Await(audit_pool())->findings.namespace_errors, 0U);
}

TEST_F(NamespaceRepairTest, DirectoryKeepsOneEntryAndItsParentAgrees) {
  const InodeId first = CreateDirectory(kRootInode, "first");
  const InodeId second = CreateDirectory(kRootInode, "second");
  const InodeId third = CreateDirectory(kRootInode, "third");
  PlantStep(EntryStep{first, "duplicate", {}, second, S_IFDIR});
  PlantStep(LinkStep{third, 0, first, "lost"});
  ExpectSuccessfulRepair();
  EXPECT_OK(Execute(kRootInode, UnlinkOperation{kRootInode, "first", true}));
}

TEST_F(NamespaceRepairTest, CycleFailsAMoveAndIsLinkedIntoTheRoot) {
  const InodeId outer = CreateDirectory(kRootInode, "outer");
  const InodeId inner = CreateDirectory(outer, "inner");
  CreateDirectory(kRootInode, "moved");
  PlantStep(EntryStep{kRootInode, "outer", outer});
  PlantStep(EntryStep{inner, "outer", {}, outer, S_IFDIR});
  PlantStep(LinkStep{outer, 0, inner, "outer"});
  const RenameOperation move{kRootInode, "moved", inner, "moved"};
  EXPECT_EQ(Execute(kRootInode, move).status().ToErrno(), EIO);
  ExpectSuccessfulRepair();
  EXPECT_OK(Execute(kRootInode, move));
}

TEST_F(NamespaceRepairTest, DanglingEntryCanBeRemovedButNotMoved) {
  for (const ShardInfo& shard : map_.metadata_shards) {
    PlantStep(
        EntryStep{kRootInode, "dangling", {}, MakeInodeId(999'999, shard.range_begin), S_IFREG});
    EXPECT_EQ(Execute(kRootInode, RenameOperation{kRootInode, "dangling", kRootInode, "file"})
                  .status()
                  .ToErrno(),
              ENOENT);
    EXPECT_OK(Execute(kRootInode, UnlinkOperation{kRootInode, "dangling"}));
  }
  EXPECT_TRUE(Audit().findings.IsClean());
}

TEST_F(NamespaceRepairTest, TransactionsOfLostEntriesBlockNoLaterOnes) {
  const ShardId participant = map_.GetMetadataShard(kRootInode).id;
  const ShardInfo& coordinator = map_.metadata_shards.back();
  ASSERT_NE(coordinator.id, participant);
  const InodeId inode = MakeInodeId(999'999, coordinator.range_begin);
  ASSERT_OK(Await(router_->Call(
      participant, metadata::ResolveRequest{
                       {coordinator.id, 1'000'000}, metadata::Decision::kAbort, 1'000'000})));
  ASSERT_OK(Await(router_->Call(
      participant, metadata::VoteRequest{{coordinator.id, 1'000'001},
                                         {JournalId{7}, 1},
                                         {EntryStep{kRootInode, "name", {}, inode, S_IFREG}}})));
  for (const size_t index : {0, 1}) {
    nodes_[index]->Kill();
    ASSERT_OK(Await(nodes_[index]->disk().OpenFile("/disk-0/store.damaged", {.create = true})));
  }
  for (const size_t index : {0, 1}) StartNode(index);
  simulator_.RunFor(5s);
  for (const size_t index : {0, 1}) ASSERT_OK(CallNode(index, {}, ConfirmDiskRequest{true}));

  ASSERT_OK(Execute(
      kRootInode,
      CreateOperation{.parent = kRootInode, .name = "name", .mode = S_IFREG, .acquire = false}));
  InodeId directory = kRootInode;
  while (map_.GetMetadataShard(directory).id != coordinator.id)
    directory = CreateDirectory(directory, "directory");
  EXPECT_OK(Execute(directory, LinkOperation{directory, "link", file_}));
}

}  // namespace
}  // namespace hivefs
