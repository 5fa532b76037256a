#include "client/recovery/journal_salvage.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "client/push/push_session.h"
#include "client/push/registration.h"
#include "client/recovery/damage_analysis.h"
#include "client/recovery/lost_and_found.h"
#include "client/recovery/refused_records.h"
#include "client/recovery/uncommitted_paths.h"
#include "protocol/metadata_admin.h"
#include "transfer/inode_paths.h"

namespace hivefs {
namespace {

constexpr uint64_t kMemoryBytes = 64 * kMiB;
constexpr uint64_t kConcurrentLookupCount = 64;

class JournalSalvage {
 public:
  JournalSalvage(Environment& environment, ShardRouter& router, Journal& journal,
                 const JournalContents& contents, RegisterRequest request, JournalId successor)
      : environment_(environment),
        router_(router),
        journal_(journal),
        contents_(contents),
        request_(std::move(request)),
        successor_{successor, request_.mount.epoch},
        session_(environment, router, journal, request_.mount) {}

  Task<Status> Run() {
    const ShardRegistrations registrations = HIVEFS_CO_TRY(co_await RegisterOldIdentity());
    spdlog::error("journal {:016x} is {}; this mount continues as journal {:016x}", old_id_,
                  DescribeCause(registrations), successor_.journal);
    // With this id, the pool's status shows the host's backlog during the salvage.
    HIVEFS_CO_TRY(co_await RegisterWithShards(
        router_, {.mount = successor_, .nonce = request_.nonce, .exported_journal = old_id_}));
    HIVEFS_CO_TRY(co_await DropUnchangedCopies(registrations));
    const Status status = co_await SalvageShards(registrations);
    co_await session_.Close();
    HIVEFS_CO_TRY(status);

    // The current copy of an outdated journal still needs what the eviction has retained.
    if (is_outdated_ || !HasOutcome(registrations, RegisterOutcome::kEvicted)) {
      HIVEFS_CO_TRY(co_await journal_.AdvanceMountEpoch());  // Both branches use one epoch.
    } else {
      // The records are discarded before the retained versions that their export needs. The id
      // changes last, so that a mount after a crash repeats the request to drop those versions.
      HIVEFS_CO_TRY(co_await journal_.ResetIdentity(old_id_));
      co_await ForgetEvictedIdentity(registrations);
    }
    co_return co_await journal_.ResetIdentity(successor_.journal);
  }

 private:
  // The copies of files that no record changes may hold the space that the export needs. Only a
  // current and intact journal knows which those are.
  Task<Status> DropUnchangedCopies(const ShardRegistrations& registrations) {
    if (is_outdated_ || !contents_.damage.empty()) co_return Status();
    for (const auto& [shard, registration] : registrations) {
      std::set<InodeId> inodes;
      for (const RetainedFile& file : registration.retained_files) inodes.insert(file.inode);
      for (const PendingRecord& record : CopyShardRecords(shard, registration.watermark)) {
        for (const InodeId inode : ListChangedInodes(record.payload)) inodes.erase(inode);
      }
      while (!inodes.empty()) {
        DropRetainedFilesRequest request{old_id_};
        while (!inodes.empty() &&
               request.inodes.size() < DropRetainedFilesRequest::kMaxInodeCount) {
          request.inodes.push_back(inodes.extract(inodes.begin()).value());
        }
        HIVEFS_CO_TRY(co_await router_.Call(shard, request));
      }
    }
    co_return Status();
  }

  Task<Status> SalvageShards(const ShardRegistrations& registrations) {
    HIVEFS_CO_TRY(co_await session_.Register());
    if (!contents_.damage.empty()) {
      const PathDivergences renames = HIVEFS_CO_TRY(co_await FindLostRenames(registrations));
      divergences_ = HIVEFS_CO_TRY(co_await FindDivergedPaths(renames));
    }
    for (const auto& [shard, registration] : registrations) {
      HIVEFS_CO_TRY(co_await ExportSupersededRecords(shard, registration.watermark));
      if (registration.outcome == RegisterOutcome::kOutdated) continue;
      HIVEFS_CO_TRY(co_await SalvageShard(shard, registration));
    }
    co_return Status();
  }

  std::vector<PendingRecord> CopyShardRecords(ShardId shard, Sequence watermark) const {
    const auto records = contents_.records.find(shard);
    if (records == contents_.records.end()) return {};
    return CopyRecordsAfter(records->second, watermark);
  }

