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
  {
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    HIVEFS_CO_TRY(CheckSealedEpoch(context_.tables, request.epoch));
    if (!sorter_ || built_epoch_ != request.epoch) HIVEFS_CO_TRY(co_await BuildRun(request.epoch));
  }
  co_return co_await ReadPageOrDiscard(sorter_, request);
}

Task<Status> SealedRun::BuildRun(uint64_t epoch) {
  const OutboxBounds bounds = context_.tables.outbox();
  const auto outbox = context_.tables.OpenOutbox(bounds.sealed_begin, bounds.unsealed_begin);
  sorter_.reset();
  const auto sorter = std::make_shared<DeltaSorter>(context_.environment, context_.spill_directory);
  for (; outbox->IsValid(); outbox->Next()) {
    HIVEFS_CO_TRY(
        co_await sorter->AddDeltas(*Decode<std::vector<ReferenceDelta>>(outbox->value())));
  }
  HIVEFS_CO_TRY(co_await sorter->FinishSorting());
  sorter_ = sorter;
  built_epoch_ = epoch;
  co_return Status();
}

}  // namespace hivefs::metadata
