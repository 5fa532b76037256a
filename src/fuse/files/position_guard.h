#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "async/semaphore.h"
#include "client/inodes/filesystem_types.h"
#include "client/kernel/kernel_pages.h"
#include "fuse/caller/caller_inspector.h"

namespace hivefs {

// When the kernel advances the position of a direct handle after a call of io_uring.
enum class PositionAdvance : uint8_t {
  kNever,
  kWithoutDirectFlag,  // Unless the descriptor has O_DIRECT.
  kIfSynchronous,      // Always, if the mount omits FUSE_ASYNC_DIO.
};

// The kernel may not advance the position of a direct handle after a call of io_uring. This
// refuses each later call that takes its offset from such a position.
class PositionGuard {
 public:
  explicit PositionGuard(CallerInspector& inspector) : inspector_(inspector) {}

  // Applies if a probe has shown that the kernel loses only the positions of calls with O_DIRECT.
  void ExemptCallsWithoutDirectFlag() { guards_only_direct_flag_ = true; }
  // Requests of one handle pass in order. Returns true if this one
  // leaves the position outdated, in which case RevertRequest follows its failure.
  Task<Result<bool>> AdmitRequest(FileHandleId handle, DirectCall call);
  void RevertRequest(FileHandleId handle, uint64_t offset);
  void RemoveHandle(FileHandleId handle) { handles_.erase(handle); }

 private:
  struct HandleState {
    Semaphore mutex{1};
    // A request does not name its descriptor, so several positions may be the handle's.
    std::set<uint64_t> outdated_positions;
    std::optional<uint64_t> next_offset;  // Of a further request of the last call at one of them.
    // The kernel sends the further requests of a refused call too. By the calling thread.
    std::map<pid_t, FileRange> refused_ranges;
  };

  CallerInspector& inspector_;
  bool guards_only_direct_flag_ = false;
  std::map<FileHandleId, std::shared_ptr<HandleState>> handles_;
};

}  // namespace hivefs
