#pragma once

#include <memory>

#include "async/future.h"

namespace hivefs {

// Reports the readiness of a file descriptor on the current loop, which belongs to a
// LinuxEnvironment. Readiness is edge-triggered and may be spurious: use a non-blocking descriptor,
// and wait only after EAGAIN. An error or a hang-up counts as readiness.
class DescriptorWatcher {
 public:
  // `descriptor` stays open until the watcher is destroyed.
  explicit DescriptorWatcher(int descriptor);
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  ~DescriptorWatcher();

  // At most one wait of each kind is pending at a time.
  Future<> WaitUntilReadable();
  Future<> WaitUntilWritable();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace hivefs
