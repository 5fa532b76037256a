#include <gtest/gtest-spi.h>

#include <cstring>

#include "base/checksum.h"
#include "chunk_store/container_recovery.h"
#include "chunk_store/container_writer.h"
#include "chunking/hash.h"
#include "io/block_alignment.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

class ContainerTest : public SimulationTest {
 protected:
  ContainerTest() {
    TakeValue(Await(environment_.disk().CreateDirectories("/containers")));
    table_.SetDiskSpace(0, DiskSpace{.total_bytes = 100 * kGiB, .available_bytes = 100 * kGiB});
  }

  ContainerRecord MakeRecord(std::string bytes) {
    const ChunkDescriptor descriptor{ComputeChunkHash(bytes), static_cast<uint32_t>(bytes.size())};
    const uint32_t checksum = ComputeCrc32c(bytes);
    return {
        ShardId{5}, ++log_index_, {descriptor, {}, Buffer::FromString(std::move(bytes))}, checksum};
  }
  ChunkLocation AppendBytes(std::string bytes) {
    return Await(writers_.AppendRecords({MakeRecord(std::move(bytes))}))->locations.at(0);
  }
  Result<ContainerContents> ScanRecords(ContainerId id) {
    return Await(ScanContainer(TakeValue(Await(table_.OpenContainer(id))), id));
  }

  ContainerTable table_{environment_.disk(), {"/containers"}, 0};
  ContainerWriterSet writers_{table_};
  uint64_t log_index_ = 0;
};

TEST_F(ContainerTest, ConcurrentAppendsShareASyncAndDescribeThemselves) {
  std::vector<ContainerRecord> records;
  std::vector<Task<Result<AppendedRecords>>> appends;
  while (records.size() < 200) {
    records.push_back(MakeRecord(random_.GenerateBytes(random_.GenerateBetween(1, 9000))));
    appends.push_back(writers_.AppendRecords({records.back()}));
  }
  const auto results = Await(AwaitAll(std::move(appends)));
  EXPECT_LE(environment_.disk().counts().sync_count, 3);
  const ContainerContents contents = TakeValue(ScanRecords(results[0]->locations[0].container));
  ASSERT_EQ(contents.records.size(), records.size());
  for (size_t index = 0; index < records.size(); ++index) {
    const ScannedRecord& scanned = contents.records[index];
    EXPECT_EQ(scanned.location, results[index]->locations.at(0));
    EXPECT_EQ(scanned.hash, records[index].chunk.descriptor.hash);
    EXPECT_EQ(scanned.log_index, records[index].log_index);
    EXPECT_EQ(*Await(table_.ReadCopy(scanned.location)), records[index].chunk.bytes);
  }
}

TEST_F(ContainerTest, OnlyLargeAppendsOfASustainedLoadWaitForOthers) {
  environment_.disk().options().sync_latency = {.minimum = 10us, .maximum = 10us};
  environment_.disk().options().access_latency = {.minimum = 10us, .maximum = 10us};
  const ContainerRecord large_record = MakeRecord(random_.GenerateBytes(40 * kKiB));
  const auto measure_append = [&](const ContainerRecord& record) {
    const TimePoint start_time = GetTime();
    EXPECT_OK(Await(writers_.AppendRecords({record})).status());
    return GetTime() - start_time;
  };
  measure_append(large_record);  // Creates the container.
  for (int count = 0; count < 100; ++count) EXPECT_LT(measure_append(large_record), 1ms);

  TaskScope load;
  load.Spawn([&]() -> Task<> {
    TaskScope appends;
    while (true) {
      appends.Spawn(
          [&]() -> Task<> { std::ignore = co_await writers_.AppendRecords({large_record}); });
      co_await SleepFor(1ms);
    }
  });
  simulator_.RunFor(500ms);
  const uint64_t group_count = writers_.GetGroupCount();
  simulator_.RunFor(100ms);
  EXPECT_LE(writers_.GetGroupCount() - group_count, 1 + (100ms / AppendPacer::kGroupInterval));
  for (int count = 0; count < 10; ++count) EXPECT_LT(measure_append(MakeRecord("small")), 1ms);
}

