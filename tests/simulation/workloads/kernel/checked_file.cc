#include "simulation/workloads/kernel/checked_file.h"

#include <fcntl.h>

#include <cerrno>

namespace hivefs::kernel_model {
namespace {

// Tag 0 gives zeros.
std::string BuildBlock(uint32_t index, uint32_t tag) {
  std::array<std::array<uint32_t, 2>, kBlockSize / 8> words;
  words.fill({tag, tag != 0 ? index : 0});
  return EncodeStruct(words);
}

}  // namespace

BlockHistory::BlockHistory(WorkloadContext& workload_context, std::string file_path,
                           bool may_have_holes)
    : context(workload_context), path(std::move(file_path)), allows_holes(may_have_holes) {
  while (blocks.size() < kMaxBlockCount) {
    blocks.emplace_back(context, fmt::format("block {} of {}", blocks.size(), path));
  }
}

uint64_t BlockHistory::GetMinBlockCount() const {
  uint64_t count = 0;
  while (count < kMaxBlockCount && !blocks[count].MayHaveValue(0)) ++count;
  return count;
}

void BlockHistory::CheckBytes(const Reader& reader, uint64_t begin, uint64_t end,
                              std::string_view bytes) {
  for (uint64_t index = begin; index < end; ++index) {
    const std::string_view block = bytes.substr(0, kBlockSize);
    bytes.remove_prefix(block.size());
    const uint32_t tag = block.size() == kBlockSize ? DecodeStruct<uint32_t>(block) : 0;
    if (!block.empty() && (block != BuildBlock(index, tag) || (tag == 0 && !allows_holes))) {
      context.ReportViolation("integrity", fmt::format("block {} of {} has {} that nobody wrote",
                                                       index, path, tag == 0 ? "zeros" : "bytes"));
    }
    blocks[index].CheckValue(reader, tag);
  }
}

void BlockHistory::CheckSize(const Reader& reader, uint64_t size) {
  const uint64_t count = size / kBlockSize;
  if (size % kBlockSize != 0 || count > kMaxBlockCount) {
    context.ReportViolation("integrity", fmt::format("{} has {} bytes", path, size));
    return;
  }
  CheckBytes(reader, count, kMaxBlockCount, "");
  if (count > 0 && !allows_holes) {
    blocks[count - 1].CheckPredicate(reader, "present", [](uint64_t tag) { return tag != 0; });
  }
}

Task<Status> BlockHistory::VerifyFile(SimulatedMount& mount) {
  const std::string bytes = HIVEFS_CO_TRY(co_await mount.ReadFile(path));
  CheckSize({}, bytes.size());
  CheckBytes({}, 0, kMaxBlockCount, bytes);
  co_return Status();
}

Task<Status> CheckedFile::Open(int flags) {
  open_time_ = context_.GenerateUniqueTime();
  const auto truncation = (flags & O_TRUNC) != 0 ? BeginChange(0, kMaxBlockCount, 0) : nullptr;
  const Result<File*> file = co_await job_.process.Open(history_.path, flags);
  if (truncation) truncation->RecordResult(context_, file.status(), /*is_durable=*/false);
  file_ = HIVEFS_CO_TRY(file);
  co_return Status();
}

Task<Status> CheckedFile::Close() {
  HIVEFS_CO_TRY(co_await job_.process.Close(file_));
  ConfirmDurable();
  co_return Status();
}

Task<Status> CheckedFile::Sync() {
  HIVEFS_CO_TRY(co_await job_.process.Call("fsync", SyncFile, *file_));
  ConfirmDurable();
  co_return Status();
}

Task<Status> CheckedFile::ReadRandomly() {
  SeededRandom& random = context_.random();
  if (random.GenerateBool(0.15)) return ReadSize();
  if (random.GenerateBool()) return ReadBlocks(0, kMaxBlockCount);
  const uint64_t begin = random.GenerateBelow(kMaxBlockCount);
  return ReadBlocks(begin, random.GenerateBetween(begin + 1, kMaxBlockCount));
}

Task<Status> CheckedFile::ReadBlocks(uint64_t begin, uint64_t end) {
  const Reader reader = BeginRead();
  const std::string bytes = HIVEFS_CO_TRY(
      co_await job_.process.Call(fmt::format("read blocks [{}, {})", begin, end), ReadFile, *file_,
                                 begin * kBlockSize, (end - begin) * kBlockSize));
  // An error after some bytes also shortens a read, so only an empty one shows the end.
  const uint64_t read_end =
      bytes.empty() ? end : begin + (bytes.size() + kBlockSize - 1) / kBlockSize;
  history_.CheckBytes(reader, begin, read_end, bytes);
  if (read_end == end) co_return Status();
  co_return co_await ReadBlocks(read_end, end);
}

// Beyond the end of the file, a mapping has zeros up to the end of the page.
Task<Status> CheckedFile::LoadBlock(uint64_t index) {
  const Reader reader = BeginRead();
  const auto result = co_await job_.process.Call(
      fmt::format("load block {}", index), LoadMappedBytes, *file_, index * kBlockSize, kBlockSize);
  std::string bytes;
  if (result.status().ToErrno() != EFAULT) bytes = HIVEFS_CO_TRY(result);
  history_.CheckBytes(reader, index, index + 1, bytes == BuildBlock(index, 0) ? "" : bytes);
  co_return Status();
}

Task<Result<uint64_t>> CheckedFile::WriteRandomly(uint64_t max_begin) {
  SeededRandom& random = context_.random();
  uint64_t begin = std::min(max_begin, kMaxBlockCount - 1);
  if (random.GenerateBool(0.7)) begin = random.GenerateBetween(0, begin);
  const uint64_t end = std::min(begin + random.PickValue({1, 1, 2, 4, 9}), kMaxBlockCount);
  HIVEFS_CO_TRY(co_await WriteBlocks(begin, end));
  co_return end;
}

Task<Status> CheckedFile::WriteBlocks(uint64_t begin, uint64_t end) {
  const uint32_t tag = ++history_.last_tag;
  std::string bytes;
  for (uint64_t index = begin; index < end; ++index) bytes += BuildBlock(index, tag);
  const auto change = BeginChange(begin, end, tag);
  const Result<size_t> count =
      co_await job_.process.Call(fmt::format("write {} to blocks [{}, {})", tag, begin, end),
                                 WriteFile, *file_, begin * kBlockSize, bytes);
  const Status status = CheckWriteCount(count, bytes.size());
  change->RecordResult(context_, status, /*is_durable=*/false);
  co_return status;
}

Task<Status> CheckedFile::StoreBlock(uint64_t index) {
  if (!job_.process.Map(file_).ok()) co_return Status();
  const uint32_t tag = ++history_.last_tag;
  const auto change = BeginChange(index, index + 1, tag);
  HIVEFS_CO_TRY(co_await job_.process.Call(fmt::format("store {} to block {}", tag, index),
                                           StoreMappedBytes, *file_, index * kBlockSize,
                                           BuildBlock(index, tag)));
  co_await SleepFor(context_.random().GenerateDuration(0s, 2ms));
  HIVEFS_CO_TRY(co_await Sync());
  change->RecordResult(context_, Status(), /*is_durable=*/true);
  context_.CountEvent("workload.mapped_store");
  co_return co_await job_.process.Unmap(file_);
}

Task<Status> CheckedFile::ReadSize() {
  if (file_ == nullptr) open_time_ = context_.GenerateUniqueTime();
  const Reader reader = BeginRead();
  Task<Result<fuse_attr>> call =
      file_ != nullptr
          ? job_.process.Call("fstat", GetAttributes, file_->inode, kAllAttributes, nullptr)
          : job_.process.Call("stat " + history_.path, StatPath, history_.path);
  const fuse_attr attributes = HIVEFS_CO_TRY(co_await call);
  history_.CheckSize(reader, attributes.size);
  co_return Status();
}

Task<Status> CheckedFile::Truncate(uint64_t block_count) {
  if (file_ == nullptr) return TruncateOnce(block_count);
  return RepeatFtruncateAtOldSize(context_, lock_time_ > 0s,
                                  [this, block_count] { return TruncateOnce(block_count); });
}

Task<Status> CheckedFile::TruncateOnce(uint64_t block_count) {
  const auto change = BeginChange(block_count, kMaxBlockCount, 0);
  const std::string description = fmt::format("truncate to {} blocks", block_count);
  fuse_setattr_in arguments{.valid = FATTR_SIZE, .size = block_count * kBlockSize};
  Status status;
  if (file_ != nullptr) {
    arguments.valid |= FATTR_FH;
    arguments.fh = file_->handle;
    status = co_await job_.process.Call("f" + description, SetAttributes, file_->inode, arguments);
  } else {
    status = co_await job_.process.Call(description, SetPathAttributes, history_.path, arguments);
  }
  change->RecordResult(context_, status, /*is_durable=*/false);
  co_return status;
}

Reader CheckedFile::BeginRead() const {
  return {&job_.host, context_.GenerateUniqueTime(), open_time_, lock_time_};
}

std::shared_ptr<Change> CheckedFile::BeginChange(uint64_t begin, uint64_t end, uint32_t tag) {
  auto change = std::make_shared<Change>(context_, job_.host);
  for (uint64_t index = begin; index < end; ++index) history_.blocks[index].AddWrite(change, tag);
  unsynced_changes_.push_back(change);
  return change;
}

void CheckedFile::ConfirmDurable() {
  for (const auto& change : std::exchange(unsynced_changes_, {})) {
    change->durable_time = context_.GenerateUniqueTime();
  }
}

}  // namespace hivefs::kernel_model
