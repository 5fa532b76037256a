#pragma once

#include <absl/cleanup/cleanup.h>

#include <functional>

#include "client/inodes/filesystem_types.h"
#include "client/kernel/kernel_inode_table.h"

namespace hivefs {

// The node of a request, and the handle and the thread that it names, if any.
struct FileCall {
  KernelNodeId node;
  FileHandleId handle;
  pid_t thread_id = 0;
  // Is called before an error reply. A cancelled request is answered while its handler continues,
  // and its caller then releases its locks.
  std::function<void()>* on_error_reply = nullptr;

  // Sets `on_error_reply` to `callback` until the result is destroyed.
  [[nodiscard]] auto WatchCancellation(std::function<void()> callback) const {
    *on_error_reply = std::move(callback);
    return absl::Cleanup([slot = on_error_reply] { *slot = nullptr; });
  }
};

}  // namespace hivefs
