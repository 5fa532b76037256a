#include "metadata/leader/sealed_run.h"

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
  build_status_ = {};
  build_ended_.NotifyAll();
}

void SealedRun::DiscardOutdatedRun() {
  const uint64_t epoch = context_.tables.statistics().sealed_epoch;
  if (std::exchange(built_epoch_, epoch) != epoch) DiscardRun();
}

Task<Status> SealedRun::BuildRun() {
  const OutboxBounds bounds = context_.tables.outbox();
  const auto outbox = context_.tables.OpenOutbox(bounds.sealed_begin, bounds.unsealed_begin);
  const auto sorter = std::make_shared<DeltaSorter>(context_.environment, context_.spill_directory);
  for (; outbox->IsValid(); outbox->Next()) {
    HIVEFS_CO_TRY(
        co_await sorter->AddDeltas(*Decode<std::vector<ReferenceDelta>>(outbox->value())));
  }
  HIVEFS_CO_TRY(co_await sorter->FinishSorting());
  sorter_ = sorter;
  co_return Status();
}

}  // namespace hivefs::metadata
