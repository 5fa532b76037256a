#pragma once

// Before RocksDB 8.6.3, an iterator that cannot load a block may drop the rest of that level with
// status OK (upstream pull requests 11782 and 11786). The scan then omits rows, or shows those that
// the level had replaced or deleted. Each block is loaded by a cache miss followed by an insertion,
// so a miss with no insertion reveals the failure, whatever its cause.

#include <rocksdb/statistics.h>
#include <rocksdb/version.h>

namespace hivefs {

class RocksDbBlockLoadCounter final : public rocksdb::Statistics {
 public:
  // Later versions report the failure, and also look blocks up without loading them.
  static constexpr bool kIsNeeded =
      std::tuple(ROCKSDB_MAJOR, ROCKSDB_MINOR, ROCKSDB_PATCH) < std::tuple(8, 6, 3);

  RocksDbBlockLoadCounter() { set_stats_level(rocksdb::kExceptHistogramOrTimers); }

  // Returns whether every block that `operation` missed in the cache was loaded.
  static bool LoadsAllBlocks(auto operation) {
    const uint64_t earlier_count = GetPendingCount();
    operation();
    return GetPendingCount() == earlier_count;
  }

  void recordTick(uint32_t ticker, uint64_t count) override {
    if (ticker == rocksdb::BLOCK_CACHE_MISS) GetPendingCount() += count;
    if (ticker == rocksdb::BLOCK_CACHE_ADD) GetPendingCount() -= count;
  }

  // The interface requires these, but no totals are kept.
  uint64_t getTickerCount(uint32_t /*ticker*/) const override { return 0; }
  uint64_t getAndResetTickerCount(uint32_t /*ticker*/) override { return 0; }
  void setTickerCount(uint32_t /*ticker*/, uint64_t /*count*/) override {}
  void histogramData(uint32_t /*type*/, rocksdb::HistogramData* /*data*/) const override {}
  void recordInHistogram(uint32_t /*type*/, uint64_t /*value*/) override {}
  bool HistEnabledForType(uint32_t /*type*/) const override { return false; }

 private:
  // Misses less insertions, on the calling thread.
  static uint64_t& GetPendingCount() {
    thread_local uint64_t count = 0;
    return count;
  }
};

}  // namespace hivefs
