#include "chunk_store/table/sorted_run.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/key.h"
#include "base/units.h"

namespace hivefs {
namespace {

constexpr size_t kChecksumSize = sizeof(uint32_t);
constexpr size_t kPageHeaderSize = kChecksumSize + sizeof(uint16_t);
constexpr size_t kFilterBitsOffset = 16;  // In the hash. Earlier bytes select the page and block.
constexpr size_t kMaxReadBytes = 128 * kKiB;
// A larger sync would delay those of containers and the Raft log.
constexpr uint64_t kMaxUnsyncedBytes = 8 * kMiB;

template <typename Element>
std::span<char> GetVectorBytes(std::vector<Element>& elements) {
  return {reinterpret_cast<char*>(elements.data()), elements.size() * sizeof(Element)};
}

// The seed exposes a page of another file or offset.
uint32_t ComputePageChecksum(RunId id, uint64_t page_index, std::string_view page) {
  return ComputeCrc32c(page.substr(kChecksumSize), static_cast<uint32_t>(id.value + page_index));
}

}  // namespace

void HashFilter::AddHash(const ChunkHash& hash) {
  Block& block = blocks_[SelectBlock(hash)];
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    const unsigned bit = hash.bytes[kFilterBitsOffset + lane] % 64;
    block.lanes[lane][bit / 8] |= 1U << (bit % 8);
  }
}

bool HashFilter::MayContain(const ChunkHash& hash) const {
  const Block& block = blocks_[SelectBlock(hash)];
  unsigned conjunction = 1;
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    const unsigned bit = hash.bytes[kFilterBitsOffset + lane] % 64;
    conjunction &= block.lanes[lane][bit / 8] >> (bit % 8);
  }
  return conjunction != 0;
}

std::span<char> HashFilter::GetBytes() { return GetVectorBytes(blocks_); }

Result<std::shared_ptr<SortedRun>> SortedRun::Open(const RunDirectory& directory,
                                                   const RunDescriptor& descriptor) {
  auto run = std::make_shared<SortedRun>(directory.GetRunPath(descriptor.id), descriptor);
  run->file_ = HIVEFS_TRY(directory.GetDisk().OpenFileBlocking(run->path_, {.read_only = true}));
  run->first_hashes_.resize(descriptor.page_count);
  uint64_t offset = run->GetPageBytes();
  for (const std::span<char> part : run->GetTrailerParts()) {
    HIVEFS_TRY(run->ReadBytes(offset, part));
    offset += part.size();
  }
  if (run->ComputeTrailerChecksum() != descriptor.trailer_checksum) {
    return MakeError(ErrorCode::kCorruption, "{}: wrong checksum of the trailer", run->path_);
  }
  return run;
}

std::optional<uint64_t> SortedRun::FindPage(const ChunkHash& hash) const {
  if (!filter_.MayContain(hash) || hash < first_hashes_.front()) return std::nullopt;
  return CountPagesUpTo(hash) - 1;
}

Result<TableValue> SortedRun::FindValue(uint64_t page_index, const ChunkHash& hash,
                                        TableColumn column) {
  if (cached_page_index_ != page_index) {
    cached_page_index_.reset();
    HIVEFS_TRY(ReadBytes(page_index * kPageSize, cached_page_));
    cached_rows_ = HIVEFS_TRY(DecodePage(page_index, {cached_page_.data(), kPageSize}));
    cached_page_index_ = page_index;
  }
  for (std::string_view rows = cached_rows_; !rows.empty();) {
    const TableRow row = PopTableRow(rows);
    if (row.hash == hash) return row.values[column];
  }
  return std::nullopt;
}

TableRowSource SortedRun::OpenSource(std::optional<ChunkHash> after_hash) const {
  const uint64_t first_index =
      after_hash ? std::max<uint64_t>(CountPagesUpTo(*after_hash), 1) - 1 : 0;
  return [self = shared_from_this(), after_hash, page_index = first_index, buffer = std::string(),
          pages = std::string_view()]() mutable -> Result<std::string_view> {
    std::string_view rows;
    while (rows.empty() && page_index < self->descriptor_.page_count) {
      if (pages.empty()) {  // The reads grow, since a short listing needs one page of most runs.
        const uint64_t offset = page_index * kPageSize;
        buffer.resize(std::min(std::clamp(2 * buffer.size(), kPageSize, kMaxReadBytes),
                               self->GetPageBytes() - offset));
        HIVEFS_TRY(self->ReadBytes(offset, buffer));
        pages = buffer;
      }
      rows = HIVEFS_TRY(self->DecodePage(page_index++, pages.substr(0, kPageSize)));
      pages.remove_prefix(kPageSize);
      for (auto later = rows; !later.empty() && PopTableRow(later).hash <= after_hash;)
        rows = later;
    }
    return rows;
  };
}

uint64_t SortedRun::CountPagesIn(PrefixRange range) const {
  return std::ranges::lower_bound(first_hashes_, range.end, {}, &ChunkHash::GetPrefix) -
         std::ranges::lower_bound(first_hashes_, range.begin, {}, &ChunkHash::GetPrefix);
}

