#include "fault/file_undo_log.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/units.h"

namespace hivefs {
namespace {

constexpr uint64_t kSectorSize = 512;

std::span<char> GetObjectBytes(auto& object) {
  return {reinterpret_cast<char*>(&object), sizeof(object)};
}

Buffer CopyObjectBytes(auto object) {
  return Buffer::CopyFrom({GetObjectBytes(object).data(), sizeof(object)});
}

// Decides which sectors of one file lose their writes. It sees the writes newest first.
class SectorLossSelector {
 public:
  SectorLossSelector(std::mt19937_64& random, PowerLossReport& report)
      : random_(random), report_(report) {
    // One fixed probability would almost never lose all of a large write, or one sector of it.
    constexpr std::array kLossPercentages = {1U, 10U, 50U, 50U, 90U, 100U};
    loss_percent_ = kLossPercentages.at(random_() % kLossPercentages.size());
  }

  // Returns the ranges within the written range [begin, end) that get their old bytes back.
  std::vector<std::pair<uint64_t, uint64_t>> SelectLostRanges(uint64_t begin, uint64_t end) {
    std::vector<std::pair<uint64_t, uint64_t>> ranges;
    for (uint64_t sector_end = 0; begin < end; begin = sector_end) {
      const uint64_t sector = begin / kSectorSize;
      sector_end = std::min((sector + 1) * kSectorSize, end);
      if (stored_sectors_.contains(sector)) continue;
      if (random_() % 100 >= loss_percent_) {
        ++report_.kept_sector_count;
        stored_sectors_.insert(sector);
      } else if (random_() % 8 == 0) {
        ++report_.torn_sector_count;
        stored_sectors_.insert(sector);
        ranges.emplace_back(begin + (random_() % (sector_end - begin)), sector_end);
      } else {
        ++report_.dropped_sector_count;
        if (ranges.empty() || ranges.back().second != begin) ranges.emplace_back(begin, begin);
        ranges.back().second = sector_end;
      }
    }
    return ranges;
  }

  void MarkRangeStored(uint64_t offset, uint64_t length) {
    for (uint64_t sector = offset / kSectorSize; sector * kSectorSize < offset + length; ++sector) {
      stored_sectors_.insert(sector);
    }
  }

 private:
  std::mt19937_64& random_;
  PowerLossReport& report_;
  unsigned loss_percent_;
  // A sector that reached the disk also holds all earlier writes to it.
  absl::flat_hash_set<uint64_t> stored_sectors_;
};

}  // namespace

std::string GetFileIdentifier(const std::string& path) {
  struct statx info{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &info) != 0) return "";
  return fmt::format("{}.{}-{}-{}.{}", info.stx_dev_major, info.stx_dev_minor, info.stx_ino,
                     info.stx_btime.tv_sec, info.stx_btime.tv_nsec);
}

Result<std::shared_ptr<FileUndoLog>> FileUndoLog::Open(const std::string& path) {
  const auto file = HIVEFS_TRY(BlockingDisk().OpenFile(path, {.create = true}));
  auto log = std::make_shared<FileUndoLog>(file);
  const MutexLock lock(log->mutex_);
  HIVEFS_TRY(file->Read(0, GetObjectBytes(log->start_offset_)));
  log->start_offset_ = std::max(log->start_offset_, kDiskBlockSize);
  HIVEFS_TRY(log->ReadRecords());
  HIVEFS_TRY(file->Truncate(log->end_offset_));
  return log;
}

Status FileUndoLog::RecordWrite(BlockingFile& file, uint64_t offset, uint64_t length) {
  const uint64_t size = HIVEFS_TRY(file.GetSize());
  return AppendRecord(file, {.offset = offset,
                             .length = length,
                             .old_size = size,
                             .new_size = std::max(size, offset + length)});
}

Status FileUndoLog::RecordResize(BlockingFile& file, uint64_t new_size) {
  const uint64_t size = HIVEFS_TRY(file.GetSize());
  const uint64_t offset = std::min(size, new_size);
  return AppendRecord(
      file, {.offset = offset, .length = size - offset, .old_size = size, .new_size = new_size});
}

Status FileUndoLog::RecordSyncedRange(BlockingFile& file, uint64_t offset, uint64_t length) {
  return AppendRecord(file, {.offset = offset, .synced_length = length});
}

Status FileUndoLog::MarkSynced(uint64_t log_offset) {
  if (log_offset <= start_offset_) return {};
  HIVEFS_TRY(log_->Write(0, {CopyObjectBytes(log_offset)}));
  constexpr uint64_t kReleaseUnit = 64 * kKiB;
  if (std::exchange(start_offset_, log_offset) / kReleaseUnit == log_offset / kReleaseUnit)
    return {};
  if (fallocate(log_->descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kDiskBlockSize,
                static_cast<off_t>(log_offset - kDiskBlockSize)) != 0) {
    return log_->MakeIoError(errno, "punch a hole in");
  }
  return {};
}

