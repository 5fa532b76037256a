#include "fuse/fuse_mount.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "async/wait.h"
#include "fuse/fuse_capabilities.h"
#include "fuse/fuse_operations.h"
#include "fuse/mount_control.h"
#include "fuse/thread_state.h"
#include "io/descriptor_watcher.h"
#include "io/linux_event_loop.h"

namespace hivefs {
namespace {

constexpr uint64_t kReadaheadBytes = 4 * kMiB;

// Sends no request to a FUSE filesystem.
Result<struct statx> GetCachedAttributes(const std::string& path) {
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &attributes) != 0) {
    return Status::FromErrno(errno, "mount point " + path);
  }
  return attributes;
}

// INIT can only lower the kernel's readahead of 128 KiB.
void RaiseReadahead(const std::string& mount_point) {
  const auto attributes = GetCachedAttributes(mount_point);
  if (!attributes.ok()) return;
  const std::string path = fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb",
                                       attributes->stx_dev_major, attributes->stx_dev_minor);
  if (!(std::ofstream(path) << kReadaheadBytes / kKiB << std::flush)) {
    spdlog::info("cannot write {}; sequential reads use the kernel's default readahead", path);
  }
}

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

Result<std::string> PrepareMountPoint(const std::string& path) {
  Status status = QueryMountStatus(path).status();
  for (; status.code() == ErrorCode::kUnavailable; status = QueryMountStatus(path).status()) {
    if (umount2(path.c_str(), MNT_DETACH) != 0) {
      return Status::FromErrno(
          errno, fmt::format("{0} is a disconnected mount; run `fusermount3 -uz {0}`", path));
    }
  }
  const struct statx attributes = HIVEFS_TRY(GetCachedAttributes(path));
  if (!S_ISDIR(attributes.stx_mode)) return Status::FromErrno(ENOTDIR, "mount point " + path);
  if (status.ok() && (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
    return MakeError(ErrorCode::kBusy, "hivefs is already mounted at {}; unmount it first", path);
  }
  return std::filesystem::absolute(path).string();
}

FuseMount::FuseMount(Environment& environment, Filesystem& filesystem, FuseMountOptions options)
    : options_(std::move(options)),
      polling_([this] { return options_.allows_polling && HasIdleProcessors(); }),
      stale_retries_(filesystem, access_, [this] { return dispatcher_.ListDelayedCallers(); }),
      dispatcher_(
          {environment, filesystem, notifier_, stale_retries_, write_intake_, page_prefetcher_},
          [this] { LinuxEventLoop::GetCurrent().PollUntil(polling_.RecordReply(GetTime())); }) {}

Status FuseMount::CreateSession() {
  fuse_lowlevel_ops operations{.init = NegotiateFuseCapabilities};
  AddNameOperations(operations);
  AddAttributeOperations(operations);
  AddFileOperations(operations);

  std::string program = "hivefs";
  std::string options = "-ofsname=hivefs,subtype=hivefs,default_permissions,noatime";
  // For other users, allow_other needs a setting in /etc/fuse.conf.
  if (geteuid() == 0) options += ",allow_other";
  for (const std::string& option : options_.kernel_options) options += "," + option;
  std::array<char*, 2> words{program.data(), options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(words.size(), words.data());
  session_.reset(fuse_session_new(&arguments, &operations, sizeof(operations), &dispatcher_));
  fuse_opt_free_args(&arguments);
  if (!session_)
    return MakeError(ErrorCode::kInvalidArgument, "invalid mount options: {}", options);
  if (fuse_session_mount(session_.get(), options_.mount_point.c_str()) != 0) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "cannot mount at {}; this needs /dev/fuse, and root or the fuse3 package",
                     options_.mount_point);
  }
  return {};
}

Task<Status> FuseMount::Mount() {
  HIVEFS_CO_TRY(CreateSession());
  tasks_.Spawn(ReceiveRequests());
  while (!is_initialized_ && !is_disconnected_) co_await state_changed_.Wait();
  if (is_disconnected_) {
    co_await Unmount();
    co_return MakeError(ErrorCode::kUnavailable, "the kernel closed the FUSE connection of {}",
                        options_.mount_point);
  }
  RaiseReadahead(options_.mount_point);
  co_return Status();
}

Task<> FuseMount::WaitUntilDisconnected() {
  while (!is_disconnected_) co_await state_changed_.Wait();
}

Task<> FuseMount::Unmount() {
  FuseContext& context = dispatcher_.context();
  dispatcher_.RefuseRequests();
  context.filesystem.SetKernelCache(nullptr);
  notifier_.SetSession(nullptr);
  // An invalidation may wait for a request that has not been read yet, so reading continues.
  while (!notifier_.IsIdle() || context.worker_reply_count > 0) co_await SleepFor(1ms);
  tasks_.CancelAll();
  fuse_session_unmount(session_.get());
}

Task<> FuseMount::ReceiveRequests() {
  const int descriptor = fuse_session_fd(session_.get());
  HIVEFS_CHECK(fcntl(descriptor, F_SETFL, O_NONBLOCK) == 0);
  DescriptorWatcher watcher(descriptor);
  SetReplyRelay(&relay_);
  const absl::Cleanup stop_relay = [this] {
    SetReplyRelay(nullptr);
    relay_.Stop();
  };
  while (!is_disconnected_) {
    if (write_intake_.IsFull()) co_await write_intake_.WaitForSpace();
    co_await (ProcessMessage() ? YieldToLoop() : watcher.WaitUntilReadable());
  }
}

bool FuseMount::ProcessMessage() {
  std::optional<FuseMessageReader::Message> message =
      reader_.ReadMessage(fuse_session_fd(session_.get()));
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
      return relay_.IsDelivering(thread_id)
                 ? ThreadProgress{.cpu_time = GetThreadProgress(thread_id).cpu_time}
                 : GetThreadProgress(thread_id);
    });
    is_initialized_ = true;
    state_changed_.NotifyAll();
    return true;
  }
  if (HasWaitingCaller(message->opcode)) {
    const TimePoint now = GetTime();
    const TimePoint deadline = polling_.RecordRequest(now);
    LinuxEventLoop::GetCurrent().PollUntil(deadline);
    relay_.RecordRequest(message->request_id, message->thread_id,
                         deadline > now && message->thread_id != 0 &&
                             message->bytes.size() <= ReplyRelay::kMaxMessageBytes);
  }
  if (FollowsAppliedReply(message->opcode)) {
    dispatcher_.context().filesystem.GetReplyTracker().ConfirmReply(message->thread_id);
    notifier_.readers().RemoveReader(message->thread_id);
  }
  dispatcher_.SetExtras(std::move(message->extras));
  const fuse_buf buffer{.size = message->bytes.size(), .mem = message->bytes.data()};
  fuse_session_process_buf(session_.get(), &buffer);
  return true;
}

}  // namespace hivefs