TEST_F(ContainerTest, StoresADenseMessageWithoutACopy) {
  constexpr size_t kChunkSize = 100'001;
  const MutableBuffer message(kMiB, kDiskBlockSize);
  random_.GenerateBytes(kMiB).copy(message.data(), kMiB);
  for (const size_t gap_size : {3, 5000}) {
    std::vector<ContainerRecord> records = {MakeRecord("before")};
    for (size_t offset = 4500; offset + kChunkSize < kMiB; offset += kChunkSize + gap_size) {
      const Buffer bytes = message.Share(offset, kChunkSize);
      records.emplace_back(MakeRecord(std::string(bytes.view()))).chunk.bytes = bytes;
    }
    records.push_back(MakeRecord("after"));
    EXPECT_EQ(std::ranges::count(AlignSegments(EncodeRecordGroup({}, records).buffers),
                                 message.data() + kDiskBlockSize, &Buffer::data),
              gap_size == 3 ? 1 : 0);
    const auto locations = Await(writers_.AppendRecords(records))->locations;
    const auto scanned = ScanRecords(locations[0].container)->records;
    for (size_t index = 0; index < records.size(); ++index) {
      EXPECT_EQ(scanned.at(scanned.size() - records.size() + index).location, locations[index]);
      EXPECT_EQ(*Await(table_.ReadCopies(locations))[index], records[index].chunk.bytes);
    }
  }
}

TEST_F(ContainerTest, StoresMessagesOfOneChunkAtSectorBoundariesWithoutACopy) {
  std::vector<ContainerRecord> records;
  std::vector<const char*> messages;
  for (const size_t chunk_size : {65'537, 70'001, 99'999}) {
    const MutableBuffer message(128 * kKiB, kDiskBlockSize);
    random_.GenerateBytes(message.size()).copy(message.data(), message.size());
    const Buffer bytes = message.Share(77, chunk_size);
    records.emplace_back(MakeRecord(std::string(bytes.view()))).chunk.bytes = bytes;
    messages.push_back(message.data());
  }
  const BufferList segments =
      AlignSegments(EncodeRecordGroup({}, records).buffers, kMinSegmentAlignment);
  for (const char* message : messages)
    EXPECT_EQ(std::ranges::count(segments, message, &Buffer::data), 1);
  const auto locations = Await(writers_.AppendRecords(records))->locations;
  const auto scanned = ScanRecords(locations[0].container)->records;
  for (size_t index = 0; index < records.size(); ++index) {
    EXPECT_EQ(scanned.at(index).location, locations[index]);
    EXPECT_EQ(*Await(table_.ReadCopy(locations[index])), records[index].chunk.bytes);
  }
}

TEST_F(ContainerTest, ScanSkipsADamagedGroupAndHeadersInsideChunks) {
  const ChunkLocation first = AppendBytes("first");
  const std::string path = table_.GetPath(first.container);
  // The chunk holds a block-aligned copy of the first group.
  AppendBytes(std::string(kDiskBlockSize - first.offset, 'x') +
              environment_.disk().ReadFile(path).substr(0, kDiskBlockSize));
  const ChunkLocation last = AppendBytes("last");
  environment_.disk().FlipBit(path, kDiskBlockSize + 45);
  const ContainerContents contents = TakeValue(ScanRecords(first.container));
  ASSERT_EQ(contents.records.size(), 2);
  EXPECT_EQ(contents.records[1].location, last);
}

TEST_F(ContainerTest, ScanSkipsOnlyALimitedNumberOfPersistentlyUnreadableBlocks) {
  const ContainerId id = AppendBytes(random_.GenerateBytes(3 * kDiskBlockSize)).container;
  const ChunkLocation last = AppendBytes("last");
  const auto file = TakeValue(Await(table_.OpenContainer(id)));
  auto& is_unreadable = environment_.disk().options().is_unreadable;
  is_unreadable = [](const std::string&, uint64_t offset, size_t length) {
    return offset == 0 || (offset <= 2 * kDiskBlockSize && 2 * kDiskBlockSize < offset + length);
  };
  EXPECT_EQ(TakeValue(Await(ScanContainer(file, id, 2))).records.at(0).location, last);
  EXPECT_FALSE(Await(ScanContainer(file, id, 1)).ok());
  is_unreadable = [read_count = 0](const auto&...) mutable { return ++read_count % 3 != 0; };
  EXPECT_EQ(TakeValue(Await(ScanContainer(file, id, 8))).records.size(), 2);
  is_unreadable = [](const auto&...) { return true; };
  EXPECT_FALSE(Await(ScanContainer(file, id, 8)).ok());
}

// A known issue: the scan cannot tell this bad sector from a failure of the whole disk.
TEST_F(ContainerTest, AnUnreadableContainerOfOneBlockIsExpectedToFailItsDisk) {
  const std::string path = table_.GetPath(AppendBytes("chunk").container);
  environment_.disk().options().is_unreadable = [path](const std::string& file, uint64_t offset,
                                                       size_t) {
    return file == path && offset == 0;
  };
  ContainerTable recovered_table(environment_.disk(), {"/containers"}, 0);
  ChunkShardRegistry registry;
  const auto store = TakeValue(environment_.OpenKeyValueStore("/store", {}));
  const Status status = Await(RecoverContainers(recovered_table, 0, *store, registry));
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(status), path);
}

