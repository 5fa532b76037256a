#include "metadata/sealed_run.h"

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
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  HIVEFS_CO_TRY(CheckSealedEpoch(context_.tables, request.epoch));
  if (built_epoch_ != request.epoch) co_await BuildRun(request.epoch);
  co_return co_await sorter_.Read(request);
}

Task<> SealedRun::BuildRun(uint64_t epoch) {
  const auto outbox = context_.tables.OpenIterator(MakeKey(kDeltaTag, epoch));
  built_epoch_ = 0;
  co_await sorter_.Clear();
  for (; outbox->IsValid(); outbox->Next()) {
    co_await sorter_.Add(*Decode<std::vector<ReferenceDelta>>(outbox->value()));
  }
  co_await sorter_.Finish();
  built_epoch_ = epoch;
}

}  // namespace hivefs::metadata
