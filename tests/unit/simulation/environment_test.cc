#include <set>

#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

class SimulatedDiskTest : public SimulationTest {
 protected:
  std::shared_ptr<File> CreateFile(const std::string& path) {
    return TakeValue(Await(disk_.OpenFile(path, {.create = true})));
  }
  static BufferList MakeBlock(char byte) {
    return {Buffer::FromString(std::string(kDiskBlockSize, byte))};
  }

  SimulatedDisk& disk_ = environment_.disk();
};

TEST_F(SimulatedDiskTest, MatchesAStringUnderRandomWritesAndTruncations) {
  const auto file = CreateFile("/file");
  std::string expected;
  for (int step = 0; step < 300; ++step) {
    const size_t offset = random_.GenerateBelow(20000);
    if (random_.GenerateBool(0.2)) {
      ASSERT_OK(Await(file->Truncate(offset)));
      expected.resize(offset);
    } else {
      const std::string bytes = random_.GenerateBytes(random_.GenerateBetween(1, 9000));
      ASSERT_OK(Await(file->Write(offset, {Buffer::CopyFrom(bytes)})));
      expected.resize(std::max(expected.size(), offset + bytes.size()));
      expected.replace(offset, bytes.size(), bytes);
    }
    const size_t start = random_.GenerateBetween(0, expected.size());
    ASSERT_EQ(Await(file->Read(start, 10000))->view(), expected.substr(start, 10000));
  }
  ASSERT_OK(Await(file->Sync()));
  ASSERT_OK(Await(disk_.SyncDirectory("/")));
  disk_.CutPower();
  EXPECT_EQ(disk_.ReadFile("/file"), expected);
}

TEST_F(SimulatedDiskTest, PowerLossKeepsDropsOrTearsOnlyUnsyncedBlocks) {
  const std::string old_block(kDiskBlockSize, 'a');
  std::set<std::string> outcomes;
  for (int round = 0; round < 50; ++round) {
    disk_.WriteFile("/file", old_block + old_block);
    ASSERT_OK(Await(CreateFile("/file")->Write(kDiskBlockSize, MakeBlock('b'))));
    disk_.CutPower();
    ASSERT_TRUE(disk_.ReadFile("/file").starts_with(old_block));
    outcomes.insert(disk_.ReadFile("/file").substr(kDiskBlockSize));
  }
  EXPECT_TRUE(outcomes.contains(old_block));
  EXPECT_TRUE(outcomes.contains(std::string(kDiskBlockSize, 'b')));
  EXPECT_GT(outcomes.size(), 2);
}

TEST_F(SimulatedDiskTest, WriteAndSyncMakesOnlyItsOwnBytesDurable) {
  std::set<char> first_bytes;
  for (int round = 0; round < 30; ++round) {
    disk_.WriteFile("/file", std::string(2 * kDiskBlockSize, 'a'));
    const auto file = CreateFile("/file");
    ASSERT_OK(Await(file->Write(0, MakeBlock('b'))));
    ASSERT_OK(Await(file->WriteAndSync(kDiskBlockSize, MakeBlock('c'))));
    disk_.CutPower();
    ASSERT_TRUE(disk_.ReadFile("/file").ends_with(MakeBlock('c').front().view()));
    first_bytes.insert(disk_.ReadFile("/file").front());
  }
  EXPECT_TRUE(first_bytes.contains('a'));
}

TEST_F(SimulatedDiskTest, PowerLossMayUndoAnUnsyncedRename) {
  using Listings = std::set<std::vector<std::string>>;
  Listings listings;
  for (int round = 0; round < 30; ++round) {
    disk_.Wipe();
    disk_.WriteFile("/old", "content");
    ASSERT_OK(Await(disk_.RenameFile("/old", "/new")));
    disk_.CutPower();
    listings.insert(*Await(disk_.ListDirectory("/")));
  }
  EXPECT_EQ(listings, (Listings{{"old"}, {"new"}}));
}

TEST_F(SimulatedDiskTest, ReportsLocksAlignmentCapacityAndInjectedErrors) {
  const OpenOptions options{.create = true, .direct = true, .lock = true};
  const auto file = TakeValue(Await(disk_.OpenFile("/file", options)));
  EXPECT_EQ(Await(disk_.OpenFile("/file", options)).status().ToErrno(), EWOULDBLOCK);
  EXPECT_EQ(Await(file->Write(1, MakeBlock('a'))).ToErrno(), EINVAL);
  disk_.options().capacity_bytes = kDiskBlockSize;
  EXPECT_OK(Await(file->Write(0, MakeBlock('a'))));
  EXPECT_EQ(Await(file->Write(kDiskBlockSize, MakeBlock('a'))).ToErrno(), ENOSPC);
  disk_.options().inject_error = [](SimulatedFileOperation, const std::string&) { return EIO; };
  EXPECT_EQ(Await(file->Sync()).ToErrno(), EIO);
}

