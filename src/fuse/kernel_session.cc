#include "fuse/kernel_session.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>

#include "fuse/fuse_capabilities.h"

namespace hivefs {

bool HasWaitingCaller(uint32_t opcode) {
  return opcode != FUSE_RELEASE && opcode != FUSE_RELEASEDIR && opcode != FUSE_FORGET &&
         opcode != FUSE_BATCH_FORGET && opcode != FUSE_INTERRUPT;
}

// libfuse only parses requests and encodes replies. It needs a descriptor, but does no I/O on it.
Status KernelSession::CreateLibfuseSession(const fuse_lowlevel_ops& operations,
                                           FuseDispatcher& dispatcher) {
  dispatcher_ = &dispatcher;
  std::string program = "hivefs";
  std::array words{program.data()};
  fuse_args arguments = FUSE_ARGS_INIT(words.size(), words.data());
  session_.reset(fuse_session_new(&arguments, &operations, sizeof(operations), &dispatcher));
  fuse_opt_free_args(&arguments);
  if (!session_) return MakeError(ErrorCode::kUnavailable, "cannot create a libfuse session");
  const int descriptor = open("/dev/null", O_RDWR | O_CLOEXEC);
  if (descriptor < 0) return Status::FromErrno(errno, "/dev/null");
  RouteRepliesToDevice(session_.get(), descriptor);
  return {};
}

Task<Status> KernelSession::WaitForInit() {
  while (!init_status_ && !is_disconnected_) co_await state_changed_.Wait();
  if (!is_disconnected_) co_return *init_status_;
  co_return MakeError(ErrorCode::kUnavailable, "the kernel closed the new FUSE connection");
}

Task<> KernelSession::WaitUntilDisconnected() {
  while (!is_disconnected_) co_await state_changed_.Wait();
}

bool KernelSession::HandleReadError(int error_number) {
  // ENOENT: the request was interrupted.
  if (error_number == EINTR || error_number == ENOENT) return true;
  if (error_number != ENODEV)
    spdlog::error("{}", Status::FromErrno(error_number, "/dev/fuse").message());
  fuse_session_exit(session_.get());
  is_disconnected_ = true;
  state_changed_.NotifyAll();
  return false;
}

void KernelSession::ProcessWithLibfuse(FuseMessageReader::Message message) {
  dispatcher_->SetExtras(std::move(message.extras));
  const fuse_buf buffer{.size = message.bytes.size(), .mem = message.bytes.data()};
  fuse_session_process_buf(session_.get(), &buffer);
}

void KernelSession::ProcessInit(std::span<char> message) {
  init_status_ = CheckKernelFeatures(message);
  if (init_status_->ok()) ProcessFuseInit(session_.get(), message);
  state_changed_.NotifyAll();
}

}  // namespace hivefs
