#include "fuse/transport/reply_relay.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "async/wait.h"
#include "fuse/transport/processor_probe.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kMinRunLength = 8;
// Each wait of the main loop is shorter than the wakeup that it may save.
constexpr Duration kHandoverTimeout = 8us;
constexpr Duration kDeliveryCheckInterval = 2ms;
constexpr Duration kSpinTimeout = 1ms;
constexpr time_t kIdleTimeoutSeconds = 1;

enum class State : uint8_t { kSleeping, kSpinning, kOffered, kWriting, kEnded };

int64_t GetPreemptionCount() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

}  // namespace

// The relay thread's loop takes no lock and allocates no memory, since it may be starved.
struct ReplyRelay::Channel {
  explicit Channel(int descriptor) : device(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)) {
    sem_init(&wakeup, 0, 0);
    sched_getaffinity(0, sizeof(allowed_processors), &allowed_processors);
  }

  bool ChangeState(State expected, State next) {
    return state.compare_exchange_strong(expected, next);
  }

  void SpinWhile(State current) const {
    const auto deadline = Clock::now() + kHandoverTimeout;
    while (state == current && Clock::now() < deadline) {
    }
  }

  // An error means that the request is answered, or that the connection has ended.
  void WriteReply() const { std::ignore = write(device.get(), reply.data(), reply_size); }

  void FollowCaller() {
    const int processor = probe.GetProcessor(caller);
    if (processor < 0 || processor == sched_getcpu() || !CPU_ISSET(processor, &allowed_processors))
      return;
    cpu_set_t processors{};
    CPU_SET(processor, &processors);
    sched_setaffinity(0, sizeof(processors), &processors);
  }

  void RelayUntilIdle() {
    FollowCaller();
    for (auto deadline = Clock::now() + kSpinTimeout; state != State::kEnded;) {
      if (state == State::kOffered && ChangeState(State::kOffered, State::kWriting)) {
        const int64_t preemption_count = GetPreemptionCount();
        WriteReply();
        ChangeState(State::kWriting, State::kSpinning);
        // A caller in another scheduling group does not preempt this thread by itself.
        if (GetPreemptionCount() == preemption_count) sched_yield();
        if (GetPreemptionCount() == preemption_count) FollowCaller();
        deadline = Clock::now() + kSpinTimeout;
      } else if (Clock::now() > deadline && ChangeState(State::kSpinning, State::kSleeping)) {
        return;
      } else {
        sched_yield();
      }
    }
  }

  void RunThread() {
    pthread_setname_np(pthread_self(), "fuse-relay");
    const sched_param parameters{};
    if (sched_setscheduler(0, SCHED_IDLE, &parameters) != 0) return;
    while (state != State::kEnded) {
      timespec deadline{};
      clock_gettime(CLOCK_MONOTONIC, &deadline);
      deadline.tv_sec += kIdleTimeoutSeconds;
      const bool is_woken = sem_clockwait(&wakeup, CLOCK_MONOTONIC, &deadline) == 0;
      is_wakeup_pending = false;
      if (ChangeState(State::kSleeping, is_woken ? State::kSpinning : State::kEnded) && is_woken) {
        RelayUntilIdle();
        sched_setaffinity(0, sizeof(allowed_processors), &allowed_processors);
      }
    }
  }

  const FileDescriptor device;
  cpu_set_t allowed_processors{};
  ProcessorProbe probe;
  sem_t wakeup{};
  std::atomic<bool> is_wakeup_pending = false;
  std::atomic<State> state = State::kSleeping;
  std::atomic<pid_t> caller = 0;
  // The main loop changes these only before an offer.
  size_t reply_size = 0;
  std::array<char, kMaxMessageBytes> reply;
};

void ReplyRelay::RecordRequest(uint64_t request_id, pid_t thread_id, bool may_relay) {
  request_id_ = request_id;
  const bool is_same_thread = std::exchange(thread_id_, thread_id) == thread_id;
  run_length_ = may_relay && is_same_thread ? run_length_ + 1 : 0;
}

bool ReplyRelay::RelayReply(int descriptor, uint64_t request_id, std::span<const iovec> segments) {
  size_t size = 0;
  for (const iovec& segment : segments) size += segment.iov_len;
  if (request_id != request_id_ || run_length_ < kMinRunLength || size > kMaxMessageBytes)
    return false;
  WakeThread(descriptor);
  Channel& channel = *channel_;
  // The caller has preempted the previous write, which returns once the caller waits again.
  channel.SpinWhile(State::kWriting);
  if (channel.state != State::kSpinning) return false;
  channel.caller = thread_id_;
  channel.reply_size = size;
  char* end = channel.reply.data();
  for (const iovec& segment : segments) {
    end = std::copy_n(static_cast<const char*>(segment.iov_base), segment.iov_len, end);
  }
  if (!channel.ChangeState(State::kSpinning, State::kOffered)) return false;
  channel.SpinWhile(State::kOffered);
  if (channel.ChangeState(State::kOffered, State::kSpinning)) return false;
  is_repeatable_ = true;
  if (monitor_.size() == 0) monitor_.Spawn(MonitorDeliveries());
  return true;
}

void ReplyRelay::Stop() {
  if (!channel_) return;
  RepeatDelayedReply();
  channel_->state = State::kEnded;
  sem_post(&channel_->wakeup);
  channel_ = nullptr;
}

// If the thread cannot get idle priority, its channel stays asleep.
void ReplyRelay::WakeThread(int descriptor) {
  if (!channel_ || channel_->state == State::kEnded) {
    channel_ = std::make_shared<Channel>(descriptor);
    std::thread([channel = channel_] { channel->RunThread(); }).detach();
  }
  if (channel_->state == State::kSleeping && !channel_->is_wakeup_pending.exchange(true)) {
    channel_->caller = thread_id_;
    sem_post(&channel_->wakeup);
  }
}

void ReplyRelay::RepeatDelayedReply() {
  if (std::exchange(is_repeatable_, false) && channel_->state == State::kWriting)
    channel_->WriteReply();
}

Task<> ReplyRelay::MonitorDeliveries() {
  co_await SleepFor(kDeliveryCheckInterval);
  RepeatDelayedReply();
}

}  // namespace hivefs
