// An erasure-coded shard whose index is older than its containers, or lost on all members.

#include <gmock/gmock.h>

#include "base/checksum.h"
#include "control/node_requests.h"
#include "protocol/control.h"
#include "transfer/coding/fragment_codec.h"
#include "unit/coding/coded_pool_fixture.h"

namespace hivefs {
namespace {

class LostIndexTest : public CodedPoolTest {
 protected:
  using DiskImages = std::vector<SimulatedDiskImage>;

  // The containers go to the second disk, which no restore affects.
  LostIndexTest() {
    StartCodedPool({.node_count = 6, .disk_count = 2});
    for (SimulatedProcess* node : nodes_) {
      node->disk().options().inject_error = [](SimulatedFileOperation operation,
                                               const std::string& path) {
        const bool is_refused = operation == SimulatedFileOperation::kWrite &&
                                path.starts_with("/disk-0/") && path.ends_with(".chunks");
        return is_refused ? EIO : 0;
      };
    }
  }

  DiskImages CopyDisks() {
    DiskImages images;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      EXPECT_OK(CallNode(index, {}, CompactNodeRequest{}));
      images.push_back(nodes_[index]->disk().TakeSnapshot());
    }
    return images;
  }

  // The last node stays down, so that no conversion uses the records that the start has staged.
  void RestoreFirstDisks(const DiskImages& backups) {
    for (SimulatedProcess* node : nodes_) node->Kill();
    for (size_t index = 0; index < nodes_.size(); ++index) {
      SimulatedDiskImage image = nodes_[index]->disk().TakeSnapshot();
      image.ReplaceDirectory("/disk-0", backups[index]);
      nodes_[index]->disk().RestoreSnapshot(image);
      if (index + 1 < nodes_.size()) StartNode(index);
    }
    // These entries move the fence past the lost batches.
    for (int count = 0; count < 30; ++count) ASSERT_OK(StoreChunks(MakeChunks(1, 100)));
    simulator_.RunFor(1s);
  }

  // Each node compacts as far as it may before the next one has scanned its containers.
  void ScanContainersInTurn() {
    const size_t running_count = nodes_.size() - 1;
    for (size_t count = 0; count < 2 * running_count; ++count) {
      const size_t index = (count + GetParam()) % running_count;
      ASSERT_OK(CallNode(index, {}, SettleChunksRequest{.scrubs = true}));
    }
    StartNode(running_count);
    simulator_.RunFor(60s);
    for (int count = 0; count < 2; ++count)
      ASSERT_OK(Await(router_->Call(kControlShard, RunGcRequest{})));
  }
};

TEST_P(LostIndexTest, UnindexedChunksAreDecodedFromOneOfTwoEncodings) {
  TestChunks chunks = MakeChunks(5, 100);
  while (chunks.size() < 600)
    chunks.push_back(MakeChunk(random_.GenerateBytes(2500) + std::string(2500, 'a')));
  const uint64_t prepare_id = ReferenceChunks(chunks);
  const DiskImages backups = CopyDisks();
  // Three members also have fragments of another encoding, from an abandoned batch.
  for (uint32_t position = 0; position < 3; ++position) {
    PutRecordsRequest request{.batch_id = 1};
    for (const EncodedChunk& chunk : std::span(chunks).subspan(5)) {
      const CompressedBytes frame = CompressChunk(chunk.bytes);
      const EncodedChunk copy{chunk.descriptor, frame.compression, frame.bytes};
      const EncodedChunk fragment = EncodeFragments({4, 2}, copy, ComputeEncoding(copy))[position];
      request.records.push_back({fragment, ComputeCrc32c(fragment.bytes.view())});
    }
    ASSERT_OK(CallNode(GetMember(position), GetShard(), request));
  }
  ASSERT_OK(UploadChunks(chunks));
  RestoreFirstDisks(backups);
  ASSERT_EQ(GetReadError(chunks.back()), ErrorCode::kNotFound);
  ScanContainersInTurn();
  ExpectExactRecords(chunks);
  ExpectEmptyAfterRelease(prepare_id);
}

TEST_P(LostIndexTest, FragmentsSurviveAnIndexThatNamesTheirRemovedCopies) {
  const size_t member = GetFollower(0);
  nodes_[member]->Kill();
  const TestChunks chunks = MakeChunks(60, 64 * kKiB);
  ReferenceAndStore(chunks);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (index != member) ASSERT_OK(CallNode(index, {}, CompactNodeRequest{}));
  }
  DiskImages backups;
  for (SimulatedProcess* node : nodes_) backups.push_back(node->disk().TakeSnapshot());
  std::vector<std::string> copy_paths;
  for (SimulatedProcess* node : nodes_) {
    std::ranges::copy_if(node->disk().ListFiles(), std::back_inserter(copy_paths),
                         [](const std::string& path) { return path.ends_with(".chunks"); });
  }
  StartNode(member);
  ExpectExactRecords(chunks);
  for (SimulatedProcess* node : nodes_)
    ASSERT_THAT(node->disk().ListFiles(),
                testing::Each(testing::Not(testing::AnyOfArray(copy_paths))));
  RestoreFirstDisks(backups);
  ASSERT_NE(LookUpLayout(chunks[0]).copy_positions, 0);
  ScanContainersInTurn();
  ExpectExactRecords(chunks);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostIndexTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace hivefs
