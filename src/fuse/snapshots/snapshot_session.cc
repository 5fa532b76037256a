#include "fuse/snapshots/snapshot_session.h"

#include <linux/fuse.h>

#include "client/snapshots/snapshot_host.h"
#include "fuse/fuse_capabilities.h"
#include "fuse/mount/mount_control.h"
#include "fuse/snapshots/snapshot_operations.h"

namespace hivefs {
namespace {

SnapshotHost& GetSnapshotHost(KernelRequest& request) {
  return static_cast<SnapshotSession::Context&>(request.session()).host;
}

// The kernel then never sends this request again, nor the RELEASE of an OPEN.
Task<Status> DisableRequest(KernelRequest& /*request*/) { co_return Status::FromErrno(ENOSYS); }

void DispatchDisabledRequest(fuse_req_t request, fuse_ino_t node, fuse_file_info* /*file*/) {
  DispatchSnapshotRequest<DisableRequest>(request, node);
}

Task<Status> HandleSnapshotMountSpace(KernelRequest& request) {
  ReplySpace(request, HIVEFS_CO_TRY(co_await GetSnapshotHost(request).GetSpace()));
  co_return Status();
}

Task<Status> HandleSnapshotMountXattr(KernelRequest& request, std::string name, size_t capacity) {
  if (!IsMountControlName(name)) co_return co_await HandleSnapshotXattr(request, name, capacity);
  co_return HandleReadOnlyControl(request, GetSnapshotHost(request).GetHostStatus(), name,
                                  capacity);
}

}  // namespace

SnapshotSession::SnapshotSession(Environment& environment, SnapshotHost& host, FuseDevice& device)
    : context_{{environment, device, write_intake_, host.reader()}, host} {
  context_.snapshot_nodes.SetRoot({.snapshot = host.snapshot(), .inode = host.root()});
}

Task<Status> SnapshotSession::Start() {
  fuse_lowlevel_ops operations{.init = NegotiateSnapshotCapabilities};
  AddSnapshotNameOperations(operations);
  AddSnapshotFileOperations(operations);
  operations.open = operations.opendir = operations.flush = DispatchDisabledRequest;
  operations.statfs = DispatchSnapshotRequest<HandleSnapshotMountSpace>;
  operations.getxattr = DispatchSnapshotRequest<HandleSnapshotMountXattr>;
  HIVEFS_CO_TRY(CreateLibfuseSession(operations, dispatcher_));
  tasks_.Spawn(ReceiveRequests());
  co_return co_await WaitForInit();
}

Task<> SnapshotSession::ReceiveRequests() {
  FuseDevice& device = context_.device;
  while (true) {
    std::optional<FuseMessageReader::Message> message = reader_.ReadMessage(device);
    if (!message && errno == EAGAIN) {
      co_await device.WaitUntilReadable();
      continue;
    }
    if (!message) {
      if (!HandleReadError(errno)) co_return;
    } else if (message->opcode == FUSE_INIT) {
      ProcessInit(message->bytes);
    } else {
      if (HasWaitingCaller(message->opcode)) {
        ++context_.host.operation_count;
        device.RecordRequest(message->request_id, message->thread_id, message->bytes.size());
      }
      ProcessWithLibfuse(*std::move(message));
    }
    co_await YieldToLoop();
  }
}

}  // namespace hivefs
