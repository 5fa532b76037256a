#include "client/journal/journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/journal/journal_recovery.h"
#include "client/journal/ring_journal.h"

namespace hivefs {
namespace {

void LogRecovery(const std::string& path, const JournalRecovery& recovery) {
  if (!recovery.records.empty()) {
    spdlog::info("journal {}: recovered {} records and {} chunks", path, recovery.records.size(),
                 recovery.chunks.size());
  }
  if (recovery.torn_bytes > 0) {
    spdlog::warn("journal {}: dropped a torn tail of {} bytes", path, recovery.torn_bytes);
  }
  for (const JournalDamage& damage : recovery.damage) {
    spdlog::error("journal {}: {} synced bytes at position {} are damaged", path, damage.size,
                  damage.position);
  }
}

// Failed mounts can repeat without limit, and must not displace the nonces that shards hold. A
// crash can hide a registration, so the first and the last of such a series stay too.
void AddMountNonce(JournalSuperblock& superblock) {
  constexpr size_t kKeptCount = 16;
  auto& nonces = superblock.mount_nonces;
  const bool is_long_series = superblock.marks.unregistered_mount_count++ >= 2 * kKeptCount;
  std::shift_right(nonces.begin(), is_long_series ? nonces.begin() + kKeptCount : nonces.end(), 1);
  nonces.front() = GenerateRandom() | 1;
}

Task<Status> StartMountEpoch(JournalFile& file, const JournalScan& scan, JournalOrigin origin,
                             bool is_rolled_back) {
  const JournalRecovery& recovery = scan.recovery;
  const bool is_empty =
      recovery.records.empty() && recovery.chunks.empty() && recovery.damage.empty();
  JournalSuperblock superblock = file.superblock();
  superblock.version = JournalVersion::kPlain;
  ++superblock.mount_epoch;
  // The original may have later records. Without its nonces, the shards find this copy outdated.
  if (origin.DiffersFrom(std::exchange(superblock.origin, origin)) || is_rolled_back) {
    spdlog::warn("journal {:016x} is a copy, or was last mounted on another machine",
                 superblock.id);
    superblock.mount_nonces = {};
  }
  AddMountNonce(superblock);
  superblock.epoch_position = superblock.synced_position = scan.end_position;
  superblock.synced_sequence = recovery.last_sequence;
  if (is_empty) {
    superblock.tail_position = scan.end_position;
    superblock.tail_sequence = recovery.last_sequence;
  }
  superblock.write_limit = scan.end_position + kJournalWriteLimitStep;
  // After a process crash, the entries and the superblock that were read may not be durable yet.
  HIVEFS_CO_TRY(co_await file.RestoreMirroredGroups());
  co_return co_await file.ReplaceSuperblocks(superblock);
}

Task<Status> StoreMarkerState(JournalFile& file, bool has_marker_block) {
  JournalSuperblock superblock = file.superblock();
  superblock.origin.has_marker_block = has_marker_block ? 1 : 0;
  co_return co_await file.ReplaceSuperblocks(superblock);
}

Task<Status> ApplySize(JournalFile& file, const JournalOptions& options) {
  const JournalSuperblock& superblock = file.superblock();
  const uint64_t capacity = JournalFile::GetRingCapacity(options.size_bytes);
  if (capacity == superblock.capacity) co_return Status();
  if (superblock.tail_position == superblock.synced_position) {
    HIVEFS_CO_TRY(co_await StoreMarkerState(file, /*has_marker_block=*/false));  // It truncates.
    co_return co_await file.ResizeRing(capacity);
  }
  spdlog::warn("journal {} keeps its size of {} bytes because it holds records", options.path,
               kJournalRingOffset + superblock.capacity);
  co_return Status();
}

// A journal works without a mirror, so a full disk prevents no mount.
Task<Result<bool>> EnsureMirror(JournalFile& file, const std::string& path) {
  const bool has_mirror = HIVEFS_CO_TRY(co_await file.HasMirror());
  if (has_mirror) co_return true;
  if (file.superblock().origin.has_marker_block != 0)  // A failure truncates.
    HIVEFS_CO_TRY(co_await StoreMarkerState(file, /*has_marker_block=*/false));
  const Status status = co_await file.CreateMirror();
  if (status.ok()) co_return true;
  if (!IsDiskFull(status)) co_return status;
  spdlog::warn("journal {} syncs twice for each fsync: {}", path, status.message());
  co_return false;
}

Task<Result<std::unique_ptr<Journal>>> OpenRingJournal(Environment& environment,
                                                       JournalOptions options) {
  if (options.size_bytes < kMinJournalBytes || options.size_bytes > kMaxJournalBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the journal size is {} bytes; it must be from {} MiB to {} GiB",
                        options.size_bytes, kMinJournalBytes / kMiB, kMaxJournalBytes / kGiB);
  }
  JournalFile file = HIVEFS_CO_TRY(co_await JournalFile::OpenOrCreate(
      environment.GetDisk(), options.path, options.pool, options.size_bytes));
  if (file.superblock().pool != options.pool) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "it belongs to another pool ({:016x}, not {:016x}); mount that pool to "
                        "drain it, or choose another journal",
                        file.superblock().pool, options.pool);
  }
  JournalScan scan = HIVEFS_CO_TRY(co_await ScanJournal(file));
  LogRecovery(options.path, scan.recovery);
  const JournalOrigin origin =
      options.detects_copies ? ReadJournalOrigin(options.path) : JournalOrigin{};
  std::shared_ptr<ProgressAttribute> attribute;
  if (options.detects_copies)
    attribute = HIVEFS_CO_TRY(ProgressAttribute::Open(options.path, origin.file));
  const auto get_progress = [&] {
    return Sequence{file.superblock().mount_epoch, scan.recovery.last_sequence.counter};
  };
  const bool is_rolled_back = attribute && attribute->Read() > get_progress();
  HIVEFS_CO_TRY(co_await StartMountEpoch(file, scan, origin, is_rolled_back));
  if (attribute) HIVEFS_CO_TRY(attribute->Reset(get_progress()));
  HIVEFS_CO_TRY(co_await ApplySize(file, options));
  const bool has_mirror = HIVEFS_CO_TRY(co_await EnsureMirror(file, options.path));
  if (options.detects_copies && file.superblock().origin.has_marker_block == 0 &&
      AllocateMarkerBlock(options.path)) {
    HIVEFS_CO_TRY(co_await StoreMarkerState(file, /*has_marker_block=*/true));
  }
  const auto& nonces = file.superblock().mount_nonces;
  scan.recovery.mount_nonces.assign(nonces.begin(), std::ranges::find(nonces, 0));
  co_return std::make_unique<RingJournal>(environment, std::move(options), std::move(file),
                                          std::move(scan.recovery), std::move(attribute),
                                          has_mirror);
}

}  // namespace

Task<Result<std::unique_ptr<Journal>>> Journal::Open(Environment& environment,
                                                     JournalOptions options) {
  auto journal = co_await OpenRingJournal(environment, options);
  if (!journal.ok()) co_return journal.status().WithContext("journal " + options.path);
  co_return journal;
}

}  // namespace hivefs
