#include "metadata/leader/sealed_run.h"

#include <spdlog/spdlog.h>

namespace hivefs::metadata {

Status CheckSealedEpoch(Tables& tables, uint64_t epoch) {
  const uint64_t sealed_epoch = tables.statistics().sealed_epoch;
  if (epoch == sealed_epoch) return {};
  return MakeError(ErrorCode::kFailedPrecondition, "the sealed epoch is {}, not {}", sealed_epoch,
                   epoch);
}

Task<Result<PullDeltasReply>> SealedRun::Handle(PullDeltasRequest request) {
  if (!CheckSealedEpoch(context_.tables, request.epoch).ok()) {
    HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  }
  while (true) {
    HIVEFS_CO_TRY(CheckSealedEpoch(context_.tables, request.epoch));
    DiscardOutdatedRun();
    if (sorter_) co_return co_await ReadPageOrDiscard(sorter_, request);
    if (const std::shared_ptr<DeltaScanner> scanner = scanner_)
      co_return co_await scanner->ReadPage(request);
    const Future<> build_ended = build_ended_.Wait();
    if (build_.size() == 0) {
      build_.Spawn([this]() -> Task<> {
        build_status_ = co_await BuildRun();
        build_ended_.NotifyAll();
      });
    }
    co_await build_ended;
    HIVEFS_CO_TRY(Status(build_status_));
  }
}

void SealedRun::DiscardRun() {
  build_.CancelAll();
  sorter_.reset();
  scanner_.reset();
  build_status_ = {};
  build_ended_.NotifyAll();
}

void SealedRun::DiscardOutdatedRun() {
  const uint64_t epoch = context_.tables.statistics().sealed_epoch;
  if (std::exchange(built_epoch_, epoch) != epoch) DiscardRun();
}

std::unique_ptr<KeyValueIterator> SealedRun::OpenSealedRows() const {
  const OutboxBounds bounds = context_.tables.outbox();
  return context_.tables.OpenOutbox(bounds.sealed_begin, bounds.unsealed_begin);
}

Task<Status> SealedRun::BuildRun() {
  const Status status = co_await SortOutbox();
  if (!IsDiskFull(status)) co_return status;
  spdlog::warn("shard {} reads GC epoch {} by repeated scans, which is slower: {}",
               context_.replica.GetShardId(), built_epoch_, status.message());
  scanner_ = std::make_shared<DeltaScanner>(
      [this, epoch = built_epoch_]() -> Result<std::unique_ptr<KeyValueIterator>> {
        HIVEFS_TRY(CheckSealedEpoch(context_.tables, epoch));
        return OpenSealedRows();
      });
  co_return Status();
}

Task<Status> SealedRun::SortOutbox() {
  const std::unique_ptr<KeyValueIterator> outbox = OpenSealedRows();
  const auto sorter = std::make_shared<DeltaSorter>(context_.environment, context_.spill_directory,
                                                    context_.temporary_space);
  for (; outbox->IsValid(); outbox->Next()) {
    HIVEFS_CO_TRY(
        co_await sorter->AddDeltas(*Decode<std::vector<ReferenceDelta>>(outbox->value())));
  }
  HIVEFS_CO_TRY(co_await sorter->FinishSorting());
  sorter_ = sorter;
  co_return Status();
}

}  // namespace hivefs::metadata