Status FileUndoLog::ApplyPowerLoss(BlockingFile& file, std::mt19937_64& random,
                                   PowerLossReport& report) {
  const MutexLock lock(mutex_);
  const std::vector<Record> records = HIVEFS_TRY(ReadRecords());
  if (records.empty()) return {};
  // Size changes reach the disk in order. Nothing that follows an undone truncation survives.
  const auto is_sync = [](const Record& record) { return record.synced_length != 0; };
  const auto kept_count =
      static_cast<ptrdiff_t>(std::min(random() % (2 * records.size()), records.size()));
  const auto first_undone_resize = std::max(
      records.begin() + kept_count, std::find_if(records.rbegin(), records.rend(), is_sync).base());
  const auto is_truncation = [](const Record& record) { return record.new_size < record.old_size; };
  const auto first_fully_undone = std::find_if(first_undone_resize, records.end(), is_truncation);

  uint64_t size = HIVEFS_TRY(file.GetSize());
  uint64_t truncation_offset = UINT64_MAX;
  SectorLossSelector selector(random, report);
  for (auto record = records.end(); record != records.begin();) {
    --record;
    const uint64_t end = record->offset + record->length;
    std::vector<std::pair<uint64_t, uint64_t>> lost_ranges;
    if (record >= first_fully_undone) {
      lost_ranges = {{record->offset, end}};
      if (!is_truncation(*record))
        report.dropped_sector_count += (record->length + kSectorSize - 1) / kSectorSize;
    } else if (is_sync(*record)) {
      selector.MarkRangeStored(record->offset, record->synced_length);
    } else if (is_truncation(*record)) {
      truncation_offset = std::min(truncation_offset, record->new_size);
    } else {
      lost_ranges = selector.SelectLostRanges(record->offset, std::min(end, truncation_offset));
    }
    const Buffer old_bytes = HIVEFS_TRY(ReadOldBytes(*record));
    for (const auto& [lost_begin, lost_end] : lost_ranges) {
      HIVEFS_TRY(file.Write(lost_begin,
                            {old_bytes.Slice(lost_begin - record->offset, lost_end - lost_begin)}));
    }
    if (record >= first_undone_resize && record->new_size != record->old_size) {
      size = record->old_size;
      ++report.undone_size_change_count;
    }
  }
  // A truncation to the same size would free the blocks past the end.
  return HIVEFS_TRY(file.GetSize()) == size ? Status() : file.Truncate(size);
}

Status FileUndoLog::AppendRecord(BlockingFile& file, Record record) {
  Buffer old_bytes;
  if (record.offset < record.old_size) {
    const AlignedRead read(record.offset, record.length, kDiskBlockSize);
    old_bytes =
        read.GetResult(HIVEFS_TRY(file.BlockingFile::Read(read.offset(), read.GetDestination())));
  }
  const std::string_view bytes = old_bytes.view();
  const bool is_all_zero = bytes.starts_with('\0') && bytes.starts_with(bytes.substr(1));
  if (is_all_zero) old_bytes = {};
  record.log_offset = end_offset_;
  record.old_byte_count = old_bytes.size();
  if (Status status = log_->Write(end_offset_, {CopyObjectBytes(record), old_bytes});
      !status.ok()) {
    HIVEFS_TRY(log_->Truncate(end_offset_));
    return status;
  }
  end_offset_ += sizeof(record) + old_bytes.size();
  return {};
}

Result<std::vector<FileUndoLog::Record>> FileUndoLog::ReadRecords() {
  const uint64_t log_size = HIVEFS_TRY(log_->GetSize());
  std::vector<Record> records;
  end_offset_ = start_offset_;
  while (true) {
    Record record;
    HIVEFS_TRY(log_->Read(end_offset_, GetObjectBytes(record)));
    const uint64_t record_end = end_offset_ + sizeof(record) + record.old_byte_count;
    if (record.log_offset != end_offset_ || record_end > log_size) return records;
    records.push_back(record);
    end_offset_ = record_end;
  }
}

Result<Buffer> FileUndoLog::ReadOldBytes(const Record& record) {
  std::string bytes(record.length, '\0');
  HIVEFS_TRY(log_->Read(record.log_offset + sizeof(record), {bytes.data(), record.old_byte_count}));
  return Buffer::FromString(std::move(bytes));
}

}  // namespace hivefs