uint64_t SortedRun::EstimateRowCount(PrefixRange range) const {
  const uint64_t rows_per_page = (descriptor_.row_count / descriptor_.page_count) + 1;
  return std::min(descriptor_.row_count, (CountPagesIn(range) + 1) * rows_per_page);
}

uint64_t SortedRun::CountPagesUpTo(const ChunkHash& hash) const {
  return std::ranges::upper_bound(first_hashes_, hash) - first_hashes_.begin();
}

std::array<std::span<char>, 2> SortedRun::GetTrailerParts() {
  return {filter_.GetBytes(), GetVectorBytes(first_hashes_)};
}

uint32_t SortedRun::ComputeTrailerChecksum() {
  uint32_t checksum = 0;
  for (const std::span<char> part : GetTrailerParts()) {
    const std::string_view bytes(part.data(), part.size());
    for (size_t offset = 0; offset < bytes.size(); offset += kGiB)
      checksum = ComputeCrc32c(bytes.substr(offset, kGiB), checksum);
  }
  return checksum;
}

Status SortedRun::ReadBytes(uint64_t offset, std::span<char> destination) const {
  const size_t size = HIVEFS_TRY(file_->ReadBlocking(offset, destination));
  if (size == destination.size()) return {};
  return MakeError(ErrorCode::kCorruption, "{} ends before offset {}", path_,
                   offset + destination.size());
}

Result<std::string_view> SortedRun::DecodePage(uint64_t page_index, std::string_view page) const {
  if (ParseKeyPart<uint32_t>(page, 0) != ComputePageChecksum(descriptor_.id, page_index, page)) {
    return MakeError(ErrorCode::kCorruption, "{}: wrong checksum of page {}", path_, page_index);
  }
  return page.substr(kPageHeaderSize, ParseKeyPart<uint16_t>(page, kChecksumSize));
}

SortedRunWriter::SortedRunWriter(RunDirectory& directory, RunId id, uint64_t max_row_count,
                                 std::shared_ptr<SpaceReservation> reservation)
    : directory_(directory),
      reservation_(std::move(reservation)),
      run_(std::make_shared<SortedRun>(
          directory.GetRunPath(id),
          RunDescriptor{.id = id,
                        .filter_block_count = (max_row_count / HashFilter::kHashesPerBlock) + 1})) {
}

void SortedRunWriter::AddRow(const TableRow& row) {
  if (kPageHeaderSize + page_rows_.size() + row.GetEncodedSize() > SortedRun::kPageSize) {
    FinishPage();
  }
  AppendTableRow(row, page_rows_);
  page_hashes_.push_back(row.hash);
  run_->filter_.PrefetchBlock(row.hash);
}

Task<Status> SortedRunWriter::WriteFullPages() {
  if (full_pages_.empty()) co_return Status();
  co_return co_await AppendBytes(Buffer::FromString(std::exchange(full_pages_, {})));
}

Task<Result<std::shared_ptr<SortedRun>>> SortedRunWriter::FinishRun() {
  if (page_hashes_.empty()) co_return nullptr;
  FinishPage();
  run_->first_hashes_.shrink_to_fit();
  run_->descriptor_.trailer_checksum = run_->ComputeTrailerChecksum();
  HIVEFS_CO_TRY(co_await WriteFullPages());
  for (const std::span<char> part : run_->GetTrailerParts()) {
    const Buffer bytes(run_, {part.data(), part.size()});
    HIVEFS_CO_TRY(co_await AppendBytes(bytes));
  }
  HIVEFS_CO_TRY(co_await run_->file_->Sync());
  HIVEFS_CO_TRY(co_await directory_.GetDisk().SyncDirectory(directory_.GetPath()));
  co_return run_;
}

void SortedRunWriter::FinishPage() {
  RunDescriptor& descriptor = run_->descriptor_;
  const size_t offset = full_pages_.size();
  full_pages_ += MakeKey(uint32_t{0}, static_cast<uint16_t>(page_rows_.size()));
  full_pages_ += page_rows_;
  full_pages_.resize(offset + SortedRun::kPageSize);
  const uint32_t checksum = ComputePageChecksum(descriptor.id, descriptor.page_count++,
                                                std::string_view(full_pages_).substr(offset));
  full_pages_.replace(offset, kChecksumSize, MakeKey(checksum));
  for (const ChunkHash& hash : page_hashes_) run_->filter_.AddHash(hash);
  run_->first_hashes_.push_back(page_hashes_.front());
  descriptor.row_count += page_hashes_.size();
  page_rows_.clear();
  page_hashes_.clear();
}

Task<Status> SortedRunWriter::AppendBytes(Buffer bytes) {
  if (reservation_) HIVEFS_CO_TRY(co_await reservation_->ChargeWrite(bytes.size()));
  std::shared_ptr<File>& file = run_->file_;
  if (!file)
    file = HIVEFS_CO_TRY(co_await directory_.GetDisk().OpenFile(run_->path_, {.create = true}));
  HIVEFS_CO_TRY(co_await file->Write(file_size_, BufferList(1, bytes)));
  file_size_ += bytes.size();
  if (file_size_ - synced_size_ < kMaxUnsyncedBytes) co_return Status();
  synced_size_ = file_size_;
  co_return co_await file->Sync();
}

}  // namespace hivefs
