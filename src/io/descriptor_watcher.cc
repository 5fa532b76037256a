#include "io/descriptor_watcher.h"

#include <sys/epoll.h>

#include "io/linux_event_loop.h"

namespace hivefs {
namespace {

// One direction of a descriptor.
class Readiness {
 public:
  Future<> Wait() {
    if (std::exchange(is_ready_, false) || is_permanent_) {
      // Not a ready Future, so that a caller's retry loop lets other callbacks run.
      const Promise<> promise;
      promise.SetValue();
      return promise.GetFuture();
    }
    return waiter_.emplace().GetFuture();
  }

  void Signal(bool is_permanent) {
    is_permanent_ |= is_permanent;
    is_ready_ = !waiter_ || waiter_->IsAbandoned();
    if (const auto waiter = std::exchange(waiter_, std::nullopt)) waiter->SetValue();
  }

 private:
  bool is_ready_ = false;
  bool is_permanent_ = false;
  std::optional<Promise<>> waiter_;
};

}  // namespace

struct DescriptorWatcher::State final : EpollListener {
  void HandleEvents(uint32_t events) override {
    const bool has_failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
    const bool has_input_ended = has_failed || (events & EPOLLRDHUP) != 0;
    if (has_input_ended || (events & EPOLLIN) != 0) input.Signal(has_input_ended);
    if (has_failed || (events & EPOLLOUT) != 0) output.Signal(has_failed);
  }

  LinuxEventLoop& loop = LinuxEventLoop::GetCurrent();
  int descriptor = -1;
  Readiness input;
  Readiness output;
};

DescriptorWatcher::DescriptorWatcher(int descriptor) : state_(std::make_unique<State>()) {
  state_->descriptor = descriptor;
  state_->loop.AddListener(descriptor, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, state_.get());
}

DescriptorWatcher::~DescriptorWatcher() { state_->loop.RemoveListener(state_->descriptor); }

Future<> DescriptorWatcher::WaitUntilReadable() { return state_->input.Wait(); }

Future<> DescriptorWatcher::WaitUntilWritable() { return state_->output.Wait(); }

}  // namespace hivefs
