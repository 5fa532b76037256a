#pragma once

#include <absl/cleanup/cleanup.h>

#include "fuse/files/file_updater.h"

namespace hivefs {

// Before Linux 6.16, munmap(2) returns once the writebacks of its stores are queued. This class
// waits for those before a change that publishes the stores, such as an unlock or a rename. It
// never waits for later writebacks, takes no kernel lock, and ignores files that have had none.
class WritebackBarrier {
 public:
  WritebackBarrier(FuseDevice& device, KernelFileInodeTable& inodes, FileUpdater& updater,
                   const DirectIoMode& mode)
      : device_(device), inodes_(inodes), updater_(updater), mode_(mode) {}

  // Counts a WRITE request as unanswered until the result is destroyed, if it `is_writeback`.
  [[nodiscard]] auto TrackRequest(KernelNodeId node, bool is_writeback) {
    const uint64_t number = is_writeback && mode_.CopiesWritebacks() ? BeginWriteback(node) : 0;
    return absl::Cleanup([this, number] {
      if (number != 0 && unanswered_.erase(number) > 0) answered_.NotifyAll();
    });
  }
  void RemoveNode(KernelNodeId node) { last_numbers_.erase(node); }
  void Stop() { is_stopped_ = true; }

  // Follows the arrival of a request. Waits for the writebacks that precede it, of `node` or else
  // of all files.
  Task<> WaitForEarlierWritebacks(std::optional<KernelNodeId> node);
  // Waits for the writebacks of `node` that the kernel has queued by now. With
  // `includes_dirty_pages`, it first makes the kernel queue those of all dirty pages.
  Task<> WaitForQueuedWritebacks(KernelNodeId node, bool includes_dirty_pages);

  // Follows the end of the connection. Fails if that may have discarded writebacks.
  Status CheckNoneDiscarded() const;

 private:
  uint64_t BeginWriteback(KernelNodeId node);
  bool HasRecentWriteback(std::optional<KernelNodeId> node) const;
  Task<> WaitForBothCopies(std::optional<KernelNodeId> node);
  Task<> WaitForReplies(std::optional<KernelNodeId> node);
  Task<> ReceiveQueuedRequests();

  FuseDevice& device_;
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
  const DirectIoMode& mode_;
  bool is_stopped_ = false;
  uint64_t last_number_ = 0;  // Writebacks are numbered in their order of arrival.
  std::map<uint64_t, KernelNodeId> unanswered_;
  // The last writeback of each node, until a wait has shown that no second copy follows it.
  std::map<KernelNodeId, uint64_t> last_numbers_;
  Notifier answered_;
  TaskScope tasks_;  // The callers are tasks of the Filesystem, which outlives this object.
};

}  // namespace hivefs
