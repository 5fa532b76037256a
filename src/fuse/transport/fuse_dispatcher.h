#pragma once

#include <map>
#include <memory>
#include <set>

#include "async/task_scope.h"
#include "fuse/caller/caller_state.h"
#include "fuse/transport/kernel_request.h"

namespace hivefs {

// Runs the handler of each request as a task of the main loop, and handles interrupts.
//
// The kernel makes even a killed process wait for its reply. So the request of a dying caller is
// cancelled and answered with EINTR, unless it has begun to commit (async/interrupt.h). From then
// on the reply waits for the outcome: no change follows the end of its process, and the kernel
// holds its locks during every change.
//
// A close, a sync and an unlock have no commit point. They finish although they are cancelled.
class FuseDispatcher {
 public:
  explicit FuseDispatcher(SessionContext& context) : context_(context) {}

  // The dispatcher is the user data of its libfuse session.
  static FuseDispatcher& FromRequest(fuse_req_t request) {
    return *static_cast<FuseDispatcher*>(fuse_req_userdata(request));
  }
  SessionContext& context() { return context_; }
  // Applies to the next CreateRequest.
  void SetExtras(FuseRequestExtras extras) { extras_ = std::move(extras); }
  template <typename Request, typename Context>
  std::unique_ptr<Request> CreateRequest(Context& context, fuse_req_t request, KernelNodeId node) {
    auto created = std::make_unique<Request>(context, request, node, std::exchange(extras_, {}));
    WatchInterrupts(request, created.get());
    return created;
  }
  // Replies with the errno of `handler`, 0 included, unless that has replied.
  void StartHandler(std::unique_ptr<KernelRequest> request, Task<Status> handler);

  size_t CountRunningRequests(KernelNodeId node) const;
  // Answers all running and later requests with ENOTCONN, and cancels those that it can.
  void RefuseRequests();

 private:
  struct RunningRequest {
    KernelRequest* request = nullptr;
    bool is_watched = false;
    bool has_timeout = false;
  };

  static void WatchInterrupts(fuse_req_t raw_request, KernelRequest* request);
  Task<> RunHandler(std::unique_ptr<KernelRequest> request, Task<Status> handler);
  // The reply to a FLUSH waits until this is empty. It is empty for any other request.
  std::vector<KernelRequest*> ListWritesBeforeFlush(uint64_t flush_number) const;
  void StartReadaheadTimeouts(const KernelRequest& flush);
  Task<> ExpireReadahead(uint64_t request_number);
  // Returns nullptr if the request has been answered.
  KernelRequest* FindUnansweredRequest(uint64_t request_number) const;
  void StartRequestScan();
  Task<> ScanRequests();
  Task<CallerState> ProbeCaller(pid_t thread_id);
  Task<> CancelWritesOfThread(pid_t thread_id);
  Task<> WatchCaller(uint64_t request_number);

  SessionContext& context_;
  FuseRequestExtras extras_;
  bool is_refusing_ = false;
  bool is_scan_pending_ = false;
  uint64_t last_request_number_ = 0;
  std::map<uint64_t, RunningRequest> running_;
  std::map<uint64_t, RunningRequest*> transfers_;  // The reads and direct writes of `running_`.
  std::set<pid_t> dying_writers_;                  // Their further direct writes are refused.
  TaskScope tasks_;
};

}  // namespace hivefs
