#include "client/journal/journal_recovery.h"

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <deque>

#include "async/task_scope.h"
#include "base/checksum.h"

namespace hivefs {
namespace {

constexpr uint64_t kReadSize = 2 * kMiB;
constexpr size_t kReadAheadCount = 4;
constexpr uint64_t kHeaderSize = sizeof(JournalEntryHeader);
// A failing disk can take seconds for each read.
constexpr size_t kMaxUnreadableBlockCount = 64;

// Returns a sequence that no record before `header` exceeds, with the exact counter.
Sequence GetPrecedingSequence(const JournalEntryHeader& header) {
  Sequence sequence = header.sequence;
  if (header.kind == JournalEntryKind::kRecord) --sequence.counter;
  return sequence;
}

// Collects the entries of a ring in position order, and then classifies the gaps between them.
class RecoveryBuilder {
 public:
  explicit RecoveryBuilder(const JournalSuperblock& superblock)
      : superblock_(superblock),
        synced_position_(superblock.synced_position),
        intact_end_(superblock.tail_position),
        written_end_(superblock.tail_position),
        sequence_(superblock.tail_sequence) {}

  void AddEntry(const JournalEntryHeader& header, std::string_view payload) {
    synced_position_ = std::max(synced_position_, header.synced_position);
    written_end_ = header.GetEnd();
    if (header.position > intact_end_) AddGap(header.position, GetPrecedingSequence(header));
    if (ComputeCrc32c(payload) != header.payload_checksum) {
      if (header.kind == JournalEntryKind::kRecord && header.has_second_inode == 0) {
        labels_[header.position] = {header.position, header.sequence, header.inode};
      }
      AddGap(header.GetEnd(), header.sequence);
      return;
    }
    intact_end_ = header.GetEnd();
    if (header.kind == JournalEntryKind::kChunk) {
      RecoveredChunk& chunk = recovery_.chunks.emplace_back();
      std::memcpy(chunk.hash.bytes.data(), payload.data(), sizeof(ChunkHash));
      chunk.location = {header.position, static_cast<uint32_t>(payload.size() - sizeof(ChunkHash))};
    } else if (header.kind == JournalEntryKind::kRecord) {
      sequence_ = header.sequence;
      recovery_.records.push_back(
          {header.position, header.sequence, header.inode, Buffer::CopyFrom(payload)});
    } else if (header.kind == JournalEntryKind::kGroupEnd) {
      group_ends_.push_back(header.GetEnd());
      if (gaps_.empty()) return;
      std::optional<JournalRecordLabel> previous;
      for (const auto& label : DecodeJournalLabels(payload)) {
        if (previous && previous->position == label.position) {
          second_inodes_[label.position] = previous->inode;
        }
        previous = labels_[label.position] = label;
      }
    }
  }

  JournalScan BuildScan() && {
    if (intact_end_ < synced_position_) AddGap(synced_position_, superblock_.synced_sequence);
    const uint64_t end = FindEnd();
    std::erase_if(recovery_.records, [&](const auto& record) { return record.position >= end; });
    std::erase_if(recovery_.chunks,
                  [&](const auto& chunk) { return chunk.location.position >= end; });
    recovery_.last_sequence =
        recovery_.records.empty() ? superblock_.tail_sequence : recovery_.records.back().sequence;
    for (const Gap& gap : gaps_) {
      if (gap.begin < synced_position_) ReportDamage(gap);
    }
    std::ranges::sort(recovery_.records, {}, &RecoveredRecord::position);
    recovery_.torn_bytes = written_end_ - std::min(written_end_, end);
    return {std::move(recovery_), end};
  }

 private:
  // A range without intact entries. It held the records after `previous`, up to `last`.
  struct Gap {
    uint64_t begin = 0;
    uint64_t end = 0;
    Sequence previous;
    Sequence last;
  };

  void AddGap(uint64_t end, Sequence last) {
    if (gaps_.empty() || gaps_.back().end != intact_end_) {
      gaps_.push_back({.begin = intact_end_, .previous = sequence_});
    }
    if (last.counter > sequence_.counter) sequence_ = last;
    gaps_.back().end = intact_end_ = end;
    gaps_.back().last = sequence_;
  }

  // Keeps all that is known to be synced, and the complete groups that follow it without a gap.
  uint64_t FindEnd() const {
    const auto torn =
        std::ranges::find_if(gaps_, [&](const Gap& gap) { return gap.end > synced_position_; });
    const auto next =
        std::ranges::upper_bound(group_ends_, torn == gaps_.end() ? intact_end_ : torn->begin);
    return std::max(synced_position_, next == group_ends_.begin() ? 0 : *std::prev(next));
  }

