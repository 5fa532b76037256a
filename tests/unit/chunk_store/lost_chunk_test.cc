#include <gmock/gmock.h>

#include "admin/maintenance.h"
#include "admin/pool_status.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

using testing::Contains;
using testing::Each;
using testing::Field;

class LostChunkTest : public ChunkPoolTest {
 protected:
  ErrorCode RemoveNode(size_t index, bool accepts_data_loss = false) {
    const NodeId node = map_.nodes[index].id;
    EXPECT_OK(Await(router_->Call(kControlShard, RemoveNodeRequest{node, accepts_data_loss})));
    const std::optional<Status> status =
        Await(AwaitFor(60s, WaitForNodeRemoval(*router_, node, [](const std::string&) {})));
    return status ? status->code() : ErrorCode::kTimeout;
  }

  size_t GetHolder(size_t rank) const {
    return GetHolderNodes(map_, map_.chunk_shards.front()).at(rank).value - 1;
  }
};

TEST_F(LostChunkTest, DeletedUnrepairableChunksDoNotEndAMoveThatLacksAnother) {
  StartPool({.node_count = 4, .replica_count = 1});
  const size_t source = GetHolder(0);
  const TestChunks damaged = MakeChunks(100);
  ASSERT_OK(StoreChunks(damaged));
  SettleNodes();
  ASSERT_OK(CallNode(source, {}, CompactNodeRequest{}));
  RestartAllNodesAfterPowerCut();  // The next chunk gets another container.
  const TestChunks intact = MakeChunks(1);
  ReferenceAndStore(intact);
  for (const EncodedChunk& chunk : damaged) DamageCopy(source, chunk);
  const std::string path = LocateCopy(source, intact[0]).value_or(ChunkCopy()).path;
  nodes_[source]->disk().options().inject_error = [&](SimulatedFileOperation operation,
                                                      const std::string& accessed_path) {
    return operation == SimulatedFileOperation::kRead && accessed_path == path ? EIO : 0;
  };
  EXPECT_EQ(RemoveNode(source), ErrorCode::kTimeout);
  RunEpochs(3);
  ASSERT_EQ(LookUpEntry(damaged[0]).size, 0);
  EXPECT_EQ(RemoveNode(source), ErrorCode::kTimeout);

  nodes_[source]->disk().options().inject_error = nullptr;
  EXPECT_EQ(RemoveNode(source), ErrorCode::kOk);
  nodes_[source]->Kill();
  ExpectReadable(intact);
}

TEST_F(LostChunkTest, AcceptedDataLossEndsAMoveFromAnUnreadableDisk) {
  StartPool({.node_count = 4, .replica_count = 1});
  const TestChunks chunks = MakeChunks(1);
  ReferenceAndStore(chunks);
  nodes_[GetHolder(0)]->disk().options().inject_error = [](SimulatedFileOperation operation,
                                                           const std::string& path) {
    return operation == SimulatedFileOperation::kRead && path.ends_with(".chunks") ? EIO : 0;
  };
  EXPECT_EQ(RemoveNode(GetHolder(0), /*accepts_data_loss=*/true), ErrorCode::kOk);
  EXPECT_EQ(GetReadError(chunks[0]), ErrorCode::kCorruption);
}

// The only holder of `chunks_` is removed.
class LeavingHolderTest : public LostChunkTest {
 protected:
  LeavingHolderTest() {
    StartPool({.node_count = 4, .replica_count = 1, .disk_count = 2});
    source_ = GetHolder(0);
    prepare_id_ = ReferenceChunks(chunks_);
    for (const EncodedChunk& chunk : chunks_) EXPECT_OK(StoreChunks({chunk}));
    SettleNodes();
    EXPECT_OK(CallNode(source_, {}, CompactNodeRequest{}));
  }

  // Each operation on a path that contains `path_part` fails with `error_number`.
  void InjectError(std::string path_part, int error_number) {
    nodes_[source_]->disk().options().inject_error = [=](SimulatedFileOperation /*operation*/,
                                                         const std::string& path) {
      return path.find(path_part) != std::string::npos ? error_number : 0;
    };
  }