  // An outdated journal adopts a higher mount epoch, which fences the current copy, only if it has
  // records to replay.
  Task<Result<ShardRegistrations>> RegisterOldIdentity() {
    while (true) {
      auto registrations = HIVEFS_CO_TRY(co_await RegisterWithShards(router_, request_));
      for (const auto& [shard, reply] : registrations) {
        is_outdated_ |= reply.is_outdated;
        if (reply.has_unreachable_changes && !journal_.HasLostChanges())
          co_await session_.RecordLostChanges({});
      }
      const auto is_applied = [&](const auto& entry) {
        return entry.second.empty() ||
               entry.second.back().GetSequence() <= registrations[entry.first].watermark;
      };
      if (!HasOutcome(registrations, RegisterOutcome::kOutdated) ||
          std::ranges::all_of(contents_.records, is_applied)) {
        co_return registrations;
      }
      for (const auto& [shard, reply] : registrations) SupersedeRegistration(reply, request_);
    }
  }

  const char* DescribeCause(const ShardRegistrations& registrations) const {
    if (HasOutcome(registrations, RegisterOutcome::kEvicted)) {
      return is_outdated_ ? "evicted and outdated, and keeps its data until `hivefs host forget`"
                          : "evicted";
    }
    return is_outdated_ ? "outdated, and keeps its files until `hivefs host evict`" : "damaged";
  }

  // A later mount of another copy has advanced `watermark` past this copy's records. That copy has
  // replayed them if it is the newer one, but the hive cannot tell.
  Task<Status> ExportSupersededRecords(ShardId shard, Sequence watermark) {
    if (watermark <= journal_end_) co_return Status();
    UnappliedRecords superseded{old_id_, CopyShardRecords(shard, {})};
    // Records of the watermark's own epoch prove that this copy was made during that mount.
    if (superseded.records.empty() || journal_end_.mount_epoch == watermark.mount_epoch) {
      co_return Status();
    }
    superseded.follows_gap = true;
    co_return co_await ExportFiles(session_, export_name_, std::move(superseded));
  }

  // The hive has applied the records up to this sequence, and no skip records in their place.
  Sequence GetAppliedSequence(const RegisterReply& registration) const {
    return has_skipped_records_ ? Sequence{} : registration.watermark;
  }

  // Returns the directories of all shards whose rename the damage may have cost.
  Task<Result<PathDivergences>> FindLostRenames(const ShardRegistrations& registrations) {
    PathDivergences renames;
    for (const auto& [shard, registration] : registrations) {
      if (registration.outcome != RegisterOutcome::kRegistered) continue;
      std::vector<PendingRecord> chain = CopyShardRecords(shard, {});
      const Sequence applied = GetAppliedSequence(registration);
      const std::optional<Sequence> first_gap = FindFirstGap(chain, applied, contents_.damage);
      const auto affected = HIVEFS_CO_TRY(co_await AnalyzeChain(shard, registration, chain));
      renames.merge(ListLostRenames(chain, applied, affected, first_gap));
    }
    std::set<InodeId> inodes;
    for (const auto& [inode, sequence] : renames) inodes.insert(inode);
    auto locations = HIVEFS_CO_TRY(co_await LocateInodes(router_, std::move(inodes)));
    std::erase_if(renames, [&](const auto& entry) { return !locations[entry.first].is_directory; });
    co_return renames;
  }

  // Returns the inodes of the journal's records that may be below a directory of `renames`.
  Task<Result<PathDivergences>> FindDivergedPaths(const PathDivergences& renames) {
    PathDivergences divergences;
    if (renames.empty()) co_return divergences;
    std::set<InodeId> inodes;
    for (const auto& [shard, records] : contents_.records) {
      for (const PendingRecord& record : records) {
        for (const InodeId inode : ListChangedInodes(record.payload)) inodes.insert(inode);
      }
    }
    const InodeId first_renamed =
        std::ranges::min_element(renames, {}, &PathDivergences::value_type::second)->first;
    auto locations = HIVEFS_CO_TRY(co_await LocateInodes(router_, std::move(inodes)));
    for (auto& [inode, location] : locations) {
      if (!location.ancestors.is_complete) location.ancestors.directories.insert(first_renamed);
      for (const InodeId directory : location.ancestors.directories) {
        if (renames.contains(directory)) AddDivergence(divergences, inode, renames.at(directory));
      }
    }
    co_return divergences;
  }

