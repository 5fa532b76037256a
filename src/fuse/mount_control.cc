#include "fuse/mount_control.h"

#include <absl/strings/numbers.h>
#include <sys/xattr.h>

#include <array>

#include "async/wait.h"
#include "base/codec.h"
#include "config/quantity.h"
#include "fuse/fuse_request.h"

namespace hivefs {
namespace {

constexpr std::string_view kStatusName = "system.hivefs.status";
// Followed by the timeout in milliseconds, or by nothing.
constexpr std::string_view kDrainPrefix = "system.hivefs.drain.";
constexpr size_t kMaxReplyBytes = 32 * kKiB;

struct DrainReply {
  Status status;
};

template <typename Reply>
Result<Reply> CallMount(const std::string& path, const std::string& name) {
  std::array<char, kMaxReplyBytes> reply{};
  const ssize_t size =
      TEMP_FAILURE_RETRY(getxattr(path.c_str(), name.c_str(), reply.data(), reply.size()));
  if (size >= 0) return Decode<Reply>(std::string_view(reply.data(), size));
  if (errno == EOPNOTSUPP || errno == ENODATA) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not on a hivefs mount", path);
  }
  if (errno == ENOTCONN || errno == ECONNABORTED) {
    return MakeError(ErrorCode::kUnavailable,
                     "the process that served {} has ended; mount it again with the same journal",
                     path);
  }
  return Status::FromErrno(errno, path);
}

template <typename Reply>
void SendControlReply(FuseRequest& request, const Reply& reply) {
  const std::string bytes = EncodeToString(reply);
  request.SendReply(fuse_reply_buf, bytes.data(), bytes.size());
}

Task<> ReplyAtDeadlineOrInterrupt(FuseRequest& request, TimePoint deadline) {
  while (GetTime() < deadline && !request.IsInterrupted()) {
    co_await SleepUntil(std::min(deadline, GetTime() + 100ms));
  }
  if (request.IsInterrupted()) request.ReplyErrno(EINTR);
  SendControlReply(
      request,
      DrainReply{MakeError(
          ErrorCode::kTimeout,
          "timed out with {} not committed; check the pool with `hivefs status`, and drain again",
          FormatBacklog(request.filesystem().GetHostStatus()))});
}

}  // namespace

Result<HostStatus> QueryMountStatus(const std::string& path) {
  return CallMount<HostStatus>(path, std::string(kStatusName));
}

Status RequestMountDrain(const std::string& path, std::optional<Duration> timeout) {
  std::string name(kDrainPrefix);
  if (timeout) name += std::to_string(std::max<int64_t>(1, *timeout / 1ms));
  return HIVEFS_TRY(CallMount<DrainReply>(path, name)).status;
}

std::string FormatBacklog(const HostStatus& status) {
  return fmt::format("{} records ({})", status.backlog_record_count,
                     FormatSize(status.backlog_bytes));
}

bool IsMountControlName(std::string_view xattr_name) {
  return xattr_name == kStatusName || xattr_name.starts_with(kDrainPrefix);
}

Task<Status> HandleMountControl(FuseRequest& request, std::string xattr_name, size_t capacity) {
  if (capacity < kMaxReplyBytes) co_return Status::FromErrno(ERANGE);
  if (xattr_name == kStatusName) {
    SendControlReply(request, request.filesystem().GetHostStatus());
    co_return Status();
  }
  uint32_t timeout_ms = 0;
  const bool has_timeout = absl::SimpleAtoi(xattr_name.substr(kDrainPrefix.size()), &timeout_ms);
  TaskScope scope;
  scope.Spawn(ReplyAtDeadlineOrInterrupt(request,
                                         has_timeout ? GetTime() + timeout_ms * 1ms : kNoDeadline));
  SendControlReply(request, DrainReply{co_await request.filesystem().Drain()});
  co_return Status();
}

}  // namespace hivefs
