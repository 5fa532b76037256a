#include <gmock/gmock.h>

#include "base/key.h"
#include "chunk_store/chunk_index.h"
#include "metadata/state/schema.h"
#include "raft/rpc.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {
namespace {

class MalformedSnapshotTest : public ChunkPoolTest {
 protected:
  static constexpr const char* kUndecodableValue = "\xff";

  void SetUp() override {
    StartPool();
    ReferenceAndStore(chunks_);
  }

  void TearDown() override {
    for (const SimulatedProcess* node : nodes_) EXPECT_EQ(node->exit_count(), 0);
    RunEpochs(3);
    ExpectExactReplicas(chunks_);
  }

  // Sends a snapshot of one page to two replicas, in the name of the third.
  void ExpectRefusal(ShardId shard, const RaftSnapshotRows& rows,
                     const std::optional<SnapshotPart>& part, const std::string& expected_text) {
    const RaftPosition position{.term = term_ += 100, .index = 1'000'000};
    const RaftSnapshotPageRequest page{
        .leader = map_.nodes[2].id,
        .term = term_,
        .transfer_id = term_,
        .rows = rows,
        .snapshot_state = RaftAppliedState{position, {position, map_.FindShard(shard)->nodes}},
        .part = part};
    for (const size_t index : {0, 1}) {
      EXPECT_THAT(CallNode(index, shard, page).status().message(),
                  testing::HasSubstr(expected_text));
    }
  }

  static SnapshotPart MakePart(const std::vector<TableRow>& rows, bool is_last = true) {
    struct SnapshotRows {
      uint64_t max_row_count = 0;
      std::string rows;
    } content;
    for (const TableRow& row : rows) AppendTableRow(row, content.rows);
    return {.bytes = EncodeToBuffer(content), .is_first = true, .is_last = is_last};
  }

  const TestChunks chunks_ = MakeChunks(3);
  uint64_t term_ = 0;
};

TEST_F(MalformedSnapshotTest, MetadataShardRefusesIt) {
  const RaftSnapshotRows rows = {
      {MakeKey(metadata::kSummaryTag), kUndecodableValue},
      {MakeKey(metadata::kInodeTag, kRootInode), kUndecodableValue},
      {MakeKey(metadata::kOrphanTag, kRootInode), kUndecodableValue},
      {MakeKey(metadata::kRechunkTag, "short"), ""},
      {MakeKey(metadata::kExtentTag, kRootInode, uint64_t{0}, uint64_t{1}),
       EncodeToString(metadata::ExtentPage())}};
  for (const auto& row : rows) ExpectRefusal(map_.metadata_shards[0].id, {row}, {}, "malformed");
}

TEST_F(MalformedSnapshotTest, ControlGroupRefusesIt) {
  for (const char* key : {"map", "gc"})
    ExpectRefusal(kControlShard, {{key, kUndecodableValue}}, {}, "malformed");
}

TEST_F(MalformedSnapshotTest, ChunkShardRefusesIt) {
  const std::string entry = EncodeToString(ChunkIndexEntry{.size = 1});
  const TableRow row{chunks_[0].descriptor.hash, {entry}};
  const std::string later_summary = EncodeToString(ChunkIndexSummary{.format_version = 1000});
  ExpectRefusal(GetShard(), {{"s", kUndecodableValue}}, MakePart({}), "malformed");
  ExpectRefusal(GetShard(), {{"s", later_summary}}, MakePart({}), "format version 1000");
  ExpectRefusal(GetShard(), {}, MakePart({{row.hash, {kUndecodableValue}}}), "malformed");
  ExpectRefusal(GetShard(), {}, MakePart({row, row}), "out of order");
  ExpectRefusal(GetShard(), {}, MakePart({row}, /*is_last=*/false), "lacks its last part");
  ExpectRefusal(GetShard(), {}, {}, "lacks its last part");
}

}  // namespace
}  // namespace hivefs
