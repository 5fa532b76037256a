#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "fuse/fuse_request.h"

namespace hivefs {

// Runs the handler of each request as a task of the main loop, and handles interrupts.
//
// The kernel makes even a killed process wait for its reply. So a request whose process is dying is
// answered at once, while its handler runs on. Until that ends, later requests on the inodes that
// it changes wait here, as they would have waited for the kernel's inode lock.
class FuseDispatcher {
 public:
  FuseDispatcher(FuseContext context, Callback on_reply)
      : context_(context), on_reply_(std::move(on_reply)) {}

  FuseContext& context() { return context_; }
  // Applies to the next CreateRequest.
  void SetExtras(FuseRequestExtras extras) { extras_ = std::move(extras); }
  std::unique_ptr<FuseRequest> CreateRequest(fuse_req_t request, InodeId inode);
  // Replies with the errno of `handler`, 0 included, unless that has replied.
  void StartHandler(std::unique_ptr<FuseRequest> request, Task<Status> handler);

  std::vector<pid_t> ListDelayedCallers() const;
  // Answers all running and later requests with ENOTCONN. Running handlers continue.
  void RefuseRequests();

 private:
  Task<> RunHandler(std::unique_ptr<FuseRequest> request, Task<Status> handler);
  bool IsBlocked(FuseRequest& request) const;
  void WatchCaller(FuseRequest& request);
  Task<> AnswerKilledCallers();
  Task<> InvalidateChanges(const FuseRequest& request);

  FuseContext context_;
  Callback on_reply_;
  FuseRequestExtras extras_;
  bool is_refusing_ = false;
  bool is_watching_callers_ = false;
  absl::flat_hash_map<FuseRequest*, bool> running_;       // True once the handler has started.
  absl::flat_hash_map<FuseRequest*, TimePoint> watched_;  // The time of the first check.
  absl::flat_hash_set<FuseRequest*> abandoned_;           // Answered, with a running handler.
  Notifier unblocked_;
  TaskScope tasks_;
};

}  // namespace hivefs
