#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <random>
#include <vector>

#include "async/event_loop.h"
#include "io/posix_file.h"

namespace hivefs {

class IoRing;

// Receives the events of a descriptor. It must neither run other callbacks nor remove a listener.
class EpollListener {
 public:
  virtual ~EpollListener() = default;
  virtual void HandleEvents(uint32_t events) = 0;
};

// An event loop on epoll.
//
// Waking a thread costs more than a short callback. So with EnableThreadSharing, a thread that has
// posted to a sleeping loop runs that loop itself, if its own work leaves part of the time slice. A
// busy thread instead wakes one thread for all such loops (journal/132-thread-sharing.md). A loop
// still runs on one thread at a time.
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
  // Call before Run. No callback of such a loop may block until another loop has made progress.
  void EnableThreadSharing() { shares_threads_ = true; }
  void RequestExit() { is_exit_requested_ = true; }
  // Discards all callbacks and timers, now and later. The loop must not be running.
  void Stop();

  void Post(Callback callback) override;
  TimePoint GetTime() override;
  TimerId AddTimer(TimePoint deadline, Callback callback) override;
  void CancelTimer(TimerId timer) override;
  uint64_t GenerateRandom() override { return random_(); }

  // Until `deadline` the loop polls instead of sleeping, which saves the latency of a wakeup.
  void PollUntil(TimePoint deadline) { poll_deadline_ = deadline; }

  void AddListener(int descriptor, uint32_t events, EpollListener* listener);
  void RemoveListener(int descriptor);
  // Returns the calling thread's ring, because the kernel completes an operation on the thread that
  // submitted it; or nullptr where the kernel refuses io_uring.
  static IoRing* GetIoRing();

 private:
  struct ListenerEntry {
    EpollListener* listener = nullptr;
    uint32_t serial = 0;  // Tells the events of a reused descriptor apart.
  };

  // Returns false if `end_time` has passed.
  bool RunCallbacks(TimePoint end_time);
  void PushRemoteCallback(Callback callback);
  void TakeRemoteCallbacks();
  void RunExpiredTimers();
  void ArmTimer();
  bool CanSleep();
  void WaitForEvents(std::unique_lock<std::mutex>& run_lock);

  void WakeThread();
  void DeferLoop(LinuxEventLoop* loop);
  void RunDeferredLoop(TimePoint end_time);
  void DelegateDeferredLoops();

  // The loop whose Run executes on the calling thread.
  static inline thread_local LinuxEventLoop* thread_owner_ = nullptr;

  const FileDescriptor epoll_;
  const FileDescriptor wakeup_event_;
  const FileDescriptor timer_;

  bool shares_threads_ = false;
  // The sleeping loops that this loop's thread has posted to. Only that thread accesses it.
  std::vector<LinuxEventLoop*> deferred_loops_;

  std::mutex run_mutex_;  // Held by the thread that runs the loop; guards this block.
  bool is_in_blocking_wait_ = false;
  absl::flat_hash_map<int, ListenerEntry> listeners_;
  uint32_t last_listener_serial_ = 0;
  std::vector<Callback> callbacks_;
  std::vector<Callback> running_callbacks_;
  absl::btree_map<TimerId, Callback> timers_;
  uint64_t last_timer_serial_ = 0;
  TimePoint armed_deadline_ = kNoDeadline;
  TimePoint poll_deadline_;
  bool is_exit_requested_ = false;
  std::mt19937_64 random_;
  std::optional<std::unique_ptr<IoRing>> io_ring_;

  std::mutex remote_mutex_;
  std::vector<Callback> remote_callbacks_;
  std::atomic<bool> has_remote_callbacks_ = false;
  std::atomic<bool> is_sleeping_ = false;  // The thread that clears it makes the loop run.
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace hivefs
