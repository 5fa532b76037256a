#include "fuse/fuse_session.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "async/wait.h"
#include "fuse/fuse_capabilities.h"
#include "fuse/mount/mount_control.h"
#include "fuse/snapshots/snapshot_routing.h"
#include "fuse/transport/fuse_metrics.h"

namespace hivefs {
namespace {

// Returns the name that follows the header and `argument_size` bytes of `message`.
std::string GetName(const FuseMessageReader::Message& message, size_t argument_size) {
  return &message.bytes[sizeof(fuse_in_header) + argument_size];
}

// A caller outside the mount's PID namespace has the thread id 0, so the mount can neither inspect
// it nor tell it from others. The kernel's own requests have that id too.
bool IsRefusedAsOutsideCaller(const FuseMessageReader::Message& message) {
  if (message.thread_id != 0 || !HasWaitingCaller(message.opcode)) return false;
  switch (message.opcode) {
    case FUSE_DESTROY:
    case FUSE_FSYNC:  // A kernel thread runs the sync of an AIO request, whoever has submitted it.
    case FUSE_FSYNCDIR:
    case FUSE_FLUSH:   // It ends the locks of a descriptor that was passed to such a caller.
    case FUSE_STATFS:  // The kernel caches nothing of the reply.
    case FUSE_WRITE:   // HandleWrite refuses all but writebacks, and drops the pages of the write.
      return false;
    case FUSE_GETXATTR:  // The machine's administrator can drain a container's mount.
      return !IsMountControlName(GetName(message, sizeof(fuse_getxattr_in)));
    default:
      return true;
  }
}

}  // namespace

FuseSession::FuseSession(Environment& environment, Filesystem& filesystem, FuseDevice& device,
                         FuseSessionOptions options)
    : options_(std::move(options)),
      device_(device),
      names_(filesystem, device,
             {.count_requests =
                  [this](KernelNodeId node) { return dispatcher_.CountRunningRequests(node); },
              .is_open_file =
                  [this](KernelNodeId node) { return files_.inodes().FindOpen(node) != nullptr; },
              .reload_file = std::bind_front(&KernelFileCache::ReloadPermissions, &files_)}),
      write_spill_(environment, options_.spill_directory),
      files_(filesystem, device),
      context_{{environment, device, write_intake_, filesystem.GetSnapshotReader()},
               filesystem,
               names_,
               page_prefetcher_,
               files_} {
  filesystem.GetKernelInodeTable().SkipNodeIds(context_.skipped_node_id_count);
  files_.direct_io_mode().is_synchronous =
      options_.position_advance == PositionAdvance::kIfSynchronous;
  if (options_.position_advance == PositionAdvance::kWithoutDirectFlag) {
    files_.handles().positions().ExemptCallsWithoutDirectFlag();
  }
}

Task<Status> FuseSession::Start() {
  fuse_lowlevel_ops operations = MakeMountOperations();
  operations.init = NegotiateFuseCapabilities;
  HIVEFS_CO_TRY(CreateLibfuseSession(operations, dispatcher_));
  tasks_.Spawn(ReceiveRequests());
  tasks_.Spawn(names_.PollOpenNodes([this] {
    const auto nodes = std::views::keys(files_.inodes().open_inodes());
    return std::vector<KernelNodeId>(nodes.begin(), nodes.end());
  }));
  co_return co_await WaitForInit();
}

Task<Status> FuseSession::WriteBackStores() {
  const Promise<Status> result;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    co_await WaitUntilDisconnected();
    result.SetValue(files_.writeback_barrier().CheckNoneDiscarded());
  });
  if (!is_disconnected()) {
    scope.Spawn(
        [&]() -> Task<> { result.SetValue(co_await files_.mappings().WriteBackAllStores()); });
  }
  co_return co_await result.GetFuture();
}

void FuseSession::RefuseRequests() {
  dispatcher_.RefuseRequests();
  names_.Stop();
  files_.Stop();
}

Task<> FuseSession::ReceiveRequests() {
  while (!is_disconnected()) {
    if (write_intake_.IsFull() && !write_spill_.IsAvailable()) {
      co_await write_intake_.WaitForSpace();
    }
    co_await (ProcessMessage() ? YieldToLoop() : queue_.WaitForMessage());
    if (auto write = std::exchange(write_to_spill_, {})) co_await SpillWrite(std::move(*write));
  }
}

Task<> FuseSession::SpillWrite(FuseMessageReader::Message message) {
  message.extras.is_spilled = co_await write_spill_.MoveToFile(message.extras.write_data);
  DispatchMessage(std::move(message));
}

bool FuseSession::ProcessMessage() {
  std::optional<FuseMessageReader::Message> message = queue_.TakeMessage();
  if (!message) {
    if (errno == EINPROGRESS) return false;
    if (errno == EAGAIN) {
      files_.RecordEmptyQueue();
      return queue_.WarmWriteBuffer();
    }
    return HandleReadError(errno);
  }
  files_.withdrawn_writes().RecordMessage(message->opcode, message->request_id);
  if (message->opcode == FUSE_INIT) {
    ProcessInit(message->bytes);
    return true;
  }
  if (message->opcode == FUSE_WRITE && write_intake_.IsFull() && write_spill_.IsAvailable()) {
    write_to_spill_ = std::move(message);
  } else {
    DispatchMessage(std::move(*message));
  }
  return true;
}

void FuseSession::RefuseOutsideCaller(const FuseMessageReader::Message& message) {
  if (!std::exchange(has_refused_caller_, true)) {
    spdlog::warn(
        "refusing callers outside this mount's PID namespace; to serve them, run the mount in "
        "their namespace or an ancestor of it, as with --pid=host or hostPID");
  }
  int error_number = EACCES;
  // After EACCES for the revalidation of an entry, the kernel would detach that entry for all
  // callers, which unmounts what is below it and breaks getcwd. It keeps the entry after EINTR. The
  // invalidation makes a repeated call fail earlier, at the GETATTR of the parent.
  if (message.opcode == FUSE_LOOKUP &&
      !names_.links.state().ListNodes({message.node, GetName(message, 0)}).empty()) {
    device_.InvalidateAttributes(message.node.value);
    error_number = EINTR;
  }
  GetFuseMetrics(message.opcode).RecordRequest({}, static_cast<uint8_t>(error_number));
  fuse_out_header header{sizeof(header), -error_number, message.request_id};
  const iovec segment{&header, sizeof(header)};
  device_.WriteMessage({&segment, 1});
}

void FuseSession::DispatchMessage(FuseMessageReader::Message message) {
  if (IsRefusedAsOutsideCaller(message)) return RefuseOutsideCaller(message);
  if (HasWaitingCaller(message.opcode)) {
    device_.RecordRequest(message.request_id, message.thread_id, message.bytes.size());
    if (message.opcode == FUSE_FLUSH) device_.RecordFlush();
  }
  if (!SnapshotNodeTable::IsSnapshotNode(message.node))
    names_.RecordRequest({message.opcode, message.thread_id, message.node});
  ProcessWithLibfuse(std::move(message));
}

}  // namespace hivefs