  void ReportDamage(const Gap& gap) {
    const uint64_t end = std::min(gap.end, synced_position_);
    uint64_t identified_count = 0;
    for (auto entry = labels_.lower_bound(gap.begin); entry != labels_.end() && entry->first < end;
         ++entry, ++identified_count) {
      const JournalRecordLabel& label = entry->second;
      recovery_.records.push_back(
          {label.position, label.sequence, label.inode, {}, true, second_inodes_[label.position]});
    }
    recovery_.damage.push_back(
        {.position = gap.begin,
         .size = end - gap.begin,
         .has_unidentified_records = identified_count < gap.last.counter - gap.previous.counter,
         .after = gap.previous,
         .before = {gap.last.mount_epoch, gap.last.counter + 1}});
    recovery_.last_sequence = std::max(recovery_.last_sequence, gap.last);
  }

  const JournalSuperblock superblock_;
  uint64_t synced_position_;
  uint64_t intact_end_;   // Of the last intact entry or gap.
  uint64_t written_end_;  // Of the last entry with an intact header.
  Sequence sequence_;     // Of the last record before intact_end_.
  JournalRecovery recovery_;
  std::deque<Gap> gaps_;
  std::vector<uint64_t> group_ends_;
  absl::btree_map<uint64_t, JournalRecordLabel> labels_;
  absl::btree_map<uint64_t, InodeId> second_inodes_;
};

uint64_t GetScanLimit(const JournalFile& file) {
  const JournalSuperblock& superblock = file.superblock();
  const uint64_t lap_end = superblock.tail_position + superblock.capacity;
  // A lost superblock may have raised the write limit.
  return file.has_lost_slot() ? lap_end : std::min(superblock.write_limit, lap_end);
}

// An earlier mount's torn tail leaves entries at positions that the last mount may not have
// reached.
bool IsFromTornTail(const JournalEntryHeader& header, const JournalSuperblock& superblock) {
  return header.position >= superblock.epoch_position &&
         header.sequence.mount_epoch != superblock.mount_epoch;
}

// The first block that a scan has replaced with zeros, and the number of such blocks.
struct UnreadableBlocks {
  uint64_t first_position = 0;
  Status first_error;
  size_t count = 0;
};

// For a range whose read has failed: reads each block alone, so that the error names the block. A
// block after the synced position may be unused, so it reads as zeros until the scan has found the
// last entry.
Task<Result<Buffer>> ReadSingleBlocks(const JournalFile& file, uint64_t position, uint64_t size,
                                      UnreadableBlocks& unreadable) {
  BufferList blocks;
  for (const uint64_t end = position + size; position < end; position += blocks.back().size()) {
    const uint64_t length = std::min(end - position, kDiskBlockSize - (position % kDiskBlockSize));
    const Result<Buffer> block = co_await file.ReadRing(position, length);
    if (block.ok()) {
      blocks.push_back(*block);
      continue;
    }
    if (unreadable.count++ == 0) {
      const uint64_t offset = kJournalRingOffset + (position % file.superblock().capacity);
      unreadable.first_position = position;
      unreadable.first_error = DescribeUnreadableBlock(block.status(), offset);
    }
    if (position < file.superblock().synced_position || block.status().ToErrno() != EIO ||
        unreadable.count > kMaxUnreadableBlockCount) {
      co_return unreadable.first_error;
    }
    blocks.push_back(Buffer::FromString(std::string(length, '\0')));
  }
  co_return JoinBuffers(blocks);
}

// Reads the ring in consecutive ranges, several at once, so that the disk works while the scan
// verifies checksums.
class ScanReader {
 public:
  ScanReader(const JournalFile& file, uint64_t position, uint64_t limit)
      : file_(file), next_position_(position), limit_(limit) {}

  // Returns at least `min_size` bytes from `position`. They must end within the limit, and
  // `position` must not decrease. Only a window that spans two ranges is copied.
  Task<Result<Buffer>> ReadWindow(uint64_t position, uint64_t min_size) {
    while (!ranges_.empty() && ranges_.front().end <= position) ranges_.pop_front();
    BufferList parts;
    const uint64_t end = position + min_size;
    for (size_t index = 0; position < end; ++index) {
      while (ranges_.size() < index + kReadAheadCount && next_position_ < limit_) StartRead();
      Range& range = ranges_.at(index);
      if (range.bytes.empty()) range.bytes = HIVEFS_CO_TRY(co_await FinishRead(range));
      if (range.end <= position) continue;
      const uint64_t part_end = parts.empty() ? range.end : std::min(range.end, end);
      parts.push_back(range.bytes.Slice(position - range.begin, part_end - position));
      position = part_end;
    }
    co_return JoinBuffers(parts);
  }

  const UnreadableBlocks& unreadable() const { return unreadable_; }

