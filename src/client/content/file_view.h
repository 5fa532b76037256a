#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <map>

#include "async/notifier.h"
#include "client/content/range_map.h"
#include "client/push/pending_chunk.h"
#include "protocol/metadata.h"

namespace hivefs {

// The source of the bytes of a file range.
struct FilePart {
  enum class Kind : uint8_t { kUnknown, kHole, kBytes, kChunk };

  uint64_t begin = 0;
  uint64_t end = 0;
  Kind kind = Kind::kUnknown;             // kUnknown: that page of the file map is not cached.
  Buffer bytes;                           // For kBytes.
  Extent extent;                          // For kChunk; clipped to the range.
  std::shared_ptr<PendingChunk> pending;  // For kChunk, if the extent is uncommitted.

  bool IsUncommittedData() const { return kind == Kind::kBytes || pending; }
};

// Counts the cached extents of all files.
struct ExtentBudget {
  size_t max_count = 0;
  size_t count = 0;
};

// What a host knows about one file's content: cached pages of the committed file map, all of one
// version, under an overlay of its own uncommitted changes. It does no I/O.
//
// Changes have increasing serials. A record has the serial of the last change that it includes.
class FileView {
 public:
  // A GetExtents request in flight.
  struct PageFetch {
    uint64_t offset = 0;
    bool is_obsolete = false;
    std::vector<RangeUpdate> committed_ranges;  // The reply may predate these.
    Notifier finished;
  };
  using PageFetchHandle = std::list<PageFetch>::iterator;

  FileView(const Inode& inode, ExtentBudget& budget);
  FileView(const FileView&) = delete;
  FileView& operator=(const FileView&) = delete;
  ~FileView();

  InodeId GetInode() const { return inode_; }
  uint64_t GetSize() const { return size_; }
  uint64_t GetContentVersion() const { return content_version_.value_or(0); }
  uint64_t GetMappedBytes() const { return mapped_bytes_; }
  // True if the hive has reported no hole in this version, which has no local change.
  bool IsKnownDense() const { return is_known_dense_; }
  bool ExceedsMapBudget() const { return exceeds_map_budget_; }
  bool NeedsRechunk() const { return needs_rechunk_; }

  // Visits consecutive parts of [begin, end) until `visitor` returns false.
  void VisitParts(uint64_t begin, uint64_t end, absl::FunctionRef<bool(FilePart)> visitor) const;

  // Gives `parts`, which are current, the bytes of the last page that this host has written.
  std::vector<FilePart> InsertTailBytes(std::vector<FilePart> parts) const;

  // Adopts `inode` if its content_version is later and the file is not owned.
  void Refresh(const Inode& inode);
  // `generation` is that of this host's ownership, or 0 if the file is not owned.
  void SetOwnedGeneration(uint64_t generation);
  uint64_t GetOwnedGeneration() const { return owned_generation_; }
  void DropCommittedMap();
  // Removes the overlay. The next inode or page from the hive then replaces the size and the map.
  void DiscardChanges();

  // Exempts the cached extents of [begin, end) from trimming until the result is destroyed.
  [[nodiscard]] auto RetainRange(uint64_t begin, uint64_t end) {
    return absl::Cleanup(
        [this, range = retained_ranges_.emplace(begin, end)] { retained_ranges_.erase(range); });
  }
  PageFetchHandle StartFetch(uint64_t offset);
  // Returns a fetch that probably covers `offset`, or nullptr.
  PageFetch* FindFetch(uint64_t offset);
  void InstallPage(PageFetchHandle fetch, const GetExtentsReply& page);
  void FinishFetch(PageFetchHandle fetch);

  void WriteBytes(uint64_t serial, uint64_t offset, Buffer bytes);
  // Applies a change that needs no chunking. `chunks` has one element for each extent.
  void ApplyChange(uint64_t serial, const Operation& operation, const PendingChunkList& chunks);
  // Replaces the bytes of the changes up to `serial` by the equal chunks of their record.
  void ReplaceBytes(uint64_t serial, const WriteOperation& write, const PendingChunkList& chunks);
  // Moves the changes of a record from the overlay to the committed map.
  void CommitRecord(uint64_t serial, const Operation& operation);

  uint64_t GetDiscardCount() const { return discard_count_; }

  uint64_t backlog_bytes = 0;  // The file's share of the WriteThrottle's backlog.

 private:
  // A hole has neither bytes nor a chunk.
  struct Change {
    uint64_t serial = 0;
    uint64_t origin = 0;  // The file offset of the first byte of the source, modulo 2^64.
    Buffer bytes;
    std::shared_ptr<PendingChunk> chunk;
  };
  using ChangeVisitor = absl::FunctionRef<void(uint64_t begin, uint64_t end, const Change&)>;

  static void VisitChanges(uint64_t serial, const std::vector<RangeUpdate>& ranges,
                           const PendingChunkList& chunks, ChangeVisitor visitor);
  void CopyTailBytes(uint64_t size);
  void AdoptInode(const Inode& inode);
  void AssignChange(uint64_t begin, uint64_t end, Change change);
  // The maximal parts of [begin, end) that changes up to `serial` cover.
  std::vector<std::pair<uint64_t, uint64_t>> ListChangedRanges(uint64_t serial, uint64_t begin,
                                                               uint64_t end) const;
  void AssignCommitted(uint64_t begin, uint64_t end, const std::vector<Extent>& extents);
  // If the budget is exceeded, drops the cached extents that are neither retained nor just before
  // `offset`.
  void TrimCommittedMap(uint64_t offset);
  void UpdateBudget();

  const InodeId inode_;
  ExtentBudget& budget_;
  size_t budgeted_count_ = 0;
  bool exceeds_map_budget_ = false;
  // While the file is owned, only this host's commits change it, and the version is not tracked.
  uint64_t owned_generation_ = 0;
  std::optional<uint64_t>
      content_version_;  // nullopt after DiscardChanges; it precedes any version.
  uint64_t discard_count_ = 0;
  uint64_t size_ = 0;
  uint64_t mapped_bytes_ = 0;
  bool is_known_dense_ = false;
  bool needs_rechunk_ = false;
  RangeMap<Extent> committed_;  // Unclipped extents; a hole has length 0.
  RangeMap<Change> overlay_;
  // Copies from the page in which the last committed record, or a later one, ends the file. A READ
  // of it locks out the next append, which must not wait for the hive.
  RangeMap<Change> tail_;
  uint64_t tail_end_ = 0;
  std::list<PageFetch> fetches_;
  std::multimap<uint64_t, uint64_t> retained_ranges_;
};

}  // namespace hivefs