  // Applies SkipDamagedRecords to `chain`, and returns the affected inodes.
  Task<Result<std::set<InodeId>>> AnalyzeChain(ShardId shard, RegisterReply registration,
                                               std::vector<PendingRecord>& chain) {
    // Without damage, a skip record replaces a refused one. All that depends on it is exported.
    if (registration.outcome == RegisterOutcome::kEvicted && contents_.damage.empty()) {
      std::erase_if(chain, std::mem_fn(&PendingRecord::IsSkipRecord));
    }
    SkipRecordsOfDivergedPaths(chain, GetAppliedSequence(registration), divergences_);
    // GC may have deleted the chunks of a committed record, which is no damage.
    HIVEFS_CO_TRY(co_await MarkLostChunks(chain, GetAppliedSequence(registration)));
    // After an eviction, the retained files are the ones that unidentified damage may affect.
    for (const RetainedFile& file : registration.retained_files) {
      if (!contents_.damage.empty()) registration.owned_inodes.push_back({file.inode});
    }
    EntryTargets entries;
    if (registration.outcome != RegisterOutcome::kEvicted) {
      entries = HIVEFS_CO_TRY(
          co_await LookUpNames(shard, ListNamesAfterDamage(chain, registration.watermark)));
    }
    co_return SkipDamagedRecords(chain, registration, contents_.damage, std::move(entries),
                                 has_skipped_records_);
  }

  Task<Status> SalvageShard(ShardId shard, RegisterReply registration) {
    std::vector<PendingRecord> chain = CopyShardRecords(shard, {});
    const auto affected = HIVEFS_CO_TRY(co_await AnalyzeChain(shard, registration, chain));
    // An eviction keeps no list of the directories that unidentified records may have changed.
    if (!affected.empty() ||
        (registration.outcome == RegisterOutcome::kEvicted &&
         std::ranges::any_of(contents_.damage, &JournalDamage::has_unidentified_records))) {
      co_await session_.RecordLostChanges(affected);
    }
    UnappliedRecords unapplied{.journal = old_id_,
                               .records = CopyShardRecords(shard, registration.watermark),
                               .incomplete_inodes = affected,
                               .is_outdated = is_outdated_};
    if (registration.outcome == RegisterOutcome::kEvicted) {
      unapplied.retained_files = registration.retained_files;
      // A restored shard can lack records that the journal has released.
      unapplied.follows_gap =
          contents_.damage.empty() && !unapplied.records.empty() &&
          unapplied.records.front().payload.record.predecessor > registration.watermark;
      co_return co_await ExportFiles(session_, export_name_, std::move(unapplied));
    }

    for (const auto& [inode, path] : co_await FindUncommittedPaths(
             router_, unapplied.records, {affected.begin(), affected.end()})) {
      spdlog::error(
          "journal damage affects {}: its later changes are not applied, and it stays locked until "
          "`hivefs host evict NAME --journal {:016x}`",
          absl::CEscape(path.path), old_id_);
    }
    unapplied.selected_inodes = affected;
    for (const PendingRecord& record : chain) {
      if (!record.IsSkipRecord()) unapplied.replayed_sequences.insert(record.GetSequence());
    }
    HIVEFS_CO_TRY(co_await ExportFiles(session_, export_name_, std::move(unapplied)));

    if (!affected.empty()) HIVEFS_CO_TRY(co_await journal_.MarkSkippedRecords());
    const Status status = co_await ReplayChain(shard, registration, std::move(chain), affected);
    if (status.ok() || status.code() == ErrorCode::kFenced || !is_outdated_) co_return status;
    registration = HIVEFS_CO_TRY(co_await router_.Call(shard, request_));
    UnappliedRecords refused{.journal = old_id_,
                             .records = CopyShardRecords(shard, registration.watermark),
                             .incomplete_inodes = affected,
                             .is_outdated = true};
    refused.follows_gap = status.code() == ErrorCode::kConflict;
    co_return co_await ExportFiles(session_, GenerateExportName(old_id_), std::move(refused));
  }

