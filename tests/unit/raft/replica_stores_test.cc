#include "raft/replica_stores.h"

#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

using Rows = std::map<std::string, std::string>;
using ReplicaStoresTest = SeededSimulationTest;

TEST_P(ReplicaStoresTest, ReadsMatchAModelWhileWorkersWriteBatches) {
  const auto database = TakeValue(environment_.OpenKeyValueStore("/store", {}));
  RaftReplicaStores stores(environment_, *database, ShardId{1}, {}, [] {});
  ShardStore& store = stores.local();
  const auto pick_key = [&] { return std::to_string(random_.GenerateBelow(20)); };
  Rows expected;
  size_t buffered_row_count = 0;
  for (int step = 0; step < 5000; ++step) {
    const std::string key = pick_key();
    const uint64_t choice = random_.GenerateBelow(100);
    if (choice < 25) {
      if (!expected.contains(key) && random_.GenerateBool(0.5)) store.MarkAbsent(key);
      expected[key] = random_.GenerateBytes(random_.GenerateBelow(40));
      store.Put(key, expected[key]);
    } else if (choice < 50) {
      expected.erase(key);
      store.Delete(key);
    } else if (choice < 75) {
      ASSERT_EQ(store.Get(key),
                expected.contains(key) ? std::optional(expected[key]) : std::nullopt);
    } else if (choice < 90) {
      const std::string end = std::max(key, pick_key());
      std::vector<Rows::value_type> rows;
      store.Scan(key, end, [&](std::string_view row_key, std::string_view value) {
        rows.emplace_back(row_key, value);
        store.Get(pick_key());
        return true;
      });
      ASSERT_EQ(rows, std::vector(expected.lower_bound(key), expected.lower_bound(end)));
      store.ScanBufferedRows(key, end, [&](std::string_view row_key, std::string_view value) {
        EXPECT_EQ(std::ranges::count(rows, Rows::value_type(row_key, value)), 1) << row_key;
        ++buffered_row_count;
        return true;
      });
    } else if (choice < 96) {
      stores.StartWriteIfLarge(kKiB);
    } else if (choice < 99) {
      simulator_.RunFor(10ms);
    } else {
      Rows rows;
      for (const auto row = store.OpenIterator("", ""); row->IsValid(); row->Next()) {
        rows.emplace(row->key(), row->value());
      }
      ASSERT_EQ(rows, expected);
    }
  }
  EXPECT_GT(buffered_row_count, 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplicaStoresTest, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace hivefs
