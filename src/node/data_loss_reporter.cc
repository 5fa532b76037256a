#include "node/data_loss_reporter.h"

#include "async/wait.h"
#include "protocol/control.h"

namespace hivefs {
namespace {

constexpr const char* kAcceptedLossKey = "L";
constexpr Duration kRetryInterval = 1s;

}  // namespace

DataLossReporter::DataLossReporter(KeyValueStore& store, ShardRouter& router)
    : store_(store), router_(router) {
  tasks_.Spawn(RequestRecounts());
}

Task<Status> DataLossReporter::RecordAcceptedLoss() {
  ++accepted_loss_count_;
  store_.Write({.values = {{kAcceptedLossKey, ""}}});
  loss_accepted_.NotifyAll();
  co_return co_await store_.Flush();
}

Task<> DataLossReporter::RequestRecounts() {
  while (true) {
    if (!store_.Get(kAcceptedLossKey)) co_await loss_accepted_.Wait();
    const uint64_t loss_count = accepted_loss_count_;
    const auto reply = co_await router_.Call(kControlShard, RecountReferencesRequest{});
    if (!reply.ok()) {
      co_await SleepFor(kRetryInterval);
    } else if (loss_count == accepted_loss_count_) {
      store_.Write({.values = {{kAcceptedLossKey, std::nullopt}}});
      std::ignore = co_await store_.Flush();
    }
  }
}

}  // namespace hivefs
