#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <random>
#include <vector>

#include "async/event_loop.h"
#include "base/mutex.h"
#include "io/epoll.h"

namespace hivefs {

class IoRing;

// Receives the events of a descriptor. It must neither run other callbacks nor remove a listener.
class EpollListener {
 public:
  virtual ~EpollListener() = default;
  virtual void HandleEvents(uint32_t events) = 0;
};

enum class SliceOutcome : uint8_t { kIdle, kBusy, kExited };

// An event loop on epoll. Either it has a thread of its own, or a LoopScheduler runs it.
class LinuxEventLoop final : public EventLoop {
 public:
  LinuxEventLoop();
  ~LinuxEventLoop() override;

  static LinuxEventLoop& GetCurrent() {
    return dynamic_cast<LinuxEventLoop&>(EventLoop::GetCurrent());
  }
  using EventLoop::SetCurrent;

  // Runs on the calling thread, whose current loop this is, until a callback calls RequestExit.
  void Run();
  void RequestExit() { is_exit_requested_ = true; }
  // Discards all callbacks and timers, now and later. The loop must not be running.
  void Stop();

  // For a scheduler, in place of Run. After kIdle, the loop needs no slice until it calls
  // `handler`, on any thread, or its descriptor has an edge, which the next slice is told with
  // `has_events`. `handler` uses no descriptor but `wakeup_descriptor`.
  void SetWakeupHandler(Callback handler, int wakeup_descriptor) {
    wakeup_handler_ = std::move(handler);
    wakeup_descriptor_ = wakeup_descriptor;
  }
  int GetDescriptor() const { return epoll_.descriptor(); }
  SliceOutcome RunSlice(bool has_events);

  void Post(Callback callback) override;
  TimePoint GetTime() override;
  TimerId AddTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override;
  uint64_t GenerateRandom() override { return random_(); }

  // Like Post, for another thread that sleeps next. If a thread wakes another of its scheduling
  // group on a busy processor, both often wait for the next tick. So after such a wait, a timer
  // wakes the loop instead (journal/decisions/1962-fsync-on-busy-cores.md).
  void PostBeforeSleep(Callback callback);
  // The only descriptor that another thread needs for Post.
  int GetWakeupDescriptor() const { return wakeup_descriptor_; }
  // Until `deadline` the loop polls instead of sleeping, which saves the latency of a wakeup.
  void PollUntil(TimePoint deadline) { poll_deadline_ = deadline; }

  void AddListener(int descriptor, uint32_t events, EpollListener* listener);
  void RemoveListener(int descriptor);
  // Returns nullptr where the kernel refuses io_uring.
  IoRing* GetIoRing();

 private:
  void RunCallbacks();
  void AddRemoteCallback(Callback callback);
  void TakeRemoteCallbacks();
  void RecordWakeupLatency(Duration latency);
  void RunExpiredTimers();
  void ArmTimer();
  // Returns false if the loop has work or is polling. Otherwise the next Post wakes it.
  bool PrepareToSleep();
  // Returns the number of events.
  size_t HandleEvents(int timeout_ms);

  Epoll epoll_;
  TimerDescriptor timer_;
  Callback wakeup_handler_ = [this] { epoll_.InterruptWait(); };
  int wakeup_descriptor_ = epoll_.interrupt_descriptor();

  std::vector<Callback> callbacks_;
  std::vector<Callback> running_callbacks_;
  absl::btree_map<TimerId, Callback> timers_;
  uint64_t last_timer_serial_ = 0;
  TimePoint armed_deadline_ = kNoDeadline;
  TimePoint poll_deadline_;
  bool is_exit_requested_ = false;
  std::mt19937_64 random_;
  std::optional<std::unique_ptr<IoRing>> io_ring_;

  Mutex remote_mutex_;
  std::vector<Callback> remote_callbacks_ ABSL_GUARDED_BY(remote_mutex_);
  std::atomic<bool> has_remote_callbacks_ = false;
  std::atomic<bool> is_sleeping_ = false;  // Another thread that clears it wakes the loop.
  std::atomic<bool> is_stopped_ = false;
  std::optional<TimerDescriptor> wakeup_timer_;  // Set before `contention_end_` is.
  std::atomic<TimePoint> contention_end_;
};

}  // namespace hivefs
