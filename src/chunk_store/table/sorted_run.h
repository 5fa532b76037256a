#pragma once

// An immutable file of table rows in hash order (docs/development/formats/chunk-index.md).

#include <span>

#include "chunk_store/table/run_directory.h"
#include "chunk_store/table/table_row.h"
#include "protocol/shard_split.h"

namespace hivefs {

// What a table's manifest records about a run.
struct RunDescriptor {
  RunId id;
  uint64_t row_count = 0;
  uint64_t page_count = 0;
  uint64_t filter_block_count = 0;
  uint32_t trailer_checksum = 0;
};

// A Bloom filter that tests one cache line. At 16 bits a hash, 0.1% of its answers are false.
class HashFilter {
 public:
  static constexpr uint64_t kHashesPerBlock = 32;

  explicit HashFilter(uint64_t block_count) : blocks_(block_count) {}

  void AddHash(const ChunkHash& hash);
  bool MayContain(const ChunkHash& hash) const;
  void PrefetchBlock(const ChunkHash& hash) const {
    __builtin_prefetch(&blocks_[SelectBlock(hash)]);
  }

  std::span<char> GetBytes();

 private:
  static constexpr size_t kLaneCount = 8;  // A hash sets one bit in each lane.
  struct alignas(64) Block {
    std::array<std::array<uint8_t, 8>, kLaneCount> lanes{};
  };

  size_t SelectBlock(const ChunkHash& hash) const {
    return (hash.GetWord(1) >> 32) * blocks_.size() >> 32;
  }

  std::vector<Block> blocks_;
};

// An open run. Its filter and the first hash of each page are in memory, so a lookup reads at most
// one page. Reads block the caller.
class SortedRun : public std::enable_shared_from_this<SortedRun> {
 public:
  static constexpr size_t kPageSize = kDiskBlockSize;

  static Result<std::shared_ptr<SortedRun>> Open(const RunDirectory& directory,
                                                 const RunDescriptor& descriptor);
  SortedRun(std::string path, const RunDescriptor& descriptor)
      : path_(std::move(path)), descriptor_(descriptor), filter_(descriptor.filter_block_count) {}

  // Returns the index of the only page that may have `hash`.
  std::optional<uint64_t> FindPage(const ChunkHash& hash) const;
  // The result is valid until the next call. Only this method is not thread-safe.
  Result<TableValue> FindValue(uint64_t page_index, const ChunkHash& hash, TableColumn column);
  TableRowSource OpenSource(std::optional<ChunkHash> after_hash) const;
  // Counts the pages that start in `range`, and so tells whether nearly all rows are in it.
  uint64_t CountPagesIn(PrefixRange range) const;
  uint64_t EstimateRowCount(PrefixRange range) const;

  const RunDescriptor& GetDescriptor() const { return descriptor_; }
  uint64_t GetPageBytes() const { return descriptor_.page_count * kPageSize; }
  const HashFilter& GetFilter() const { return filter_; }
  File& GetFile() const { return *file_; }

 private:
  friend class SortedRunWriter;

  uint64_t CountPagesUpTo(const ChunkHash& hash) const;
  std::array<std::span<char>, 2> GetTrailerParts();
  uint32_t ComputeTrailerChecksum();
  Status ReadBytes(uint64_t offset, std::span<char> destination) const;
  // Verifies the checksum, and returns the rows.
  Result<std::string_view> DecodePage(uint64_t page_index, std::string_view page) const;

  const std::string path_;
  RunDescriptor descriptor_;
  std::shared_ptr<File> file_;
  HashFilter filter_;
  std::vector<ChunkHash> first_hashes_;

  // GC looks hashes up in order, so successive lookups may share a page.
  std::array<char, kPageSize> cached_page_{};
  std::optional<uint64_t> cached_page_index_;
  std::string_view cached_rows_;
};

// Writes one new run. A failed or cancelled call makes the writer unusable.
class SortedRunWriter {
 public:
  // `max_row_count` sizes the filter. Each write is charged to `reservation`, unless it is null.
  SortedRunWriter(RunDirectory& directory, RunId id, uint64_t max_row_count,
                  std::shared_ptr<SpaceReservation> reservation = nullptr);

  // Rows are added in hash order, on any one thread at a time.
  void AddRow(const TableRow& row);
  Task<Status> WriteFullPages();
  // Makes the run durable. Returns nullptr if it has no row.
  Task<Result<std::shared_ptr<SortedRun>>> FinishRun();

 private:
  void FinishPage();
  Task<Status> AppendBytes(Buffer bytes);

  RunDirectory& directory_;
  const std::shared_ptr<SpaceReservation> reservation_;
  const std::shared_ptr<SortedRun> run_;
  std::string page_rows_;
  std::vector<ChunkHash> page_hashes_;
  std::string full_pages_;
  uint64_t file_size_ = 0;
  uint64_t synced_size_ = 0;
};

}  // namespace hivefs