  void ClearErrors() { nodes_[source_]->disk().options().inject_error = nullptr; }

  void ExpectRemovalWithoutLoss() {
    EXPECT_EQ(RemoveNode(source_), ErrorCode::kOk);
    nodes_[source_]->Kill();
    ExpectReadable(chunks_);
  }

  const TestChunks chunks_ = MakeChunks(40);
  size_t source_ = 0;
  uint64_t prepare_id_ = 0;
};

TEST_F(LeavingHolderTest, BlockedMoveFetchesTheChunksOfARemountedDisk) {
  // Each start opens a container on a random disk.
  TestChunks chunks = chunks_;
  const auto is_on_second_disk = [&] {
    return LocateCopy(source_, chunks[0]).value_or(ChunkCopy()).path.starts_with("/disk-1");
  };
  for (int attempt = 0; !is_on_second_disk(); ++attempt) {
    ASSERT_LT(attempt, 30);
    RestartAllNodesAfterPowerCut();
    chunks = MakeChunks(1);
    ReferenceAndStore(chunks);
    ASSERT_OK(CallNode(source_, {}, CompactNodeRequest{}));
  }
  nodes_[source_]->Kill();
  InjectError("/disk-1/containers", ENOENT);
  StartNode(source_);
  EXPECT_EQ(RemoveNode(source_), ErrorCode::kFailedPrecondition);
  nodes_[source_]->Kill();
  ClearErrors();
  StartNode(source_);
  ExpectRemovalWithoutLoss();
  ExpectReadable(chunks);
}

TEST_F(LeavingHolderTest, DetachedDiskBlocksTheMoveBeforeItCountsAsFailed) {
  InjectError(".chunks", ENOENT);
  SettleNodes(/*scrubs=*/true);  // Closes the containers.
  EXPECT_EQ(RemoveNode(source_), ErrorCode::kFailedPrecondition);
  ClearErrors();
  ExpectRemovalWithoutLoss();
}

TEST_F(LeavingHolderTest, MoveFetchesTheContainersOfADamagedStore) {
  InjectError(".chunks", EIO);  // The move continues after the change of membership.
  EXPECT_EQ(RemoveNode(source_), ErrorCode::kTimeout);
  nodes_[source_]->Kill();
  ClearErrors();
  ASSERT_OK(Await(nodes_[source_]->disk().OpenFile("/disk-0/store.damaged", {.create = true})));
  StartNode(source_);
  ExpectRemovalWithoutLoss();
}

// The target has become the only voter and has fetched no chunk. Then both nodes lose their stores.
class LostIndexTest : public LeavingHolderTest {
 protected:
  LostIndexTest() {
    InjectError(".chunks", EIO);
    EXPECT_EQ(RemoveNode(source_), ErrorCode::kTimeout);
    target_ = CallNode(source_, {}, GetShardMapRequest{})->chunk_shards[0].nodes[0].value - 1;
    // One store at a time, so that the other shards keep their majority.
    nodes_[source_]->disk().options().inject_error = [](SimulatedFileOperation operation,
                                                        const std::string& path) {
      return operation == SimulatedFileOperation::kRead && path.ends_with(".chunks") ? EIO : 0;
    };
    for (const size_t index : {source_, target_}) {
      nodes_[index]->Kill();
      EXPECT_OK(Await(nodes_[index]->disk().OpenFile("/disk-0/store.damaged", {.create = true})));
      StartNode(index);
      simulator_.RunFor(10s);
    }
  }

  void AcceptLoss() {
    for (const size_t index : {source_, target_})
      EXPECT_OK(CallNode(index, {}, ConfirmDiskRequest{.accept_data_loss = true}));
  }

  size_t target_ = 0;
};

TEST_F(LostIndexTest, LeavingNodeUploadsTheReferencedChunks) {
  ClearErrors();
  AcceptLoss();
  ExpectRemovalWithoutLoss();
}