 private:
  struct Range {
    uint64_t begin = 0;
    uint64_t end = 0;
    Future<Result<Buffer>> read;
    Buffer bytes;  // Empty until the scan has reached the range.
  };

  void StartRead() {
    const uint64_t begin = next_position_;
    const uint64_t end = next_position_ = std::min(begin - (begin % kReadSize) + kReadSize, limit_);
    ranges_.push_back({begin, end, scope_.Submit([this, begin, end] {
                         return file_.ReadRing(begin, end - begin);
                       })});
  }

  Task<Result<Buffer>> FinishRead(const Range& range) {
    Result<Buffer> bytes = co_await range.read;
    if (bytes.status().code() != ErrorCode::kErrno) co_return bytes;
    co_return co_await ReadSingleBlocks(file_, range.begin, range.end - range.begin, unreadable_);
  }

  const JournalFile& file_;
  uint64_t next_position_;
  const uint64_t limit_;
  UnreadableBlocks unreadable_;
  std::deque<Range> ranges_;
  TaskScope scope_;
};

// An unreadable block that may hold an entry is not treated as damage or as a torn tail: EIO can be
// transient, and both results are irreversible. Entries are contiguous, so a block holds none that
// recovery needs if it follows the readable bytes at which the next header would start.
Status CheckBlocksAreUnused(const UnreadableBlocks& unreadable, const JournalScan& scan) {
  if (unreadable.count == 0) return {};
  if (unreadable.first_position < scan.end_position + scan.recovery.torn_bytes + kHeaderSize) {
    return unreadable.first_error;
  }
  spdlog::warn("the journal's disk fails to read blocks that hold no changes: {}",
               unreadable.first_error.message());
  return {};
}

// The mirror is needed only if the ring's copy of a group is invalid, which looks like a torn tail.
Status CheckMirrorIsUnused(const Status& mirror_error, const JournalScan& scan) {
  if (mirror_error.ok() || scan.recovery.torn_bytes > 0) return mirror_error;
  spdlog::warn("the journal's disk fails to read a copy of the last changes: {}",
               mirror_error.message());
  return {};
}

}  // namespace

Task<Result<JournalScan>> ScanJournal(const JournalFile& file) {
  const JournalSuperblock& superblock = file.superblock();
  const uint64_t limit = GetScanLimit(file);
  RecoveryBuilder builder(superblock);
  uint64_t position = superblock.tail_position;
  ScanReader reader(file, position, limit);
  Buffer window;  // Starts at `position`.
  const auto advance_to = [&](uint64_t next_position) {
    window = window.Slice(std::min(next_position - position, window.size()));
    position = next_position;
  };
  for (uint64_t required_size = kHeaderSize; position + required_size <= limit;) {
    if (window.size() < required_size)
      window = HIVEFS_CO_TRY(co_await reader.ReadWindow(position, required_size));
    required_size = kHeaderSize;
    const auto header = FindJournalHeader(window.view(), position, superblock.salt);
    if (!header) {
      const uint64_t tested_count = (window.size() - kHeaderSize) / kJournalEntryAlignment + 1;
      advance_to(position + tested_count * kJournalEntryAlignment);
    } else if (IsFromTornTail(*header, superblock) || header->GetEnd() > limit) {
      advance_to(header->position + kJournalEntryAlignment);
    } else {
      advance_to(header->position);
      if (window.size() < kHeaderSize + header->payload_size) {
        required_size = kHeaderSize + header->payload_size;
        continue;
      }
      builder.AddEntry(*header, window.view().substr(kHeaderSize, header->payload_size));
      advance_to(header->GetEnd());
    }
  }
  JournalScan scan = std::move(builder).BuildScan();
  HIVEFS_CO_TRY(CheckBlocksAreUnused(reader.unreadable(), scan));
  HIVEFS_CO_TRY(CheckMirrorIsUnused(file.mirror_error(), scan));
  co_return scan;
}

Task<Result<Buffer>> ReadJournalChunk(const JournalFile& file, JournalChunkLocation location) {
  const uint64_t payload_size = sizeof(ChunkHash) + location.size;
  const Buffer entry =
      HIVEFS_CO_TRY(co_await file.ReadRing(location.position, kHeaderSize + payload_size));
  const auto header = DecodeJournalHeader(entry.view(), location.position, file.superblock().salt);
  if (!header || header->kind != JournalEntryKind::kChunk || header->payload_size != payload_size ||
      header->payload_checksum != ComputeCrc32c(entry.view().substr(kHeaderSize))) {
    co_return MakeError(ErrorCode::kCorruption, "the chunk at journal position {} is damaged",
                        location.position);
  }
  co_return entry.Slice(kHeaderSize + sizeof(ChunkHash));
}

}  // namespace hivefs
