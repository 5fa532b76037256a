#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/inodes/ownership_manager.h"
#include "protocol/host_callbacks.h"

namespace hivefs {

// Answers the requests of protocol/host_callbacks.h.
class HostCallbackService {
 public:
  HostCallbackService(HostContext& host, RequestExecutor& executor, OwnershipManager& ownership);

 private:
  // One recall, which outlasts the requests that ask about it.
  struct Recall {
    std::optional<Result<RecallOutcome>> outcome;
    Notifier finished;
    Notifier reported;
  };

  template <typename Request>
  void Serve();
  Task<Result<RecallReply>> Handle(RecallRequest request);
  Task<Result<EmptyReply>> Handle(InvalidateRequest request);
  static Task<Result<EmptyReply>> Handle(PingHostRequest request);
  Task<Result<QueryOpenInodesReply>> Handle(QueryOpenInodesRequest request);
  Task<> RunRecall(RecallRequest request, std::shared_ptr<Recall> recall);
  Task<Result<RecallOutcome>> DrainOrRelease(RecallRequest request);
  Task<Result<RecallOutcome>> ReleaseUnknownOwnership(HostInodePointer inode, uint64_t generation);

  HostContext& host_;
  RequestExecutor& executor_;
  OwnershipManager& ownership_;
  std::map<uint64_t, std::shared_ptr<Recall>> recalls_;
  TaskScope scope_;
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
};

}  // namespace hivefs
