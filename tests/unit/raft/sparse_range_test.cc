// Scans of a replica's store over many deleted rows.

#include <rocksdb/perf_context.h>

#include "base/key.h"
#include "raft/replica_stores.h"
#include "unit/io/linux_test.h"

namespace hivefs {
namespace {

using Rows = std::map<std::string, std::string>;

class SparseRangeTest : public LinuxTest {
 protected:
  void RunWithStores(const std::function<void(RaftReplicaStores&)>& test) {
    RunOnLinux({}, [&](LinuxEnvironment& environment) -> Task<> {
      const auto database = TakeValue(environment.OpenKeyValueStore(GetPath("store"), {}));
      RaftReplicaStores stores(environment, *database, ShardId{1}, {}, [] {});
      test(stores);
      co_return;
    });
  }

  static std::vector<Rows::value_type> ScanRows(ShardStore& store, const std::string& begin,
                                                const std::string& end, size_t max_count) {
    std::vector<Rows::value_type> rows;
    store.Scan(begin, end, [&](std::string_view key, std::string_view value) {
      rows.emplace_back(key, value);
      return rows.size() < max_count;
    });
    return rows;
  }
};

TEST_F(SparseRangeTest, WritesIntoADeletedRangeStepOverItsRowsAFewTimes) {
  constexpr uint64_t kRowCount = 20'000;
  RunWithStores([](RaftReplicaStores& stores) {
    ShardStore& store = stores.local();
    for (const char order : {'a', 'd', 'r'}) {  // Ascending, descending and random.
      for (uint64_t number = 0; number < kRowCount; ++number) store.Put(MakeKey(order, number), "");
      stores.WriteBatch();
      for (uint64_t number = 0; number < kRowCount; ++number) store.Delete(MakeKey(order, number));
      stores.WriteBatch();
      stores.WriteBatch();
      rocksdb::get_perf_context()->Reset();
      for (uint64_t index = 0; index < 1000; ++index) {
        const uint64_t number = order == 'a'   ? index
                                : order == 'd' ? kRowCount - (7 * index)
                                               : index * 7919 % kRowCount;
        ScanRows(store, MakeKey(order, number), GetPrefixEnd(MakeKey(order)), 1);
        store.Put(MakeKey(order, number), "new");
      }
      EXPECT_LT(rocksdb::get_perf_context()->internal_delete_skipped_count, 5 * kRowCount) << order;
    }
  });
}

TEST_F(SparseRangeTest, ScansMatchAModel) {
  constexpr uint64_t kKeyCount = 30'000;
  RunWithStores([](RaftReplicaStores& stores) {
    ShardStore& store = stores.local();
    std::mt19937_64 random(1);
    Rows expected;
    for (int step = 0; step < 6000; ++step) {
      const uint64_t first = random() % kKeyCount;
      const uint64_t end = first + (random() % (uint64_t{2} << (random() % 12)));
      const uint64_t choice = random() % 100;
      if (choice < 15) {
        for (uint64_t number = first; number <= end; ++number)
          store.Put(MakeKey(number), expected[MakeKey(number)] = std::to_string(step));
      } else if (choice < 45) {
        for (uint64_t number = first; number <= end; ++number) {
          if (expected.erase(MakeKey(number)) > 0) store.Delete(MakeKey(number));
        }
      } else if (choice < 47) {
        stores.WriteBatch();
      } else if (choice < 55) {
        store.ScanBufferedRows(MakeKey(first), "",
                               [&](std::string_view key, std::string_view value) {
                                 EXPECT_EQ(expected.at(std::string(key)), value);
                                 return random() % 8 != 0;
                               });
      } else {
        const size_t max_count = size_t{1} << (random() % 12);
        std::vector<Rows::value_type> rows;
        for (auto row = expected.lower_bound(MakeKey(first));
             row != expected.end() && row->first < MakeKey(2 * end) && rows.size() < max_count;
             ++row)
          rows.push_back(*row);
        ASSERT_EQ(ScanRows(store, MakeKey(first), MakeKey(2 * end), max_count), rows) << step;
      }
    }
  });
}

}  // namespace
}  // namespace hivefs
