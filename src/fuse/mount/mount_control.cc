#include "fuse/mount/mount_control.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>

#include "async/wait.h"
#include "base/codec.h"
#include "config/quantity.h"
#include "fuse/transport/fuse_request.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

constexpr std::string_view kStatusName = NodeAccess::kStatusXattrName;
constexpr std::string_view kAcknowledgeName = "system.hivefs.acknowledge-loss";
constexpr std::string_view kExportName = "system.hivefs.export-unreadable";
// Followed by the timeout in milliseconds, or by nothing.
constexpr std::string_view kDrainPrefix = "system.hivefs.drain.";
constexpr size_t kMaxReplyBytes = 32 * kKiB;
constexpr Duration kAnswerTimeout = 5s;

struct DrainReply {
  Status status;
};

struct XattrResult {
  ssize_t size = 0;
  int error_number = 0;
  std::array<char, kMaxReplyBytes> value{};
};

// A request that a hung mount has received outlasts even SIGKILL, and would keep this process from
// exiting. So a child process makes it.
Result<XattrResult> ReadXattrInChild(const std::string& path, const std::string& name,
                                     std::optional<Duration> timeout) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return Status::FromErrno(errno, "socketpair");
  }
  const FileDescriptor parent_socket(sockets[0]);
  FileDescriptor child_socket(sockets[1]);
  XattrResult result;
  const pid_t child_id = fork();
  if (child_id < 0) return Status::FromErrno(errno, "fork");
  if (child_id == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(child_socket.get(), 0);
    closefrom(1);
    result.size = TEMP_FAILURE_RETRY(
        getxattr(path.c_str(), name.c_str(), result.value.data(), result.value.size()));
    result.error_number = errno;
    _exit(write(0, &result, sizeof(result)) < 0 ? 1 : 0);
  }
  child_socket = {};
  const auto wait_until_readable = [&](std::optional<Duration> limit) {
    pollfd readable{.fd = parent_socket.get(), .events = POLLIN};
    return TEMP_FAILURE_RETRY(
               poll(&readable, 1, limit ? std::min<int64_t>(*limit / 1ms, INT_MAX) : -1)) == 1;
  };
  const bool has_result =
      wait_until_readable(timeout) && read(parent_socket.get(), &result, sizeof(result)) > 0;
  // Until it has exited, the child keeps the mount busy.
  kill(child_id, SIGKILL);
  if (wait_until_readable(1s)) waitpid(child_id, nullptr, 0);
  if (has_result) return result;
  return MakeError(ErrorCode::kTimeout,
                   "the process that serves {0} does not answer; resume it, or run `umount -f {0}`",
                   path);
}

template <typename Reply>
Result<Reply> CallMount(const std::string& path, const std::string& name,
                        std::optional<Duration> timeout) {
  const auto [size, error_number, value] = HIVEFS_TRY(ReadXattrInChild(path, name, timeout));
  if (size >= 0)
    return DecodeMessage<Reply>(Buffer::CopyFrom(std::string_view(value.data(), size)));
  if (error_number == EOPNOTSUPP || error_number == ENODATA) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not on a hivefs mount", path);
  }
  if (error_number == ENOTCONN || error_number == ECONNABORTED) {
    return MakeError(ErrorCode::kUnavailable,
                     "the process that served {} has ended; mount it again with the same journal",
                     path);
  }
  return Status::FromErrno(error_number, path);
}

template <typename Reply>
void SendControlReply(KernelRequest& request, const Reply& reply) {
  const std::string bytes = EncodeToString(reply);
  request.SendReply(fuse_reply_buf, bytes.data(), bytes.size());
}