TEST_F(SimulatedDiskTest, RestoresASnapshotAfterABitFlip) {
  disk_.WriteFile("/file", "0");
  const SimulatedDiskImage snapshot = disk_.TakeSnapshot();
  disk_.FlipBit("/file", 0);
  EXPECT_EQ(disk_.ReadFile("/file"), "1");
  disk_.RestoreSnapshot(snapshot);
  EXPECT_EQ(disk_.ReadFile("/file"), "0");
}

TEST_F(SimulatedDiskTest, StoreFallsBackToAPrefixThatIncludesTheFlush) {
  std::set<std::string> outcomes;
  for (int round = 0; round < 30; ++round) {
    disk_.Wipe();
    auto store = TakeValue(disk_.OpenKeyValueStore("/store"));
    store->Write({.values = {{"a", "1"}}});
    ASSERT_OK(Await(store->Flush()));
    store->Write({.values = {{"b", "1"}}});
    store->Write({.values = {{"c", "1"}}});
    store.reset();
    store = TakeValue(disk_.OpenKeyValueStore("/store"));
    const auto iterator = store->Scan("a", "z");
    store->Write({.deleted_ranges = {{"a", "z"}}});
    std::string keys;
    for (; iterator->IsValid(); iterator->Next()) keys += iterator->key();
    outcomes.insert(keys);
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"a", "ab", "abc"}));
}

class SimulatedNetworkTest : public SimulationTest {
 protected:
  SimulatedNetworkTest() {
    server_.Spawn([this] { return RunEchoServer(); });
    stream_ = TakeValue(Await(environment_.GetNetwork().Connect("server:1")));
  }

  Task<Status> RunEchoServer() {
    const auto listener = HIVEFS_CO_TRY(server_.GetNetwork().Listen("server:1"));
    const auto pending_stream = HIVEFS_CO_TRY(co_await listener->Accept());
    const auto stream = HIVEFS_CO_TRY(co_await pending_stream->RunHandshake());
    for (char byte = 0;; ++received_byte_count_) {
      HIVEFS_CO_TRY(co_await stream->Read(&byte, 1));
      HIVEFS_CO_TRY(co_await stream->Write({Buffer::CopyFrom({&byte, 1})}));
    }
  }

  void SendByte() { ASSERT_OK(Await(stream_->Write({Buffer::CopyFrom("x")}))); }
  ErrorCode ReceiveByte() {
    char byte = 0;
    const auto result = Await(AwaitFor(1s, stream_->Read(&byte, 1)));
    return result ? result->status().code() : ErrorCode::kTimeout;
  }

  SimulatedProcess& server_ = simulator_.AddProcess("server");
  int received_byte_count_ = 0;
  std::unique_ptr<Stream> stream_;
};

TEST_F(SimulatedNetworkTest, OneWayPartitionDelaysBytesUntilItHeals) {
  simulator_.fabric().BlockLink("server", "driver");
  SendByte();
  EXPECT_EQ(ReceiveByte(), ErrorCode::kTimeout);
  EXPECT_EQ(received_byte_count_, 1);
  simulator_.fabric().HealAll();
  EXPECT_EQ(ReceiveByte(), ErrorCode::kOk);
}

TEST_F(SimulatedNetworkTest, PausedProcessAnswersAfterItResumes) {
  server_.Pause();
  SendByte();
  EXPECT_EQ(ReceiveByte(), ErrorCode::kTimeout);
  server_.Resume();
  EXPECT_EQ(ReceiveByte(), ErrorCode::kOk);
}

TEST_F(SimulatedNetworkTest, ExitClosesConnections) {
  server_.ExitWithError(Status::FromErrno(EIO));
  EXPECT_EQ(ReceiveByte(), ErrorCode::kUnavailable);
  EXPECT_EQ(server_.exit_count(), 1);
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheMachineReturns) {
  server_.CutPower();
  SendByte();
  EXPECT_EQ(ReceiveByte(), ErrorCode::kTimeout);
  server_.Spawn([this] { return RunEchoServer(); });
  SendByte();
  EXPECT_EQ(ReceiveByte(), ErrorCode::kUnavailable);
}

TEST_F(SimulatedNetworkTest, RejectsAnotherPool) {
  SimulatedProcess& client = simulator_.AddProcess("client", {.pool_name = "other"});
  const auto stream = Await(client.Submit([&] { return client.GetNetwork().Connect("server:1"); }));
  EXPECT_EQ(stream.status().code(), ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace hivefs
