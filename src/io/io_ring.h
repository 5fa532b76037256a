#pragma once

#include <liburing.h>

#include <memory>
#include <span>

#include "io/linux_event_loop.h"

namespace hivefs {

// One loop's io_uring. Operations that start together share one system call.
class IoRing final : public EpollListener {
 public:
  // Receives the byte count or the negated errno, and owns the memory of the operation.
  using Completion = absl::AnyInvocable<void(int result)>;

  // Returns nullptr if the kernel refuses.
  static std::unique_ptr<IoRing> Create(LinuxEventLoop& loop);
  IoRing(LinuxEventLoop& loop, std::unique_ptr<io_uring> ring);
  // Waits for the running operations, and discards their results.
  ~IoRing() override;

  // Each Start method requires this.
  bool HasCapacity() const;
  void StartRead(int descriptor, uint64_t offset, std::span<char> destination,
                 Completion completion);
  void StartWrite(int descriptor, uint64_t offset, std::span<const iovec> segments, bool sync,
                  Completion completion);
  void StartDataSync(int descriptor, Completion completion);

  void HandleEvents(uint32_t events) override;

 private:
  void EnqueueEntry(io_uring_sqe* entry, Completion completion);
  void SubmitEntries();

  LinuxEventLoop& loop_;
  const std::unique_ptr<io_uring> ring_;
  unsigned operation_count_ = 0;
};

}  // namespace hivefs
