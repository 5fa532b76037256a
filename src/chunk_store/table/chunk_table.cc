#include "chunk_store/table/chunk_table.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/key.h"
#include "io/missing_file.h"

namespace hivefs {
namespace {

constexpr std::string_view kManifestKey = "m";
constexpr char kLogTag = 'w';

constexpr size_t kRowsPerMergeStep = 16384;  // About a millisecond of a worker.
constexpr size_t kSampledRowCount = 4096;
constexpr size_t kRowsPerSnapshotStep = 16;
// Bounds the filter that a peer can request to 512 MiB. More rows only make it less selective.
constexpr uint64_t kMaxSnapshotFilterRowCount = 1 << 28;
constexpr size_t kLogDeletionsPerYield = 256;
constexpr uint64_t kMaxCompactBytesPerRow = 100;  // A row takes about 70.
constexpr uint64_t kMinMemtableLimitBytes = 256 * kKiB;
constexpr Duration kFlushRetryDelay = 1s;
constexpr Duration kMergeRetryDelay = 250ms;

struct TableManifest {
  std::vector<std::pair<RunDescriptor, bool>> runs;  // With RunLayer::has_entries.
  uint64_t unflushed_log_begin = 0;
  uint64_t snapshot_log_end = 0;
  uint64_t stored_log_begin =
      0;  // A scan from 0 would read every deleted row that the store keeps.
};

struct SnapshotRows {
  uint64_t max_row_count = 0;  // Of the whole snapshot.
  std::string rows;
};

// A row of a snapshot has an entry and no location.
bool StartsWithSnapshotRow(std::string_view rows) {
  if (rows.size() < TableRow::kHeaderSize) return false;
  const auto entry_size = static_cast<uint8_t>(rows[sizeof(ChunkHash) + kEntryColumn]);
  const auto location_size = static_cast<uint8_t>(rows[sizeof(ChunkHash) + kLocationColumn]);
  return entry_size != TableRow::kUnchangedSize && location_size == TableRow::kUnchangedSize &&
         TableRow::kHeaderSize + entry_size <= rows.size();
}

Status VisitEncodedRows(std::string_view rows, absl::FunctionRef<Status(const TableRow&)> visitor) {
  while (StartsWithSnapshotRow(rows)) HIVEFS_TRY(visitor(PopTableRow(rows)));
  if (rows.empty()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the last {} bytes are no snapshot rows",
                   rows.size());
}

// Adds the filter, the page index and the unused ends of pages to the size of a run's rows.
uint64_t EstimateFileSize(uint64_t row_bytes) { return row_bytes + (row_bytes / 12); }

// Hashes are uniformly distributed, so the first rows of `merger` predict the size of all.
Result<uint64_t> ExtrapolateRowBytes(TableRowMerger& merger, PrefixRange range) {
  uint64_t row_bytes = 0;
  const auto last_hash = HIVEFS_TRY(merger.VisitRows(
      kSampledRowCount, [&](const TableRow& row) { row_bytes += row.GetEncodedSize(); }));
  if (!last_hash) return row_bytes;
  // The sample of a large table ends within one prefix, so this uses 16 further bits of the hash.
  const uint64_t sampled_width = (last_hash->GetWord(0) >> 32) + 1 - (uint64_t{range.begin} << 16);
  return row_bytes * (uint64_t{range.end - range.begin} << 16) / sampled_width;
}

}  // namespace

// A run that is being written. Unless it is taken, no manifest names it, so its file is removed
// without a flush of the store.
class ChunkTable::NewRun {
 public:
  NewRun(RunDirectory& directory, ShardId shard, uint64_t max_row_count,
         std::shared_ptr<SpaceReservation> reservation)
      : directory_(directory),
        shard_(shard),
        writer_(std::make_shared<SortedRunWriter>(directory, id_, max_row_count,
                                                  std::move(reservation))) {
    directory.RetainRun(shard, id_);
  }
  NewRun(const NewRun&) = delete;
  NewRun& operator=(const NewRun&) = delete;
  ~NewRun() {
    if (is_taken_) return;
    // Closing after the removal would free the blocks on this thread.
    writer_.reset();
    run_.reset();
    std::ignore = directory_.GetDisk().RemoveFile(directory_.GetRunPath(id_));
    // RemoveGarbage finds a file whose creation was still in flight.
    directory_.ReleaseRun(shard_, id_, /*size=*/0);
  }

