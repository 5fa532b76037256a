#include "fuse/transport/kernel_request.h"

#include <algorithm>
#include <climits>

#include "client/kernel/kernel_permissions.h"
#include "fuse/transport/fuse_metrics.h"

namespace hivefs {
namespace {

// Below this size, waking a worker takes longer than the copy.
constexpr size_t kMaxInlineReplyBytes = 256 * kKiB;

timespec ConvertToTimespec(Timestamp time) { return {time.seconds, time.nanoseconds}; }

int SendData(fuse_req_t request, const BufferList& data) {
  if (data.size() >= IOV_MAX) {
    const Buffer joined = JoinBuffers(data);
    return fuse_reply_buf(request, joined.data(), joined.size());
  }
  std::vector<iovec> segments;
  segments.reserve(data.size());
  for (const Buffer& buffer : data) {
    segments.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  }
  return fuse_reply_iov(request, segments.data(), static_cast<int>(segments.size()));
}

}  // namespace

struct stat ConvertToStat(const AttributeReply& reply) {
  const Attributes& attributes = reply.attributes;
  struct stat result{};
  result.st_ino = reply.inode.value;
  result.st_mode = attributes.mode;
  result.st_nlink = attributes.link_count;
  result.st_uid = attributes.uid;
  result.st_gid = attributes.gid;
  result.st_rdev = attributes.device;
  result.st_size = static_cast<off_t>(attributes.size);
  result.st_blksize = GetBlockSize(attributes.mode);
  result.st_blocks = static_cast<blkcnt_t>((attributes.mapped_bytes + 511) / 512);
  result.st_atim = ConvertToTimespec(attributes.access_time);
  result.st_mtim = ConvertToTimespec(attributes.modify_time);
  result.st_ctim = ConvertToTimespec(attributes.change_time);
  return result;
}

KernelRequest::KernelRequest(SessionContext& context, fuse_req_t request, KernelNodeId node,
                             FuseRequestExtras extras)
    : session_(context),
      request_(request),
      node_(node),
      extras_(std::move(extras)),
      thread_id_(fuse_req_ctx(request)->pid) {
  const fuse_ctx& process = *fuse_req_ctx(request);
  caller_ = {
      .uid = process.uid, .gid = process.gid, .umask = process.umask, .thread_id = thread_id_};
}

KernelRequest::~KernelRequest() {
  // BeginReply reads the clock of the event loop, which may have stopped.
  if (!IsAnswered()) fuse_reply_err(request_, ENOTCONN);
  StopUsingHandles();
}

Caller KernelRequest::GetCaller() {
  GetInterrupt();
  return caller_;
}

const InterruptFlag& KernelRequest::GetInterrupt() {
  if (!caller_.interrupt) caller_.interrupt = std::make_shared<InterruptState>();
  return caller_.interrupt;
}

void KernelRequest::StopUsingHandles() {
  for (const FileHandleId handle : handles_) session_.handle_users.RemoveUser(handle);
  handles_.clear();
}

void KernelRequest::UseHandle(FileHandleId handle) {
  handles_.push_back(handle);
  session_.handle_users.AddUser(handle);
}

fuse_req_t KernelRequest::BeginReply(int error_number) {
  GetFuseMetrics(extras_.opcode)
      .RecordRequest(GetTime() - arrival_time_, static_cast<uint8_t>(error_number));
  return std::exchange(request_, nullptr);
}

void KernelRequest::ReplyErrno(int error_number) {
  if (IsAnswered()) return;
  if (on_error_reply_) on_error_reply_();
  fuse_reply_err(BeginReply(error_number), error_number);
}

Task<> KernelRequest::ReplyData(BufferList data) {
  if (IsAnswered()) co_return;
  fuse_req_t request = BeginReply(0);
  if (GetTotalSize(data) <= kMaxInlineReplyBytes) {
    SendData(request, data);
    co_return;
  }
  ++session_.worker_reply_count;
  co_await session_.environment.RunOnWorker(
      [request, data = std::move(data)] { return SendData(request, data); });
  --session_.worker_reply_count;
}

}  // namespace hivefs
