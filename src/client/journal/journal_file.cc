#include "client/journal/journal_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <filesystem>

namespace hivefs {
namespace {

constexpr uint64_t kTransferSize = 4 * kMiB;

Task<Result<std::shared_ptr<File>>> OpenLocked(Disk& disk, std::string path, bool read_only) {
  auto file = co_await disk.OpenFile(
      std::move(path),
      {.create = !read_only, .direct = true, .lock = true, .read_only = read_only});
  if (file.status().code() == ErrorCode::kErrno && file.status().detail() == EWOULDBLOCK) {
    co_return Status(ErrorCode::kBusy,
                     "the file is in use by another process; unmount that filesystem, or choose "
                     "another journal");
  }
  co_return file;
}

std::string GetParentDirectory(const std::string& path) {
  const std::string directory = std::filesystem::path(path).parent_path();
  return directory.empty() ? "." : directory;
}

// Replaces an unreadable block with the other copy in its slot, if that copy is intact.
Task<Result<Buffer>> ReadSuperblockSlots(File& file) {
  Result<Buffer> slots = co_await file.Read(0, kJournalRingOffset);
  if (slots.status().ToErrno() != EIO) co_return slots;
  BufferList blocks;
  for (uint64_t offset = 0; offset < kJournalRingOffset; offset += kDiskBlockSize) {
    Result<Buffer> block = co_await file.Read(offset, kDiskBlockSize);
    if (!block.ok()) {
      const Status error = DescribeUnreadableBlock(block.status(), offset);
      block = co_await file.Read(offset ^ kDiskBlockSize, kDiskBlockSize);
      if (!block.ok() || !DecodeJournalSuperblock(block->view()).ok()) co_return error;
      spdlog::warn("the journal's disk fails to read a copy of a superblock: {}", error.message());
    }
    blocks.push_back(*block);
  }
  co_return JoinBuffers(blocks);
}

}  // namespace

Status DescribeUnreadableBlock(const Status& error, uint64_t file_offset) {
  return error.WithContext(
      fmt::format("block {} is unreadable (see \"Unreadable journal\" in the runbook)",
                  file_offset / kDiskBlockSize));
}

Task<Result<JournalFile>> JournalFile::OpenOrCreate(Disk& disk, std::string path, PoolId pool,
                                                    uint64_t size_bytes) {
  HIVEFS_CO_TRY(co_await disk.CreateDirectories(GetParentDirectory(path)));
  JournalFile journal;
  journal.file_ = HIVEFS_CO_TRY(co_await OpenLocked(disk, path, false));
  Status status = co_await journal.LoadSuperblock();
  if (status.code() == ErrorCode::kCorruption) {
    const bool is_blank = HIVEFS_CO_TRY(co_await journal.IsBlank());
    if (is_blank) status = co_await journal.Create(disk, path, pool, GetRingCapacity(size_bytes));
  }
  HIVEFS_CO_TRY(status);
  // Also for an existing file: its creator may have been killed before this step.
  HIVEFS_CO_TRY(co_await disk.SyncDirectory(GetParentDirectory(path)));
  co_return journal;
}

Task<Result<JournalFile>> JournalFile::OpenReadOnly(Disk& disk, std::string path) {
  JournalFile journal;
  journal.file_ = HIVEFS_CO_TRY(co_await OpenLocked(disk, std::move(path), true));
  HIVEFS_CO_TRY(co_await journal.LoadSuperblock());
  co_return journal;
}

Task<Status> JournalFile::LoadSuperblock() {
  const Buffer slots = HIVEFS_CO_TRY(co_await ReadSuperblockSlots(*file_));
  std::array<bool, 2> is_slot_valid{};
  for (size_t offset = 0; offset < slots.size(); offset += kDiskBlockSize) {
    const auto superblock = DecodeJournalSuperblock(slots.view().substr(offset, kDiskBlockSize));
    if (superblock.status().code() == ErrorCode::kUnsupportedVersion) co_return superblock.status();
    if (!superblock.ok()) continue;
    is_slot_valid[offset / kJournalSlotSize] = true;
    if (superblock->generation >= superblock_.generation) superblock_ = *superblock;
  }
  if (!is_slot_valid[0] && !is_slot_valid[1]) {
    co_return Status(ErrorCode::kCorruption,
                     "the file is not a hivefs journal, or all of its superblocks are damaged; "
                     "check the path, or move the file away to start a new journal");
  }
  has_lost_slot_ = !is_slot_valid[0] || !is_slot_valid[1];
  const uint64_t size = HIVEFS_CO_TRY(co_await file_->GetSize());
  const uint64_t expected_size = kJournalRingOffset + superblock_.capacity;
  if (size < expected_size) {
    co_return MakeError(ErrorCode::kCorruption,
                        "the file is truncated to {} bytes; extend it with `truncate -s {}` to "
                        "recover the remaining records",
                        size, expected_size);
  }
  co_return co_await LoadMirror();
}

Task<Status> JournalFile::LoadMirror() {
  // A lost superblock may have been the first with that version.
  if (superblock_.version != JournalVersion::kMirrored && !has_lost_slot_) co_return Status();
  for (const uint64_t offset : {GetMirrorOffset(), GetMirrorOffset() + kJournalMirrorSlotSize}) {
    const Result<Buffer> slot = co_await file_->Read(offset, kJournalMirrorSlotSize);
    if (!slot.ok()) {
      mirror_error_ = slot.status().WithContext(fmt::format(
          "one of the blocks {} to {} is unreadable (see \"Unreadable journal\" in the runbook)",
          offset / kDiskBlockSize, ((offset + kJournalMirrorSlotSize) / kDiskBlockSize) - 1));
      if (slot.status().ToErrno() != EIO) co_return mirror_error_;
    } else if (auto group = DecodeJournalMirrorSlot(*slot, superblock_)) {
      mirrored_groups_.push_back(*std::move(group));
    }
  }
  co_return Status();
}

Task<Result<bool>> JournalFile::HasMirror() {
  const uint64_t size = HIVEFS_CO_TRY(co_await file_->GetSize());
  co_return size >= GetMirrorOffset() + kJournalMirrorSize;
}

Task<Status> JournalFile::CreateMirror() {
  return ExtendWithZeros(GetMirrorOffset(), GetMirrorOffset() + kJournalMirrorSize);
}

Task<Status> JournalFile::RestoreMirroredGroups() {
  std::vector<FileWrite> writes;
  for (const auto& [position, blocks] : std::exchange(mirrored_groups_, {}))
    AddRingWrites(position, blocks, writes);
  return WriteAllAndSync(std::move(writes));
}

Task<Result<bool>> JournalFile::IsBlank() {
  for (uint64_t offset = 0;; offset += kTransferSize) {
    const Buffer bytes = HIVEFS_CO_TRY(co_await file_->Read(offset, kTransferSize));
    if (bytes.view().find_first_not_of('\0') != std::string_view::npos) co_return false;
    if (bytes.size() < kTransferSize) co_return true;
  }
}

// The journal is built under another name, so that a crash leaves `path` blank or complete.
Task<Status> JournalFile::Create(Disk& disk, std::string path, PoolId pool, uint64_t capacity) {
  const std::string temporary_path = path + ".creating";
  HIVEFS_CO_TRY(co_await file_->Truncate(0));
  replaced_file_ = std::move(file_);
  file_ = HIVEFS_CO_TRY(co_await OpenLocked(disk, temporary_path, false));
  HIVEFS_CO_TRY(co_await file_->Truncate(0));
  HIVEFS_CO_TRY(co_await ExtendWithZeros(0, kJournalRingOffset + capacity));
  JournalSuperblock superblock{.pool = pool,
                               .id = {std::max<uint64_t>(1, GenerateRandom())},
                               .salt = GenerateRandom(),
                               .capacity = capacity,
                               .marks = {.is_new = 1}};
  HIVEFS_CO_TRY(co_await ReplaceSuperblocks(superblock));
  co_return co_await disk.RenameFile(temporary_path, path);
}

// Written blocks, unlike merely allocated ones, need no filesystem metadata update at a sync.
Task<Status> JournalFile::ExtendWithZeros(uint64_t old_size, uint64_t new_size) {
  const MutableBuffer zeros(std::min(kTransferSize, new_size - old_size), kDiskBlockSize);
  std::memset(zeros.data(), 0, zeros.size());
  Status status;
  // XFS needs free space for the whole size, also if the file already has most of it.
  if (old_size == 0) status = co_await file_->Allocate(new_size);
  // The allocation only makes the file contiguous and finds a full disk early. Without
  // fallocate(2), as on ext3, the C library writes single bytes, which a direct file refuses.
  if (status.ToErrno() == EINVAL || status.ToErrno() == EOPNOTSUPP) status = {};
  for (uint64_t offset = old_size; status.ok() && offset < new_size; offset += zeros.size()) {
    status = co_await file_->Write(offset, {zeros.Share(0, new_size - offset)});
  }
  if (status.ok()) co_return co_await file_->Sync();
  HIVEFS_CO_TRY(co_await file_->Truncate(old_size));
  co_return status.WithContext(fmt::format("cannot allocate a journal size of {} bytes", new_size));
}

void JournalFile::AddSuperblockWrite(const JournalSuperblock& superblock,
                                     std::vector<FileWrite>& writes) {
  const uint64_t generation = superblock_.generation + 1;
  superblock_ = superblock;
  superblock_.generation = generation;
  writes.push_back({generation % 2 * kJournalSlotSize, EncodeJournalSlot(superblock_)});
}

void JournalFile::AddRingWrites(uint64_t position, Buffer blocks,
                                std::vector<FileWrite>& writes) const {
  for (uint64_t offset = position % superblock_.capacity; !blocks.empty(); offset = 0) {
    writes.push_back({kJournalRingOffset + offset, blocks.Slice(0, superblock_.capacity - offset)});
    blocks = blocks.Slice(writes.back().data.size());
  }
}

void JournalFile::AddMirrorWrite(Buffer blocks, std::vector<FileWrite>& writes) {
  HIVEFS_CHECK(blocks.size() <= kJournalMirrorSlotSize);
  const uint64_t slot = mirror_write_count_++ % 2;
  writes.push_back({GetMirrorOffset() + (slot * kJournalMirrorSlotSize), std::move(blocks)});
}

Task<Status> JournalFile::WriteAllAndSync(std::vector<FileWrite> writes,
                                          std::function<void()> after_sync) {
  return file_->WriteAllAndSync(std::move(writes), std::move(after_sync));
}

Task<Status> JournalFile::ReplaceSuperblocks(JournalSuperblock superblock) {
  for (int slot = 0; slot < 2; ++slot) {
    std::vector<FileWrite> writes;
    AddSuperblockWrite(superblock, writes);
    HIVEFS_CO_TRY(co_await WriteAllAndSync(std::move(writes)));
  }
  co_return Status();
}

Task<Status> JournalFile::ResizeRing(uint64_t capacity) {
  const uint64_t size = kJournalRingOffset + capacity;
  if (capacity > superblock_.capacity) {
    HIVEFS_CO_TRY(co_await ExtendWithZeros(kJournalRingOffset + superblock_.capacity, size));
  }
  JournalSuperblock superblock = superblock_;
  superblock.capacity = capacity;
  HIVEFS_CO_TRY(co_await ReplaceSuperblocks(superblock));
  co_return co_await file_->Truncate(size);
}

Task<Result<Buffer>> JournalFile::ReadRing(uint64_t position, uint64_t size) const {
  BufferList parts;
  for (const uint64_t end = position + size; position < end; position += parts.back().size()) {
    const uint64_t offset = position % superblock_.capacity;
    uint64_t length = std::min(end - position, superblock_.capacity - offset);
    Buffer part;
    for (const auto& [start, blocks] : mirrored_groups_) {
      if (start > position) {
        length = std::min(length, start - position);
      } else if (position - start < blocks.size()) {
        part = blocks.Slice(position - start, end - position);
      }
    }
    if (part.empty()) {
      part = HIVEFS_CO_TRY(co_await file_->Read(kJournalRingOffset + offset, length));
      if (part.size() != length)
        co_return Status(ErrorCode::kCorruption, "the journal is truncated");
    }
    parts.push_back(std::move(part));
  }
  co_return JoinBuffers(parts);
}

Task<Status> JournalFile::WriteRing(uint64_t position, Buffer blocks) {
  std::vector<FileWrite> writes;
  AddRingWrites(position, std::move(blocks), writes);
  for (const FileWrite& write : writes)
    HIVEFS_CO_TRY(co_await file_->Write(write.offset, {write.data}));
  co_return Status();
}

}  // namespace hivefs