TEST_F(LostIndexTest, UnreadableContainersBlockTheMove) {
  AcceptLoss();
  EXPECT_EQ(RemoveNode(source_), ErrorCode::kFailedPrecondition);
  ClearErrors();
  simulator_.RunFor(40s);
  ExpectRemovalWithoutLoss();
}

TEST_F(LostIndexTest, SilentLeavingNodeBlocksTheMove) {
  AcceptLoss();
  simulator_.RunFor(10s);
  nodes_[source_]->Kill();
  ClearErrors();
  EXPECT_EQ(RemoveNode(source_), ErrorCode::kFailedPrecondition);
  StartNode(source_);
  ExpectRemovalWithoutLoss();
}

TEST_F(LeavingHolderTest, BlockedMoveEndsOnceTheLostChunkIsDeleted) {
  DamageCopy(source_, chunks_[0]);
  EXPECT_EQ(RemoveNode(source_), ErrorCode::kFailedPrecondition);
  ReleaseReferences(prepare_id_);
  RunEpochs(3);
  EXPECT_EQ(RemoveNode(source_), ErrorCode::kOk);
}

TEST_F(LeavingHolderTest, BlockedMoveEndsOnceTheLostChunkIsWrittenAgain) {
  DamageCopy(source_, chunks_[0]);
  EXPECT_EQ(RemoveNode(source_), ErrorCode::kFailedPrecondition);
  ASSERT_OK(StoreChunks({chunks_[0]}));
  ExpectRemovalWithoutLoss();
}

// One of two holders is dead, and the other's copy is damaged.
class DeadHolderTest : public LostChunkTest {
 protected:
  DeadHolderTest() {
    StartPool({.node_count = 4, .replica_count = 2, .dead_node_timeout = 3s});
    ReferenceAndStore(chunks_);
    SettleNodes();
    DamageCopy(GetHolder(0), chunks_[0]);
    nodes_[GetHolder(1)]->CutPower();
  }

  const TestChunks chunks_ = MakeChunks(1);
};

TEST_F(DeadHolderTest, ReadsAndClonesWaitForALostNode) {
  EXPECT_EQ(GetReadError(chunks_[0]), ErrorCode::kTimeout);
  EXPECT_THAT(OfferChunks(chunks_), Each(OfferAnswer::kRepairing));
  simulator_.RunFor(20s);
  EXPECT_EQ(GetReadError(chunks_[0]), ErrorCode::kTimeout);
  EXPECT_THAT(OfferChunks(chunks_), Each(OfferAnswer::kRepairing));
  const PoolStatus status = Await(CollectPoolStatus(*router_));
  EXPECT_THAT(status.warnings, Contains(Field(&PoolWarning::code, "unrepairable")));
  EXPECT_THAT(status.warnings, Contains(Field(&PoolWarning::code, "move_blocked")));
  EXPECT_OK(Await(SettlePool(*router_, false, [](const std::string&) {})));
}

TEST_F(DeadHolderTest, RemovalKeepsTheOnlyIntactCopy) {
  EXPECT_EQ(RemoveNode(GetHolder(1)), ErrorCode::kFailedPrecondition);
  simulator_.RunFor(10s);
  StartNode(GetHolder(1));
  simulator_.RunFor(10s);
  EXPECT_EQ(RemoveNode(GetHolder(1)), ErrorCode::kOk);
  nodes_[GetHolder(1)]->Kill();
  ExpectReadable(chunks_);
}

TEST_F(DeadHolderTest, RemovalEndsOnceTheLossIsAccepted) {
  EXPECT_EQ(RemoveNode(GetHolder(1), /*accepts_data_loss=*/true), ErrorCode::kOk);
  EXPECT_EQ(GetReadError(chunks_[0]), ErrorCode::kCorruption);
  EXPECT_THAT(OfferChunks(chunks_), Each(OfferAnswer::kLost));
  ASSERT_OK(StoreChunks(chunks_));
  ExpectReadable(chunks_);
}

}  // namespace
}  // namespace hivefs
