#include "simulation/environment/file_image.h"

#include "io/disk.h"

namespace hivefs {
namespace {

constexpr size_t kSectorSize = 512;

// Each sector of the result is old, new, or new up to a random byte and then garbage.
Buffer TearBlock(std::string old_block, const Buffer& new_block, SeededRandom& random) {
  for (size_t offset = 0; offset < kDiskBlockSize; offset += kSectorSize) {
    if (random.GenerateBool()) continue;
    old_block.replace(offset, kSectorSize, new_block.view(), offset, kSectorSize);
    if (!random.GenerateBool(0.2)) continue;
    const size_t length = random.GenerateBetween(1, kSectorSize);
    old_block.replace(offset + kSectorSize - length, length, random.GenerateBytes(length));
  }
  return Buffer::FromString(std::move(old_block));
}

}  // namespace

std::string SimulatedFileImage::Content::CopyBlock(uint64_t index) const {
  const auto block = blocks.find(index);
  return block == blocks.end() ? std::string(kDiskBlockSize, '\0')
                               : std::string(block->second.view());
}

void SimulatedFileImage::Content::Resize(uint64_t new_size) {
  size = new_size;
  blocks.erase(blocks.lower_bound((size + kDiskBlockSize - 1) / kDiskBlockSize), blocks.end());
  if (const auto last = blocks.find(size / kDiskBlockSize); last != blocks.end()) {
    std::string bytes(last->second.view().substr(0, size % kDiskBlockSize));
    bytes.resize(kDiskBlockSize);
    last->second = Buffer::FromString(std::move(bytes));
  }
}

uint64_t SimulatedFileImage::GetUsedBytes() const {
  return std::max<uint64_t>(allocated_bytes_, visible_.blocks.size() * kDiskBlockSize);
}

Buffer SimulatedFileImage::Read(uint64_t offset, size_t length) const {
  if (offset >= size()) return {};
  const uint64_t end = offset + std::min<uint64_t>(length, size() - offset);
  std::string bytes(end - offset, '\0');
  for (auto block = visible_.blocks.lower_bound(offset / kDiskBlockSize);
       block != visible_.blocks.end() && block->first * kDiskBlockSize < end; ++block) {
    const uint64_t start = std::max(offset, block->first * kDiskBlockSize);
    block->second.view().copy(&bytes[start - offset], end - start, start % kDiskBlockSize);
  }
  return Buffer::FromString(std::move(bytes));
}

void SimulatedFileImage::Write(uint64_t offset, const BufferList& data) {
  const uint64_t end = offset + GetTotalSize(data);
  if (end == offset) return;
  std::string padded;
  padded.reserve(end - offset);
  if (const size_t head_size = offset % kDiskBlockSize; head_size != 0) {
    padded.append(visible_.CopyBlock(offset / kDiskBlockSize), 0, head_size);
  }
  for (const Buffer& segment : data) padded.append(segment.view());
  if (const size_t tail_offset = end % kDiskBlockSize; tail_offset != 0) {
    padded.append(visible_.CopyBlock(end / kDiskBlockSize), tail_offset);
  }
  const Buffer blocks = Buffer::FromString(std::move(padded));
  for (size_t position = 0; position < blocks.size(); position += kDiskBlockSize) {
    const uint64_t index = (offset + position) / kDiskBlockSize;
    AddChange({.file_size = std::max(size(), std::min(end, (index + 1) * kDiskBlockSize)),
               .block_index = index,
               .block = blocks.Slice(position, kDiskBlockSize)});
  }
}

void SimulatedFileImage::Truncate(uint64_t size) {
  allocated_bytes_ = std::min(allocated_bytes_, size);
  AddChange({.file_size = size});
}

void SimulatedFileImage::Allocate(uint64_t size) {
  allocated_bytes_ = std::max(allocated_bytes_, size);
  if (size > visible_.size) AddChange({.file_size = size});
}

void SimulatedFileImage::SyncToVersion(uint64_t version) {
  for (; durable_version_ < version; ++durable_version_) {
    ApplyChange(unsynced_changes_.front(), durable_);
    unsynced_changes_.pop_front();
  }
}

void SimulatedFileImage::SyncVersionRange(uint64_t begin_version, uint64_t end_version) {
  for (uint64_t version = std::max(begin_version, durable_version_); version < end_version;
       ++version) {
    unsynced_changes_[version - durable_version_].is_durable = true;
  }
  while (!unsynced_changes_.empty() && unsynced_changes_.front().is_durable) {
    SyncToVersion(durable_version_ + 1);
  }
}

void SimulatedFileImage::CutPower(double keep_probability, SeededRandom& random,
                                  SimulatedLossCounts& counts) {
  // The size reaches the disk independently of the blocks.
  uint64_t final_size = durable_.size;
  for (Change& change : unsynced_changes_) {
    if (random.GenerateBool(keep_probability)) final_size = change.file_size;
    if (change.is_durable || random.GenerateBool(keep_probability)) {
      if (change.is_durable || change.block.empty()) final_size = change.file_size;
      ++counts.kept_block_count;
    } else if (!change.block.empty() && keep_probability > 0 && random.GenerateBool()) {
      change.block = TearBlock(durable_.CopyBlock(change.block_index), change.block, random);
      ++counts.torn_block_count;
    } else {
      ++counts.dropped_block_count;
      continue;
    }
    ApplyChange(change, durable_);
  }
  durable_.Resize(final_size);
  durable_version_ = GetVersion();
  unsynced_changes_.clear();
  visible_ = durable_;
  allocated_bytes_ = std::min(allocated_bytes_, final_size);
}

void SimulatedFileImage::FlipBit(uint64_t offset) {
  const uint64_t index = offset / kDiskBlockSize;
  const auto flip_bit = [offset](std::string block) {
    block[offset % kDiskBlockSize] ^= 1;
    return Buffer::FromString(std::move(block));
  };
  for (Content* content : {&visible_, &durable_}) {
    if (offset >= content->size) continue;
    content->blocks.insert_or_assign(index, flip_bit(content->CopyBlock(index)));
  }
  for (Change& change : unsynced_changes_) {
    if (change.block.empty() || change.block_index != index) continue;
    change.block = flip_bit(std::string(change.block.view()));
  }
}

void SimulatedFileImage::ApplyChange(const Change& change, Content& content) {
  if (change.block.empty()) {
    content.Resize(change.file_size);
  } else {
    content.blocks[change.block_index] = change.block;
    content.size = change.file_size;
  }
}

void SimulatedFileImage::AddChange(Change change) {
  ApplyChange(change, visible_);
  unsynced_changes_.push_back(std::move(change));
}

}  // namespace hivefs
