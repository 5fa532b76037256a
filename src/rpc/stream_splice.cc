#include "rpc/stream_splice.h"

#include "async/task_scope.h"

namespace hivefs {
namespace {

Task<Status> CopyStream(Stream& source, Stream& destination) {
  const MutableBuffer buffer(32 * kKiB);
  while (true) {
    const size_t size = HIVEFS_CO_TRY(co_await source.Read(buffer.data(), buffer.size()));
    HIVEFS_CO_TRY(co_await destination.Write({Buffer::CopyFrom({buffer.data(), size})}));
  }
}

}  // namespace

Task<Status> SpliceStreams(Stream& left, Stream& right) {
  const Promise<Status> error;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> { error.SetValue(co_await CopyStream(left, right)); });
  scope.Spawn([&]() -> Task<> { error.SetValue(co_await CopyStream(right, left)); });
  co_return co_await error.GetFuture();
}

}  // namespace hivefs