Task<> ReplyAtDeadlineOrInterrupt(FuseRequest& request, TimePoint deadline) {
  while (GetTime() < deadline && !request.IsInterrupted()) {
    co_await SleepUntil(std::min(deadline, GetTime() + 100ms));
  }
  if (request.IsInterrupted()) request.ReplyErrno(EINTR);
  const HostStatus status = request.filesystem().GetHostStatus();
  const std::string advice = status.write_error.empty()
                                 ? "check the pool with `hivefs status`, and drain again"
                                 : status.write_error;
  SendControlReply(request,
                   DrainReply{MakeError(ErrorCode::kTimeout, "timed out with {} not committed; {}",
                                        FormatBacklog(status), advice)});
}

// These commands affect all jobs of the host, so none of those may give them.
Status RunPrivilegedCommand(FuseRequest& request, std::string_view xattr_name) {
  const bool is_export = xattr_name == kExportName;
  if (const uint32_t uid = request.GetCaller().uid; uid != 0 && uid != geteuid()) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "only root or the mount's user can {}, not user id {}",
                     is_export ? "export unreadable files" : "acknowledge a loss", uid);
  }
  if (is_export) {
    request.filesystem().ExportUnreadableFiles();
  } else {
    request.filesystem().AcknowledgeLoss();
  }
  return {};
}

}  // namespace

Result<HostStatus> QueryMountStatus(const std::string& path) {
  return CallMount<HostStatus>(path, std::string(kStatusName), kAnswerTimeout);
}

Status RequestMountDrain(const std::string& path, std::optional<Duration> timeout) {
  std::string name(kDrainPrefix);
  if (timeout) {
    name += std::to_string(std::max<int64_t>(1, *timeout / 1ms));
    *timeout += kAnswerTimeout;
  }
  return HIVEFS_TRY(CallMount<DrainReply>(path, name, timeout)).status;
}

Status AcknowledgeMountLoss(const std::string& path) {
  return HIVEFS_TRY(CallMount<DrainReply>(path, std::string(kAcknowledgeName), kAnswerTimeout))
      .status;
}

Status RequestUnreadableFileExport(const std::string& path) {
  return HIVEFS_TRY(CallMount<DrainReply>(path, std::string(kExportName), kAnswerTimeout)).status;
}

std::string FormatBacklog(const HostStatus& status) {
  return fmt::format("{} records ({})", status.backlog_record_count,
                     FormatSize(status.backlog_bytes));
}

bool IsMountControlName(std::string_view xattr_name) {
  return xattr_name == kStatusName || xattr_name == kAcknowledgeName || xattr_name == kExportName ||
         xattr_name.starts_with(kDrainPrefix);
}

Status HandleReadOnlyControl(KernelRequest& request, const HostStatus& status,
                             std::string_view xattr_name, size_t capacity) {
  if (capacity < kMaxReplyBytes) return Status::FromErrno(ERANGE);
  if (xattr_name == kStatusName) {
    SendControlReply(request, status);
  } else {
    SendControlReply(request, DrainReply{});
  }
  return {};
}

Task<Status> HandleMountControl(FuseRequest& request, std::string xattr_name, size_t capacity) {
  if (capacity < kMaxReplyBytes || xattr_name == kStatusName) {
    co_return HandleReadOnlyControl(request, request.filesystem().GetHostStatus(), xattr_name,
                                    capacity);
  }
  if (xattr_name == kAcknowledgeName || xattr_name == kExportName) {
    SendControlReply(request, DrainReply{RunPrivilegedCommand(request, xattr_name)});
    co_return Status();
  }
  uint32_t timeout_ms = 0;
  const bool has_timeout = absl::SimpleAtoi(xattr_name.substr(kDrainPrefix.size()), &timeout_ms);
  TaskScope scope;
  scope.Spawn(ReplyAtDeadlineOrInterrupt(request,
                                         has_timeout ? GetTime() + timeout_ms * 1ms : kNoDeadline));
  const Status writeback_status = co_await request.context().files.mappings().WriteBackAllStores();
  const Status status = co_await request.filesystem().Drain();
  SendControlReply(request, DrainReply{status.ok() ? writeback_status : status});
  co_return Status();
}

}  // namespace hivefs
