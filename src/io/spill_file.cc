#include "io/spill_file.h"

#include "base/checksum.h"

namespace hivefs {

Task<Status> ResetSpillDirectory(Disk& disk, std::string directory) {
  HIVEFS_CO_TRY(co_await disk.CreateDirectories(directory));
  const std::vector<std::string> names = HIVEFS_CO_TRY(co_await disk.ListDirectory(directory));
  for (const std::string& name : names) {
    if (!name.ends_with(".spill")) continue;
    HIVEFS_CO_TRY(co_await disk.RemoveFile(fmt::format("{}/{}", directory, name)));
  }
  co_return Status();
}

SpillFile::SpillFile(Disk& disk, std::string directory, std::shared_ptr<TemporarySpace> space)
    : disk_(disk), directory_(std::move(directory)) {
  if (space) reservation_.emplace(std::move(space), ReservationKind::kOptional);
}

SpillFile::~SpillFile() {
  file_.reset();  // Closing after the removal would free the blocks on this thread.
  if (!path_.empty()) std::ignore = disk_.RemoveFile(path_);
}

Task<Result<std::vector<SpillBlock>>> SpillFile::AppendBlocks(BufferList contents) {
  if (reservation_) HIVEFS_CO_TRY(co_await reservation_->ChargeWrite(GetTotalSize(contents)));
  if (path_.empty()) path_ = fmt::format("{}/{:016x}.spill", directory_, GenerateRandom());
  if (!file_) file_ = HIVEFS_CO_TRY(co_await disk_.OpenFile(path_, {.create = true}));
  const uint64_t offset = size_;
  std::vector<SpillBlock> blocks;
  blocks.reserve(contents.size());
  for (const Buffer& content : contents) {
    blocks.push_back({size_, static_cast<uint32_t>(content.size()), ComputeCrc32c(content.view())});
    size_ += content.size();
  }
  if (size_ > offset) HIVEFS_CO_TRY(co_await file_->Write(offset, std::move(contents)));
  co_return blocks;
}

Task<Result<BufferList>> SpillFile::ReadBlocks(std::vector<SpillBlock> blocks) const {
  std::vector<std::pair<std::span<const SpillBlock>, Future<Result<Buffer>>>> reads;
  for (auto next = blocks.begin(); next != blocks.end();) {
    const auto first = next;
    uint64_t end = first->offset;
    for (; next != blocks.end() && next->offset == end; ++next) end += next->size;
    reads.emplace_back(std::span(first, next), file_->Read(first->offset, end - first->offset));
  }
  BufferList contents;
  for (const auto& [adjacent_blocks, read] : reads) {
    Buffer bytes = HIVEFS_CO_TRY(co_await read);
    for (const SpillBlock& block : adjacent_blocks) {
      const Buffer& content = contents.emplace_back(bytes.Slice(0, block.size));
      if (content.size() != block.size || ComputeCrc32c(content.view()) != block.checksum) {
        co_return MakeError(ErrorCode::kCorruption, "{}: wrong checksum at offset {}", path_,
                            block.offset);
      }
      bytes = bytes.Slice(block.size);
    }
  }
  co_return contents;
}

}  // namespace hivefs