  // Reads as the old id, which owns the directories, so that the shard recalls none of them.
  Task<Result<EntryTargets>> LookUpNames(ShardId shard, std::set<EntryKey> names) {
    EntryTargets entries;
    Semaphore concurrency(kConcurrentLookupCount);
    const auto look_up_name = [&](EntryKey name) -> Task<Status> {
      const Semaphore::Permit permit = co_await concurrency.Acquire();
      const LookupRequest request{{request_.mount}, name.first, name.second};
      const Result<LookupReply> reply = co_await router_.Call(shard, request);
      // ESTALE is the answer for a directory whose creation has not committed.
      if (reply.status().ToErrno() != ESTALE) HIVEFS_CO_TRY(reply.status());
      entries[name] = reply.ok() && reply->entry ? reply->entry->inode : InodeId{};
      co_return Status();
    };
    std::vector<Task<Status>> lookups;
    lookups.reserve(names.size());
    for (const EntryKey& name : names) lookups.push_back(look_up_name(name));
    HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(lookups)));
    co_return entries;
  }

  // The journal is already empty, so an error must not repeat the salvage.
  Task<> ForgetEvictedIdentity(const ShardRegistrations& registrations) {
    for (const auto& [shard, registration] : registrations) {
      if (registration.outcome != RegisterOutcome::kEvicted) continue;
      const auto reply = co_await router_.Call(shard, ForgetJournalRequest{old_id_});
      if (reply.ok()) continue;
      spdlog::warn("journal {:016x} keeps its data on shard {} until `hivefs host forget`: {}",
                   old_id_, shard, reply.status().message());
    }
  }

  // Finds the chunks of the records above `sequence` that neither the journal nor the hive has.
  Task<Status> MarkLostChunks(const std::vector<PendingRecord>& records, Sequence sequence) {
    PendingChunkList chunks;
    for (const PendingRecord& record : records) {
      if (record.GetSequence() <= sequence) continue;
      std::ranges::copy_if(record.chunks, std::back_inserter(chunks),
                           [](const auto& chunk) { return !chunk->HasLocalBytes(); });
    }
    const auto answers =
        HIVEFS_CO_TRY(co_await session_.GetUploader().OfferChunks(ListDescriptors(chunks)));
    for (size_t index = 0; index < chunks.size(); ++index) {
      if (IsChunkLost(answers[index])) chunks[index]->state = PendingChunkState::kLost;
    }
    co_return Status();
  }

  Task<Status> ReplayChain(ShardId id, RegisterReply registration, std::vector<PendingRecord> chain,
                           const std::set<InodeId>& affected) {
    RefusalHandler on_refusal = [this](RefusedRecords refused) {
      return ExportRefusedRecords(environment_, router_, journal_, std::move(refused));
    };
    // The current copy of an outdated journal may still exist, and need Prepares and ownerships.
    if (is_outdated_) {
      registration.has_earlier_prepares = false;
      on_refusal = nullptr;
    }
    PushSession push(environment_, router_, journal_, request_.mount, kMemoryBytes, on_refusal);
    push.backlog().RetainRecord({.position = 0});  // Holds the whole journal.
    ShardPipeline& shard = push.shards().at(id);
    shard.LoadRecoveredRecords(std::move(chain));
    shard.StartReplay(std::move(registration),
                      [&](InodeId inode) { return is_outdated_ || affected.contains(inode); });
    co_return co_await shard.WaitUntilReplayed();
  }

  Environment& environment_;
  ShardRouter& router_;
  Journal& journal_;
  const JournalContents& contents_;
  RegisterRequest request_;  // For the old id.
  const JournalId old_id_ = request_.mount.journal;
  const Sequence journal_end_ = request_.journal_end;
  const bool has_skipped_records_ = journal_.HasSkippedRecords();  // By an earlier attempt.
  bool is_outdated_ = false;
  PathDivergences divergences_;
  const MountId successor_;
  ExportSession session_;
  const std::string export_name_ = GenerateExportName(old_id_);
};

}  // namespace

Task<Status> SalvageJournal(Environment& environment, ShardRouter& router, Journal& journal,
                            const JournalContents& contents, RegisterRequest request,
                            JournalId successor) {
  JournalSalvage salvage(environment, router, journal, contents, request, successor);
  co_return (co_await salvage.Run())
      .WithContext(fmt::format("salvage of journal {:016x}", request.mount.journal));
}

}  // namespace hivefs
