#include "chunk_store/table/chunk_table.h"

#include "chunking/hash.h"
#include "raft/replica_stores.h"
#include "simulation/simulation_test.h"
#include "unit/metadata/shard_state_fixture.h"

namespace hivefs {
namespace {

using Column = std::map<ChunkHash, uint64_t>;
using Columns = std::array<Column, kTableColumns.size()>;

constexpr uint64_t kHashCount = 1500;

class ChunkTableTest : public SeededSimulationTest {
 protected:
  ChunkTableTest() {
    EXPECT_OK(Await(disk_.CreateDirectories("/index")));
    OpenTable();
  }

  // Some hashes share their first word.
  static ChunkHash MakeHash(uint64_t number) {
    ChunkHash hash = ComputeChunkHash(MakeKey(number));
    if (number % 4 == 0) std::fill_n(hash.bytes.begin(), sizeof(uint64_t), 7);
    return hash;
  }

  void OpenTable(PrefixRange range = kAllPrefixes) {
    store_ = TakeValue(environment_.OpenKeyValueStore("/store", {}));
    stores_ = std::make_unique<RaftReplicaStores>(environment_, *store_, ShardId{1},
                                                  RaftAppliedRecord(), [] {});
    runs_ =
        std::make_unique<RunDirectory>(std::make_shared<TemporarySpace>(disk_, "/index"), "/index");
    table_ = std::make_unique<ChunkTable>(environment_, *runs_, stores_->local(), ShardId{1},
                                          IndexMemory{.flush_bytes = 2 * kKiB}, range);
  }

  void ChangeRandomValues() {
    const auto batch = table_->BeginBatch();
    for (uint64_t count = random_.GenerateBelow(40); count > 0; --count) {
      const ChunkHash hash = MakeHash(random_.GenerateBelow(kHashCount));
      const TableColumn column = random_.PickValue({kEntryColumn, kLocationColumn});
      if (random_.GenerateBool(0.3)) {
        expected_[column].erase(hash);
        table_->PutValue(hash, column, "");
      } else {
        expected_[column][hash] = random_.GenerateBelow(1 << 20);
        table_->PutValue(hash, column, EncodeToString(expected_[column][hash]));
      }
    }
  }

  Columns ReadColumns() const {
    Columns columns;
    const auto add_row = [&](const TableRow& row) {
      for (const TableColumn column : kTableColumns) {
        if (const TableValue& value = row.values[column]) {
          EXPECT_TRUE(columns[column].emplace(row.hash, *Decode<uint64_t>(*value)).second);
        }
      }
    };
    for (std::optional<ChunkHash> cursor; (cursor = table_->VisitRows(cursor, 97, add_row));)
      continue;
    return columns;
  }

  void CheckLookups() const {
    Columns columns;
    for (uint64_t number = 0; number < kHashCount; ++number) {
      const ChunkHash hash = MakeHash(number);
      for (const TableColumn column : kTableColumns) {
        if (const auto value = table_->FindValue<uint64_t>(hash, column))
          columns[column][hash] = *value;
      }
    }
    ASSERT_TRUE(columns == expected_);
  }

  // Changes values while flushes and merges run.
  void RunWorkload(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      ChangeRandomValues();
      simulator_.RunFor(random_.GenerateBelow(600) * 1us);
    }
  }

  Task<bool> FlushStore() {
    stores_->WriteBatch();
    co_return (co_await store_->Flush()).ok();
  }

  void RestartAfterPowerCut(PrefixRange range = kAllPrefixes) {
    table_.reset();
    store_.reset();
    disk_.CutPower();
    OpenTable(range);
  }

  void PutEntries(uint64_t row_count, std::string_view value) {
    const auto batch = table_->BeginBatch();
    for (uint64_t number = 0; number < row_count; ++number)
      table_->PutValue(ComputeChunkHash(MakeKey(number)), kEntryColumn, value);
  }

  // Leaves one run, with an entry for each number below `row_count`.
  void AddRows(uint64_t row_count) {
    PutEntries(row_count, "value");
    Await(table_->CompactTable(/*live_row_count=*/0));
    ASSERT_EQ(CountRunFiles(), 1);
  }

  // Deletes the entries of the numbers below `row_count`, and requests a merge of the whole table.
  void DeleteRows(uint64_t row_count) {
    PutEntries(row_count, "");
    Await(table_->CompactTable(/*live_row_count=*/0));
    simulator_.RunFor(1s);
  }

  size_t CountRunFiles() {
    Await(runs_->RemoveGarbage(FlushStore()));
    return Await(disk_.ListDirectory("/index"))->size();
  }

