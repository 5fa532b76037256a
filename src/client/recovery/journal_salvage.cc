#include "client/recovery/journal_salvage.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "client/push/registration.h"
#include "client/recovery/damage_analysis.h"
#include "client/recovery/lost_and_found.h"
#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

constexpr uint64_t kMemoryBytes = 64 * kMiB;

class JournalSalvage {
 public:
  JournalSalvage(Environment& environment, ShardRouter& router, std::shared_ptr<Journal> journal,
                 JournalRecovery recovery, RegisterRequest request)
      : recovery_(std::move(recovery)),
        request_(request),
        successor_(environment, router, std::move(journal),
                   {JournalId{GenerateRandom() | 1}, request.mount.epoch}, kMemoryBytes),
        output_directory_(fmt::format("/lost+found/{:016x}-{:08x}", request.mount.journal,
                                      static_cast<uint32_t>(request.nonce))) {}

  Task<Status> Run() {
    ShardRouter& router = successor_.router;
    RecordsByShard records =
        HIVEFS_CO_TRY(DecodeRecoveredRecords(recovery_, *router.GetShardMap()));
    const ShardRegistrations registrations = HIVEFS_CO_TRY(co_await RegisterOldIdentity(records));
    spdlog::error("journal {:016x} is {}; this mount continues as journal {:016x}",
                  request_.mount.journal, DescribeCause(registrations), successor_.mount.journal);
    HIVEFS_CO_TRY(co_await RegisterWithShards(router, {successor_.mount, request_.nonce}));

    for (const auto& [shard, registration] : registrations) {
      if (registration.outcome == RegisterOutcome::kOutdated) continue;
      HIVEFS_CO_TRY(co_await SalvageShard(shard, registration, std::move(records[shard])));
    }
    HIVEFS_CO_TRY(co_await successor_.journal->ResetIdentity(successor_.mount.journal));
    for (const auto& [shard, registration] : registrations) {
      if (registration.outcome != RegisterOutcome::kEvicted) continue;
      HIVEFS_CO_TRY(co_await router.Call(shard, ForgetJournalRequest{request_.mount.journal}));
    }
    co_return Status();
  }

 private:
  // An outdated journal adopts a higher mount epoch, which fences the current copy, only if it has
  // records to replay.
  Task<Result<ShardRegistrations>> RegisterOldIdentity(const RecordsByShard& records) {
    while (true) {
      auto registrations = HIVEFS_CO_TRY(co_await RegisterWithShards(successor_.router, request_));
      if (!HasOutcome(registrations, RegisterOutcome::kOutdated)) co_return registrations;
      is_outdated_ = true;
      const auto is_applied = [&](const auto& entry) {
        return entry.second.back().payload.record.sequence <= registrations[entry.first].watermark;
      };
      if (std::ranges::all_of(records, is_applied)) co_return registrations;
      for (const auto& [shard, reply] : registrations) SupersedeRegistration(reply, request_);
    }
  }

  const char* DescribeCause(const ShardRegistrations& registrations) const {
    if (HasOutcome(registrations, RegisterOutcome::kEvicted)) return "evicted";
    return is_outdated_ ? "outdated, and keeps its files until `hivefs host evict`" : "damaged";
  }

  Task<Status> SalvageShard(ShardId shard, RegisterReply registration,
                            std::vector<PendingRecord> records) {
    std::vector<PendingRecord> chain = CopyRecords(records, {});
    HIVEFS_CO_TRY(co_await MarkLostChunks(chain));
    const std::set<InodeId> affected = SkipDamagedRecords(chain, registration, recovery_.damage);
    UnappliedRecords unapplied{CopyRecords(records, registration.watermark), {}, affected};
    if (registration.outcome == RegisterOutcome::kEvicted) {
      unapplied.retained_files = registration.retained_files;
      co_return co_await ExportFiles(session_, output_directory_, std::move(unapplied));
    }

    for (const auto& [inode, path] : co_await FindUncommittedPaths(
             successor_.router, unapplied.records, {affected.begin(), affected.end()})) {
      spdlog::error(
          "journal damage affects {}: its later changes are not applied, and it stays locked until "
          "`hivefs host evict NAME --journal {:016x}`",
          absl::CEscape(path), request_.mount.journal);
    }
    unapplied.selected_inodes = affected;
    HIVEFS_CO_TRY(co_await ExportFiles(session_, output_directory_, std::move(unapplied)));

    const Status status = co_await ReplayChain(shard, registration, std::move(chain), affected);
    if (status.ok() || status.code() == ErrorCode::kFenced) co_return status;
    registration = HIVEFS_CO_TRY(co_await successor_.router.Call(shard, request_));
    co_return co_await ExportFiles(session_, output_directory_ + "-refused",
                                   {CopyRecords(records, registration.watermark), {}, affected});
  }

  // Finds the chunks that neither the journal nor the hive has.
  Task<Status> MarkLostChunks(const std::vector<PendingRecord>& records) {
    PendingChunkList chunks;
    for (const PendingRecord& record : records) {
      std::ranges::copy_if(record.chunks, std::back_inserter(chunks),
                           [](const auto& chunk) { return !chunk->HasLocalBytes(); });
    }
    const auto answers =
        HIVEFS_CO_TRY(co_await successor_.uploader.OfferChunks(ListDescriptors(chunks)));
    for (size_t index = 0; index < chunks.size(); ++index) {
      if (answers[index] == OfferAnswer::kMissing) chunks[index]->state = PendingChunkState::kLost;
    }
    co_return Status();
  }

  Task<Status> ReplayChain(ShardId id, RegisterReply registration, std::vector<PendingRecord> chain,
                           const std::set<InodeId>& affected) {
    PushComponents push(successor_.environment, successor_.router, successor_.journal,
                        request_.mount, kMemoryBytes);
    push.RetainRecord({.position = 0});  // Holds the whole journal.
    ShardPipeline& shard = push.shards.at(id);
    shard.LoadRecoveredRecords(std::move(chain));
    // The current copy of an outdated journal may still exist, and need them.
    if (is_outdated_) registration.has_earlier_prepares = false;
    shard.StartReplay(std::move(registration),
                      [&](InodeId inode) { return is_outdated_ || affected.contains(inode); });
    co_return co_await shard.WaitUntilReplayed();
  }

  // Copies the records after `watermark`, with chunks of their own.
  static std::vector<PendingRecord> CopyRecords(const std::vector<PendingRecord>& records,
                                                Sequence watermark) {
    std::vector<PendingRecord> copies;
    for (const PendingRecord& record : records) {
      if (record.payload.record.sequence <= watermark) continue;
      copies.push_back({.payload = record.payload, .payload_size = record.payload_size});
      for (const auto& chunk : record.chunks) {
        copies.back().chunks.push_back(std::make_shared<PendingChunk>(*chunk));
      }
    }
    return copies;
  }

  const JournalRecovery recovery_;
  RegisterRequest request_;  // For the old id.
  bool is_outdated_ = false;
  PushComponents successor_;  // With the new id.
  ExportSession session_{successor_};
  const std::string output_directory_;
};

}  // namespace

Task<Status> SalvageJournal(Environment& environment, ShardRouter& router,
                            std::shared_ptr<Journal> journal, JournalRecovery recovery,
                            RegisterRequest request) {
  JournalSalvage salvage(environment, router, std::move(journal), std::move(recovery), request);
  co_return (co_await salvage.Run())
      .WithContext(fmt::format("salvage of journal {:016x}", request.mount.journal));
}

}  // namespace hivefs