TEST_F(ContainerTest, RecoveryStagesNoTornRecord) {
  const ChunkLocation synced = AppendBytes("synced");
  const ChunkLocation torn = AppendBytes(random_.GenerateBytes(3 * kDiskBlockSize));
  environment_.disk().FlipBit(table_.GetPath(torn.container), torn.offset + kDiskBlockSize);
  ContainerTable recovered_table(environment_.disk(), {"/containers"}, 0);
  ChunkShardRegistry registry;
  const auto store = TakeValue(environment_.OpenKeyValueStore("/store", {}));
  ASSERT_OK(Await(RecoverContainers(recovered_table, 0, *store, registry)));
  const StagedCopyMap& staged = registry.GetContainerState(ShardId{5})->staged;
  ASSERT_EQ(staged.size(), 1);
  EXPECT_EQ(staged.at(1).at(0).location, synced);
}

TEST_F(ContainerTest, RefusesANewerFormat) {
  const ContainerId id = AppendBytes("chunk").container;
  std::string header = environment_.disk().ReadFile(table_.GetPath(id)).substr(0, 40);
  header[4] = 3;
  const uint32_t checksum = ComputeCrc32c(std::string_view(header).substr(0, 36));
  std::memcpy(&header[36], &checksum, sizeof(checksum));
  environment_.disk().WriteFile(table_.GetPath(id), header);
  EXPECT_EQ(ScanRecords(id).status().code(), ErrorCode::kUnsupportedVersion);
}

TEST_F(ContainerTest, FailedSyncSealsTheContainer) {
  const ChunkLocation before = AppendBytes("before");
  environment_.disk().options().inject_error = [](SimulatedFileOperation operation,
                                                  const std::string&) {
    return operation == SimulatedFileOperation::kSync ? EIO : 0;
  };
  EXPECT_FALSE(Await(writers_.AppendRecords({MakeRecord("lost")})).ok());
  environment_.disk().options().inject_error = nullptr;
  simulator_.RunFor(1s);
  EXPECT_NE(AppendBytes("after").container, before.container);
  EXPECT_EQ(Await(table_.ReadCopy(before))->view(), "before");
}

}  // namespace
}  // namespace hivefs