  SimulatedDisk& disk_ = environment_.disk();
  Columns expected_;
  std::unique_ptr<KeyValueStore> store_;
  std::unique_ptr<RaftReplicaStores> stores_;
  std::unique_ptr<RunDirectory> runs_;
  std::unique_ptr<ChunkTable> table_;
};

TEST_P(ChunkTableTest, ChildHidesTheOtherRowsAndKeepsTheRunsOfItsSibling) {
  RunWorkload(200);
  simulator_.RunFor(1s);
  CountRunFiles();
  Await(FlushStore());
  const std::vector<std::string> parent_runs = *Await(disk_.ListDirectory("/index"));
  const auto begin = static_cast<uint32_t>(random_.GenerateBelow(kHashPrefixCount / 2));
  const PrefixRange range{begin, begin + (kHashPrefixCount / 4)};
  const auto is_hidden = [&](const auto& row) { return !range.Contains(row.first); };
  RestartAfterPowerCut(range);
  constexpr ShardId kSibling{2};
  for (const std::string& name : parent_runs)
    runs_->RetainRun(kSibling, RunId{std::stoull(name, nullptr, 16)});

  std::erase_if(expected_[kLocationColumn], is_hidden);
  CheckLookups();
  table_->SetEntryRange(range);
  std::erase_if(expected_[kEntryColumn], is_hidden);
  CheckLookups();
  EXPECT_TRUE(ReadColumns() == expected_);
  simulator_.RunFor(1s);
  EXPECT_EQ(CountRunFiles(), parent_runs.size() + 1);
  runs_->ReleaseShard(kSibling);
  EXPECT_EQ(CountRunFiles(), 1);
  CheckLookups();
}

TEST_P(ChunkTableTest, PowerCutLeavesTheStateOfAWrittenBatch) {
  for (int round = 0; round < 20; ++round) {
    RunWorkload(10);
    Await(FlushStore());
    std::vector<Columns> possible_states = {expected_};
    for (int step = 0; step < 12; ++step) {
      RunWorkload(2);
      stores_->WriteBatch();
      possible_states.push_back(expected_);
      if (random_.GenerateBool(0.1)) Await(runs_->RemoveGarbage(FlushStore()));
    }
    RestartAfterPowerCut();
    expected_ = ReadColumns();
    ASSERT_GT(std::ranges::count(possible_states, expected_), 0);
    CheckLookups();
  }
}

TEST_P(ChunkTableTest, SnapshotReplacesEntriesAndKeepsLocations) {
  for (int round = 0; round < 20; ++round) {
    const Column entries = expected_[kEntryColumn];
    SnapshotPartSource read_part = table_->OpenSnapshotParts();
    for (SnapshotPart part; !part.is_last;) {
      const bool is_first = part.bytes.empty();
      part = read_part(8 * kKiB);
      part.is_first = is_first;
      ASSERT_OK(Await(table_->StageSnapshotPart(part)));
      RunWorkload(4);
    }
    table_->ActivateSnapshot();
    expected_[kEntryColumn] = entries;
    ChangeRandomValues();
    CheckLookups();
    if (round % 2 == 0) {
      Await(FlushStore());
      RestartAfterPowerCut();
    }
    RunWorkload(10);
    ASSERT_TRUE(ReadColumns() == expected_);
  }
}

TEST_P(ChunkTableTest, RefusesMalformedSnapshotParts) {
  struct SnapshotRows {
    uint64_t max_row_count = 0;
    std::string rows;
  };
  const auto stage_rows = [this](std::string rows, bool is_first) {
    return Await(table_->StageSnapshotPart(
        {.bytes = EncodeToBuffer(SnapshotRows{1, std::move(rows)}), .is_first = is_first}));
  };
  std::string row;
  AppendTableRow({MakeHash(1), {"entry"}}, row);
  EXPECT_EQ(stage_rows(row, false).code(), ErrorCode::kInvalidArgument);
  for (size_t size = 1; size < row.size(); ++size)
    EXPECT_EQ(stage_rows(row.substr(0, size), true).code(), ErrorCode::kInvalidArgument);
  EXPECT_OK(stage_rows(row, true));
}

TEST_P(ChunkTableTest, WriteErrorsOnlyDelayFlushesAndMerges) {
  disk_.options().inject_error = [this](SimulatedFileOperation, const std::string& /*path*/) {
    return random_.GenerateBool(0.1) ? ENOSPC : 0;
  };
  for (int round = 0; round < 40; ++round) {
    RunWorkload(10);
    simulator_.RunFor(500ms);
    ASSERT_TRUE(ReadColumns() == expected_);
  }
  disk_.options().inject_error = nullptr;
  simulator_.RunFor(3s);
  EXPECT_LE(CountRunFiles(), 8);
  Await(FlushStore());
  RestartAfterPowerCut();
  CheckLookups();
}

TEST_P(ChunkTableTest, FailedMergeRemovesItsFileWithoutAFlushOfTheStore) {
  RunWorkload(100);
  simulator_.RunFor(1s);
  for (const auto& [hash, value] : expected_[kEntryColumn])
    table_->PutValue(hash, kEntryColumn, "");
  CountRunFiles();
  const std::vector<std::string> files = disk_.ListFiles();
  disk_.options().inject_error = [](SimulatedFileOperation operation, const std::string& /*path*/) {
    return operation == SimulatedFileOperation::kSync ? ENOSPC : 0;
  };
  Await(table_->CompactTable(/*live_row_count=*/0));
  simulator_.RunFor(5500ms);
  EXPECT_LE(disk_.ListFiles().size(), files.size() + 2);  // A flush and a merge may be in flight.
}

TEST_P(ChunkTableTest, MergesWaitWhileTheirOutputWouldTakeTheWorkspaceOfTheStore) {
  constexpr uint64_t kWorkspaceBytes = 64 * kKiB;
  runs_->GetTemporarySpace()->SetWorkspaceSource(
      [] { return KeyValueWorkspace{kWorkspaceBytes, kWorkspaceBytes}; });
  AddRows(20'000);
  const uint64_t table_bytes = disk_.GetUsedBytes();
  EXPECT_GE(runs_->GetWorkspaceBytes(), table_bytes);
  disk_.options().capacity_bytes = table_bytes * 3 / 2;
  int error_count = 0;
  disk_.options().inject_error = [&](SimulatedFileOperation, const std::string& /*path*/) {
    if (disk_.GetUsedBytes() + kWorkspaceBytes > disk_.options().capacity_bytes) ++error_count;
    return 0;
  };
  DeleteRows(1000);
  EXPECT_GT(CountRunFiles(), 1);
  disk_.options().capacity_bytes = table_bytes * 3;
  DeleteRows(0);
  EXPECT_EQ(CountRunFiles(), 1);
  EXPECT_EQ(error_count, 0);
  disk_.options().inject_error = nullptr;
}

TEST_P(ChunkTableTest, MergeAfterDeletionsNeedsOnlyTheSpaceOfItsOutput) {
  AddRows(20'000);
  const uint64_t table_bytes = disk_.GetUsedBytes();
  disk_.options().capacity_bytes = table_bytes * 5 / 2;
  DeleteRows(18'000);
  EXPECT_EQ(CountRunFiles(), 1);
  EXPECT_LT(disk_.GetUsedBytes(), table_bytes / 4);
}

TEST_P(ChunkTableTest, OpeningSkipsTheLogRowsOfEarlierFlushes) {
  metadata::MemoryShardStore store;
  for (int round = 0; round < 2; ++round) {
    table_ = std::make_unique<ChunkTable>(environment_, *runs_, store, ShardId{1},
                                          IndexMemory{.flush_bytes = 2 * kKiB});
    RunWorkload(200);
  }
  table_.reset();
  EXPECT_LT(store.scanned_tombstone_count, 50);
}

TEST_P(ChunkTableTest, CompactionOfAnEmptiedTableRemovesAllFiles) {
  RunWorkload(100);
  EXPECT_GT(CountRunFiles(), 0);
  for (const TableColumn column : kTableColumns) {
    for (const auto& [hash, value] : expected_[column]) table_->PutValue(hash, column, "");
  }
  Await(table_->CompactTable(/*live_row_count=*/0));
  EXPECT_EQ(CountRunFiles(), 0);
}

TEST_P(ChunkTableTest, AnyFlippedBitOfARunIsReportedAsCorruption) {
  SortedRunWriter writer(*runs_, RunId{1}, 200);
  for (uint8_t byte = 0; byte < 200; ++byte) writer.AddRow({ChunkHash{{byte}}, {"value"}});
  const RunDescriptor descriptor = TakeValue(Await(writer.FinishRun()))->GetDescriptor();
  const auto read_run = [&]() -> Status {
    TableRowSource source = HIVEFS_TRY(SortedRun::Open(*runs_, descriptor))->OpenSource({});
    while (!HIVEFS_TRY(source()).empty()) continue;
    return {};
  };
  const std::string path = runs_->GetRunPath(descriptor.id);
  for (int round = 0; round < 100; ++round) {
    ASSERT_OK(read_run());
    const uint64_t offset = random_.GenerateBelow(disk_.GetFileSize(path));
    const std::string intact = disk_.ReadFile(path);
    disk_.FlipBit(path, offset);
    ASSERT_EQ(read_run().code(), ErrorCode::kCorruption) << "offset " << offset;
    disk_.WriteFile(path, intact);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChunkTableTest, testing::Range<uint64_t>(0, 5));

}  // namespace
}  // namespace hivefs