  const std::shared_ptr<SortedRunWriter>& GetWriter() const { return writer_; }
  Task<Status> FinishRun() {
    run_ = HIVEFS_CO_TRY(co_await writer_->FinishRun());
    co_return Status();
  }
  // Returns nullptr if the finished run has no row.
  std::shared_ptr<SortedRun> TakeRun() {
    is_taken_ = run_ != nullptr;
    return run_;
  }

 private:
  RunDirectory& directory_;
  const ShardId shard_;
  const RunId id_{GenerateRandom()};
  std::shared_ptr<SortedRunWriter> writer_;
  std::shared_ptr<SortedRun> run_;
  bool is_taken_ = false;
};

ChunkTable::ChunkTable(Environment& environment, RunDirectory& directory, ShardStore& store,
                       ShardId shard, const IndexMemory& memory, PrefixRange range)
    : environment_(environment),
      directory_(directory),
      store_(store),
      shard_(shard),
      memory_(memory),
      ranges_{kAllPrefixes, range} {
  LoadState();
  scope_.Spawn(RunFlushLoop());
  scope_.Spawn(RunMergeLoop());
}

std::vector<RunId> ChunkTable::ListStoredRuns(KeyValueStore& store, std::string_view prefix) {
  std::vector<RunId> ids;
  if (const std::optional<std::string> stored = store.Get(MakeKey(prefix, kManifestKey))) {
    const TableManifest manifest = *Decode<TableManifest>(*stored);
    for (const auto& [descriptor, has_entries] : manifest.runs) ids.push_back(descriptor.id);
  }
  return ids;
}

void ChunkTable::LoadState() {
  const std::optional<std::string> stored = store_.Get(kManifestKey);
  const TableManifest manifest = stored ? *Decode<TableManifest>(*stored) : TableManifest();
  for (const auto& [descriptor, has_entries] : manifest.runs) {
    directory_.RetainRun(shard_, descriptor.id);
    const Result<std::shared_ptr<SortedRun>> run = SortedRun::Open(directory_, descriptor);
    if (run.ok()) {
      runs_.push_back({*run, has_entries});
    } else {
      ExitWithError(run.status());
    }
  }
  directory_.SetTableSize(shard_, EstimateFileSize(SumBytesInRange(runs_)));
  stored_log_begin_ = unflushed_log_begin_ = log_end_ = manifest.unflushed_log_begin;
  snapshot_log_end_ = manifest.snapshot_log_end;
  store_.Scan(MakeKey(kLogTag, manifest.stored_log_begin), GetPrefixEnd(MakeKey(kLogTag)),
              [this](std::string_view key, std::string_view rows) {
                const auto number = ParseKeyPart<uint64_t>(key, 1);
                stored_log_begin_ = std::min(stored_log_begin_, number);
                log_end_ = std::max(log_end_, number + 1);
                while (number >= unflushed_log_begin_ && !rows.empty()) {
                  TableRow row = PopTableRow(rows);
                  if (number < snapshot_log_end_) row.values[kEntryColumn].reset();
                  memtable_->AddRow(row);
                }
                return true;
              });
  saved_log_bytes_ = memtable_->GetLog().size();
}

void ChunkTable::SaveManifest() {
  TableManifest manifest{{}, unflushed_log_begin_, snapshot_log_end_, stored_log_begin_};
  for (const auto& [run, has_entries] : runs_) {
    manifest.runs.emplace_back(run->GetDescriptor(), has_entries);
  }
  store_.Put(kManifestKey, EncodeToString(manifest));
  directory_.SetTableSize(shard_, EstimateFileSize(SumBytesInRange(runs_)));
}

void ChunkTable::SetEntryRange(PrefixRange range) {
  if (std::exchange(ranges_[kEntryColumn], range) != range) run_added_.NotifyAll();
}

void ChunkTable::PutValue(const ChunkHash& hash, TableColumn column, std::string_view bytes) {
  HIVEFS_CHECK(bytes.size() < TableRow::kUnchangedSize);
  const auto batch = BeginBatch();
  TableRow row{hash};
  row.values[column] = bytes;
  memtable_->AddRow(row);
}

void ChunkTable::EndBatch() {
  const std::string_view log = memtable_->GetLog();
  if (--batch_depth_ > 0 || log.size() == saved_log_bytes_) return;
  store_.Put(MakeKey(kLogTag, log_end_++), std::string(log.substr(saved_log_bytes_)));
  saved_log_bytes_ = log.size();
  if (log.size() >= memory_.flush_bytes) flush_requested_.NotifyAll();
}

bool ChunkTable::IsMemtableFull() const {
  return memtable_->GetLog().size() >= std::max(4 * memory_.flush_bytes, kMinMemtableLimitBytes);
}

Task<> ChunkTable::WaitForMemtableSpace() {
  while (IsMemtableFull()) co_await memtable_replaced_.Wait();
}

void ChunkTable::PrefetchFilters(const ChunkHash& hash) const {
  memtable_->PrefetchSlot(hash);
  for (const RunLayer& layer : runs_) layer.run->GetFilter().PrefetchBlock(hash);
}

std::string_view ChunkTable::FindBytes(const ChunkHash& hash, TableColumn column) const {
  if (!ranges_[column].Contains(hash)) return {};
  PrefetchFilters(hash);
  if (const TableValue value = FindInMemtables(hash, column)) return *value;
  for (const auto& [run, has_entries] : std::views::reverse(runs_)) {
    if (column == kEntryColumn && !has_entries) continue;
    const std::optional<uint64_t> page_index = run->FindPage(hash);
    if (!page_index) continue;
    const Result<TableValue> value = run->FindValue(*page_index, hash, column);
    if (!value.ok()) {
      ExitWithError(value.status());
      break;
    }
    if (const TableValue& bytes = *value) return *bytes;
  }
  return {};
}

TableValue ChunkTable::FindInMemtables(const ChunkHash& hash, TableColumn column) const {
  const TableValue value = memtable_->FindValue(hash, column);
  if (value || !flushing_memtable_) return value;
  if (column == kEntryColumn && !flushing_memtable_has_entries_) return std::nullopt;
  return flushing_memtable_->FindValue(hash, column);
}

void ChunkTable::VisitUncachedPages(std::span<const ChunkHash> hashes, TableColumn column,
                                    absl::FunctionRef<void(File&, uint64_t)> visitor) const {
  if (!ExceedsMemory()) return;
  std::vector<std::optional<uint64_t>> last_page_indexes(runs_.size());
  for (const ChunkHash& hash : hashes) {
    if (FindInMemtables(hash, column)) continue;
    for (size_t index = 0; index < runs_.size(); ++index) {
      const SortedRun& run = *runs_[index].run;
      const std::optional<uint64_t> page_index = run.FindPage(hash);
      if (page_index && std::exchange(last_page_indexes[index], page_index) != page_index) {
        visitor(run.GetFile(), *page_index * SortedRun::kPageSize);
      }
    }
  }
}

void ChunkTable::StartPrefetch(std::span<const ChunkHash> hashes, TableColumn column) const {
  VisitUncachedPages(hashes, column, [](File& file, uint64_t offset) {
    file.StartReadahead(offset, SortedRun::kPageSize);
  });
}

Task<> ChunkTable::PrefetchValues(std::span<const ChunkHash> hashes, TableColumn column) const {
  std::vector<Future<Result<Buffer>>> reads;
  // One byte brings its page into the page cache.
  VisitUncachedPages(hashes, column,
                     [&](File& file, uint64_t offset) { reads.push_back(file.Read(offset, 1)); });
  for (const auto& read : reads) std::ignore = co_await read;
}

TableRowMerger ChunkTable::OpenMerger(const Memtable& newest, const TableRanges& ranges,
                                      std::optional<ChunkHash> after_hash) const {
  TableRowMerger merger(/*keeps_deletions=*/false, ranges);
  after_hash = merger.ClampStart(after_hash);
  for (const auto& [run, has_entries] : runs_) {
    merger.AddSource(run->OpenSource(after_hash), has_entries);
  }
  if (flushing_memtable_) {
    merger.AddSource(flushing_memtable_->OpenSource(after_hash), flushing_memtable_has_entries_);
  }
  merger.AddSource(newest.OpenSource(after_hash), /*has_entries=*/true);
  return merger;
}

std::optional<ChunkHash> ChunkTable::VisitRows(
    const std::optional<ChunkHash>& after_hash, size_t max_count,
    absl::FunctionRef<void(const TableRow&)> visitor) const {
  const auto last_hash =
      OpenMerger(*memtable_, {GetRange(), GetRange()}, after_hash).VisitRows(max_count, visitor);
  if (last_hash.ok()) return *last_hash;
  ExitWithError(last_hash.status());
  return std::nullopt;
}

Task<Status> ChunkTable::VisitRowsOnWorker(std::function<void(const TableRow&)> visitor) const {
  auto rows = std::make_shared<TableRowMerger>(
      OpenMerger(*memtable_->CopyRows(), {GetRange(), GetRange()}, {}));
  auto visit_rows = [rows = std::move(rows), visitor = std::move(visitor)] {
    return rows->VisitRows(kRowsPerMergeStep, visitor);
  };
  return [](const ChunkTable& table, auto run_step) -> Task<Status> {
    while (true) {
      const auto last_hash = co_await table.environment_.RunOnWorker(run_step);
      if (!last_hash.ok()) table.ExitWithError(last_hash.status());
      if (!last_hash.ok() || !*last_hash) co_return last_hash.status();
    }
  }(*this, std::move(visit_rows));
}

uint64_t ChunkTable::SumRunBytes(size_t first_index) const {
  uint64_t size = 0;
  for (const RunLayer& layer : std::span(runs_).subspan(first_index)) {
    size += layer.run->GetPageBytes();
  }
  return size;
}

Task<> ChunkTable::RunFlushLoop() {
  co_await YieldToLoop();
  while (true) {
    co_await DeleteFlushedLog();
    if (!flushing_memtable_ && memtable_->GetLog().size() < memory_.flush_bytes) {
      co_await flush_requested_.Wait();
    } else if (!CheckBackgroundStatus(co_await FlushMemtable())) {
      co_await SleepFor(kFlushRetryDelay);
    }
  }
}

Task<Status> ChunkTable::FlushMemtable() {
  const Semaphore::Permit lock = co_await flush_mutex_.Acquire();
  if (!flushing_memtable_) {  // Otherwise an earlier attempt has failed.
    HIVEFS_CHECK(batch_depth_ == 0);
    flushing_memtable_ = std::exchange(memtable_, std::make_shared<Memtable>());
    memtable_->ReserveLike(*flushing_memtable_);
    flushing_memtable_has_entries_ = true;
    memtable_log_begin_ = log_end_;
    saved_log_bytes_ = 0;
    memtable_replaced_.NotifyAll();
  }
  TableRowMerger merger(/*keeps_deletions=*/!runs_.empty(), ranges_);
  merger.AddSource(flushing_memtable_->OpenSource(merger.ClampStart({})),
                   flushing_memtable_has_entries_);
  const auto reservation = std::make_shared<SpaceReservation>(directory_.GetTemporarySpace(),
                                                              ReservationKind::kReclamation);
  const RunLayer layer = HIVEFS_CO_TRY(
      co_await WriteRun(std::move(merger), flushing_memtable_->GetRowCount(), reservation));
  if (layer.run) runs_.push_back(layer);
  flushing_memtable_.reset();
  unflushed_log_begin_ = memtable_log_begin_;
  SaveManifest();
  run_added_.NotifyAll();
  co_return Status();
}

Task<> ChunkTable::DeleteFlushedLog() {
  while (stored_log_begin_ < unflushed_log_begin_) {
    store_.Delete(MakeKey(kLogTag, stored_log_begin_++));
    if (stored_log_begin_ % kLogDeletionsPerYield == 0) co_await YieldToLoop();
  }
}

Task<> ChunkTable::RunMergeLoop() {
  co_await YieldToLoop();
  while (true) {
    const Future<> run_added = run_added_.Wait();
    directory_.SetFullMergeDue(shard_, !runs_.empty() && IsMergeDue(0));
    if (co_await MergeDueRuns()) {
      directory_.SetFullMergeDue(shard_, false);
      co_await run_added;
    } else {
      co_await SleepFor(kMergeRetryDelay);
    }
  }
}

Task<bool> ChunkTable::MergeDueRuns() {
  const Semaphore::Permit lock = co_await merge_mutex_.Acquire();
  bool is_complete = true;
  for (size_t index = 0; index < runs_.size(); ++index) {
    if (!IsMergeDue(index)) continue;
    if (const std::shared_ptr<void> reservation = directory_.TryReserveMerge(SumRunBytes(index))) {
      if (co_await MergeRuns(index)) co_return is_complete;
    }
    is_complete = false;  // Smaller merges still bound the number of runs.
  }
  co_return is_complete;
}

// Four runs of about equal size are merged, so a row is written once for each factor of 4 in the
// table's size. The oldest run is merged sooner, which bounds the space of replaced rows. So is a
// run from before a split, whose filter takes memory in each child. On a nearly full disk the
// oldest run is merged sooner still, since the newer runs take the space that its merge needs.
bool ChunkTable::IsMergeDue(size_t first_index) const {
  const SortedRun& run = *runs_[first_index].run;
  if (run.CountPagesIn(ranges_[kEntryColumn]) < run.GetDescriptor().page_count) return true;
  const uint64_t size = run.GetPageBytes();
  const uint64_t newer_bytes = SumRunBytes(first_index + 1);
  if (first_index > 0) return 2 * newer_bytes >= 5 * size;
  return (directory_.IsSpaceShort() ? 4 : 2) * newer_bytes >= size;
}

Task<bool> ChunkTable::MergeRuns(size_t first_index) {
  const bool keeps_deletions = first_index > 0;
  const auto list_inputs = [&] {
    return std::vector(runs_.begin() + static_cast<ptrdiff_t>(first_index), runs_.end());
  };
  const std::shared_ptr<SpaceReservation> reservation =
      co_await ReserveMergeOutput(list_inputs(), keeps_deletions);
  if (!reservation) co_return false;
  // A snapshot may have replaced the entries of the runs during the reservation.
  const std::vector<RunLayer> inputs = list_inputs();
  uint64_t row_count = 0;
  for (const RunLayer& input : inputs)
    row_count += input.run->EstimateRowCount(ranges_[kEntryColumn]);
  const Result<RunLayer> output =
      co_await WriteRun(OpenRunMerger(inputs, keeps_deletions), row_count, reservation);
  if (!CheckBackgroundStatus(output.status())) co_return false;
  // Meanwhile runs have only been appended.
  auto position = runs_.begin() + static_cast<ptrdiff_t>(first_index);
  position = runs_.erase(position, position + std::ssize(inputs));
  if (output->run) runs_.insert(position, *output);
  SaveManifest();
  for (const RunLayer& input : inputs) {
    directory_.ReleaseRun(shard_, input.run->GetDescriptor().id, input.run->GetPageBytes());
  }
  co_return true;
}

TableRowMerger ChunkTable::OpenRunMerger(std::span<const RunLayer> inputs,
                                         bool keeps_deletions) const {
  TableRowMerger merger(keeps_deletions, ranges_);
  for (const auto& [run, has_entries] : inputs)
    merger.AddSource(run->OpenSource(merger.ClampStart({})), has_entries);
  return merger;
}

uint64_t ChunkTable::SumBytesInRange(std::span<const RunLayer> inputs) const {
  uint64_t page_count = 0;
  for (const RunLayer& input : inputs) page_count += input.run->CountPagesIn(ranges_[kEntryColumn]);
  return page_count * SortedRun::kPageSize;
}

Task<std::shared_ptr<SpaceReservation>> ChunkTable::ReserveMergeOutput(std::vector<RunLayer> inputs,
                                                                       bool keeps_deletions) {
  auto reservation = std::make_shared<SpaceReservation>(directory_.GetTemporarySpace(),
                                                        ReservationKind::kReplacement);
  Status status = co_await reservation->ReserveBytes(EstimateFileSize(SumBytesInRange(inputs)));
  if (status.ok()) co_return reservation;
  // After deletions the output is much smaller than the input, and only the merge frees their rows.
  auto sample_rows =
      [merger = std::make_shared<TableRowMerger>(OpenRunMerger(inputs, keeps_deletions)),
       range = ranges_[kEntryColumn]] { return ExtrapolateRowBytes(*merger, range); };
  const Result<uint64_t> row_bytes = co_await environment_.RunOnWorker(std::move(sample_rows));
  if (!CheckBackgroundStatus(row_bytes.status())) co_return nullptr;
  status = co_await reservation->ReserveBytes(EstimateFileSize(*row_bytes));
  co_return status.ok() ? reservation : nullptr;
}

Task<Result<ChunkTable::RunLayer>> ChunkTable::WriteRun(
    TableRowMerger merger, uint64_t max_row_count, std::shared_ptr<SpaceReservation> reservation) {
  const uint64_t snapshot_count = snapshot_count_;
  NewRun output(directory_, shard_, max_row_count, std::move(reservation));
  const auto merge_rows = [writer = output.GetWriter(),
                           rows = std::make_shared<TableRowMerger>(std::move(merger))] {
    return rows->VisitRows(kRowsPerMergeStep, [&](const TableRow& row) { writer->AddRow(row); });
  };
  while (true) {
    const auto last_hash = HIVEFS_CO_TRY(co_await environment_.RunOnWorker(merge_rows));
    if (!last_hash) break;
    HIVEFS_CO_TRY(co_await output.GetWriter()->WriteFullPages());
  }
  HIVEFS_CO_TRY(co_await output.FinishRun());
  co_return RunLayer{output.TakeRun(), snapshot_count == snapshot_count_};
}

Task<> ChunkTable::CompactTable(uint64_t live_row_count) {
  if (GetStoredBytes() <= SortedRun::kPageSize + (live_row_count * kMaxCompactBytesPerRow)) {
    co_return;
  }
  if (!CheckBackgroundStatus(co_await FlushMemtable())) flush_requested_.NotifyAll();
  co_await DeleteFlushedLog();
  const Semaphore::Permit lock = co_await merge_mutex_.Acquire();
  if (runs_.size() > 1) co_await MergeRuns(0);
}

SnapshotPartSource ChunkTable::OpenSnapshotParts() const {
  uint64_t row_count = memtable_->GetRowCount();
  if (flushing_memtable_) row_count += flushing_memtable_->GetRowCount();
  for (const RunLayer& layer : runs_)
    row_count += layer.run->EstimateRowCount(ranges_[kEntryColumn]);
  return [this, row_count,
          merger = OpenMerger(*memtable_->CopyRows(), ranges_, {})](uint64_t target_size) mutable {
    SnapshotRows part{row_count};
    bool is_last = false;
    while (!is_last && part.rows.size() < target_size) {
      const auto last_hash = merger.VisitRows(kRowsPerSnapshotStep, [&](const TableRow& row) {
        const TableValue& entry = row.values[kEntryColumn];
        if (entry) AppendTableRow({row.hash, {entry}}, part.rows);
      });
      if (!last_hash.ok()) {
        ExitWithError(last_hash.status());
        break;
      }
      is_last = !*last_hash;
    }
    return SnapshotPart{.bytes = EncodeToBuffer(part), .is_last = is_last};
  };
}

Status ChunkTable::VisitSnapshotRows(const SnapshotPart& part,
                                     absl::FunctionRef<Status(const TableRow&)> visitor) {
  return VisitEncodedRows(HIVEFS_TRY(Decode<SnapshotRows>(part.bytes)).rows, visitor);
}

Task<Status> ChunkTable::StageSnapshotPart(SnapshotPart part) {
  const Status status = co_await WriteSnapshotPart(std::move(part));
  if (!status.ok()) staging_run_.reset();
  co_return status;
}

Task<Status> ChunkTable::WriteSnapshotPart(SnapshotPart part) {
  const SnapshotRows received = HIVEFS_CO_TRY(Decode<SnapshotRows>(part.bytes));
  if (part.is_first) {
    staged_run_.reset();
    last_staged_hash_.reset();
    staging_run_ = std::make_shared<NewRun>(
        directory_, shard_, std::min(received.max_row_count, kMaxSnapshotFilterRowCount),
        std::make_shared<SpaceReservation>(directory_.GetTemporarySpace(),
                                           ReservationKind::kReplacement));
  }
  if (!staging_run_) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a snapshot of shard {} has no first part",
                        shard_);
  }
  const auto add_row = [this](const TableRow& row) {
    if (std::exchange(last_staged_hash_, row.hash) >= row.hash) {
      return MakeError(ErrorCode::kInvalidArgument, "snapshot row {} is out of order",
                       row.hash.ToHex());
    }
    staging_run_->GetWriter()->AddRow(row);
    return Status();
  };
  HIVEFS_CO_TRY(VisitEncodedRows(received.rows, add_row));
  if (!part.is_last) co_return co_await staging_run_->GetWriter()->WriteFullPages();
  const std::shared_ptr<NewRun> run = std::move(staging_run_);
  HIVEFS_CO_TRY(co_await run->FinishRun());
  staged_run_ = run;
  co_return Status();
}

void ChunkTable::ActivateSnapshot() {
  ++snapshot_count_;
  snapshot_log_end_ = log_end_;
  memtable_->ClearColumn(kEntryColumn);
  flushing_memtable_has_entries_ = false;
  for (RunLayer& layer : runs_) layer.has_entries = false;
  if (auto run = std::exchange(staged_run_, {})->TakeRun()) runs_.push_back({std::move(run)});
  SaveManifest();
  run_added_.NotifyAll();
}

bool ChunkTable::CheckBackgroundStatus(const Status& status) const {
  if (status.code() == ErrorCode::kCorruption) {
    ExitWithError(status);
  } else if (!status.ok()) {
    spdlog::warn("cannot write the chunk index of shard {}: {}", shard_, status.message());
  }
  return status.ok();
}

void ChunkTable::ExitWithError(const Status& error) const {
  environment_.ExitWithError(TreatAbsenceAsDamage(error).WithContext(
      fmt::format("the chunk index of shard {} is unreadable", shard_)));
}

}  // namespace hivefs
