#include "fuse/fuse_session.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "fuse/fuse_capabilities.h"
#include "fuse/fuse_operations.h"
#include "fuse/thread_state.h"

namespace hivefs {
namespace {

bool HasWaitingCaller(uint32_t opcode) {
  return opcode != FUSE_RELEASE && opcode != FUSE_RELEASEDIR && opcode != FUSE_FORGET &&
         opcode != FUSE_BATCH_FORGET && opcode != FUSE_INTERRUPT;
}

// False for a request that the kernel can send in the background, or while it applies a reply.
bool FollowsAppliedReply(uint32_t opcode) {
  return opcode != FUSE_READ && opcode != FUSE_WRITE && opcode != FUSE_RELEASE &&
         opcode != FUSE_RELEASEDIR && opcode != FUSE_GETXATTR;
}

}  // namespace

FuseSession::FuseSession(Environment& environment, Filesystem& filesystem, FuseDevice& device,
                         FuseSessionOptions options)
    : options_(std::move(options)),
      device_(device),
      stale_retries_(filesystem, access_, [this] { return dispatcher_.ListDelayedCallers(); }),
      files_(filesystem, device),
      dispatcher_({environment, device, filesystem, notifier_, stale_retries_, write_intake_,
                   page_prefetcher_, files_},
                  [this] { device_.RecordReply(); }) {}

fuse_session* FuseSession::CreateLibfuseSession(const std::string& mount_options) {
  fuse_lowlevel_ops operations{.init = NegotiateFuseCapabilities};
  AddNameOperations(operations);
  AddAttributeOperations(operations);
  AddFileOperations(operations);

  std::string program = "hivefs";
  std::string options = "-o" + mount_options;
  std::array<char*, 2> words{program.data(), options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(words.size(), words.data());
  session_.reset(fuse_session_new(&arguments, &operations, sizeof(operations), &dispatcher_));
  fuse_opt_free_args(&arguments);
  return session_.get();
}

Task<bool> FuseSession::Start(int descriptor) {
  RouteRepliesToDevice(session_.get(), descriptor);
  tasks_.Spawn(ReceiveRequests());
  while (!is_initialized_ && !is_disconnected_) co_await state_changed_.Wait();
  co_return !is_disconnected_;
}

Task<> FuseSession::WaitUntilDisconnected() {
  while (!is_disconnected_) co_await state_changed_.Wait();
}

void FuseSession::RefuseRequests() {
  dispatcher_.RefuseRequests();
  dispatcher_.context().filesystem.SetKernelCache(nullptr);
  notifier_.SetSession(nullptr);
  files_.Stop();
}

bool FuseSession::IsIdle() {
  return notifier_.IsIdle() && dispatcher_.context().worker_reply_count == 0;
}

Task<> FuseSession::ReceiveRequests() {
  while (!is_disconnected_) {
    if (write_intake_.IsFull()) co_await write_intake_.WaitForSpace();
    co_await (ProcessMessage() ? YieldToLoop() : device_.WaitUntilReadable());
  }
}

bool FuseSession::ProcessMessage() {
  std::optional<FuseMessageReader::Message> message = reader_.ReadMessage(device_);
  if (!message) {
    if (errno == EAGAIN) return reader_.WarmWriteBuffer();
    if (errno == EINTR || errno == ENOENT) return true;  // ENOENT: the request was interrupted.
    if (errno != ENODEV) spdlog::error("{}", Status::FromErrno(errno, "/dev/fuse").message());
    fuse_session_exit(session_.get());
    is_disconnected_ = true;
    state_changed_.NotifyAll();
    return false;
  }
  if (message->opcode == FUSE_INIT) {
    ProcessFuseInit(session_.get(), message->bytes);
    notifier_.SetSession(session_.get());
    dispatcher_.context().filesystem.SetKernelCache(&notifier_);
    dispatcher_.context().filesystem.GetReplyTracker().SetThreadProbe([this](pid_t thread_id) {
      return device_.IsDeliveringReply(thread_id)
                 ? ThreadProgress{.cpu_time = GetThreadProgress(thread_id).cpu_time}
                 : GetThreadProgress(thread_id);
    });
    is_initialized_ = true;
    state_changed_.NotifyAll();
    return true;
  }
  if (HasWaitingCaller(message->opcode)) {
    device_.RecordRequest(message->request_id, message->thread_id, message->bytes.size());
  }
  if (FollowsAppliedReply(message->opcode)) {
    dispatcher_.context().filesystem.GetReplyTracker().ConfirmReply(message->thread_id);
  }
  dispatcher_.SetExtras(std::move(message->extras));
  const fuse_buf buffer{.size = message->bytes.size(), .mem = message->bytes.data()};
  fuse_session_process_buf(session_.get(), &buffer);
  return true;
}

}  // namespace hivefs
