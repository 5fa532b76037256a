#include "fuse/transport/fuse_request.h"

#include <algorithm>
#include <climits>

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

FuseRequest::FuseRequest(FuseContext& context, fuse_req_t request, KernelNodeId node,
                         FuseRequestExtras extras)
    : context_(context),
      request_(request),
      node_(node),
      inode_(context.filesystem.GetKernelInodeTable().GetInode(node)),
      extras_(std::move(extras)),
      thread_id_(fuse_req_ctx(request)->pid) {
  const fuse_ctx& process = *fuse_req_ctx(request);
  caller_ = {.uid = process.uid, .gid = process.gid, .umask = process.umask};
}

FuseRequest::~FuseRequest() {
  // BeginReply reads the clock of the event loop, which may have stopped.
  if (!IsAnswered()) fuse_reply_err(request_, ENOTCONN);
  StopUsingHandles();
}

Caller FuseRequest::GetCaller() {
  GetInterrupt();
  return caller_;
}

const InterruptFlag& FuseRequest::GetInterrupt() {
  if (!caller_.interrupt) caller_.interrupt = std::make_shared<InterruptState>();
  return caller_.interrupt;
}

void FuseRequest::StopUsingHandles() {
  for (const FileHandleId handle : handles_) context_.handle_users.RemoveUser(handle);
  handles_.clear();
}

void FuseRequest::UseHandle(FileHandleId handle) {
  handles_.push_back(handle);
  context_.handle_users.AddUser(handle);
}

fuse_req_t FuseRequest::BeginReply(int error_number) {
  GetFuseMetrics(extras_.opcode)
      .RecordRequest(GetTime() - arrival_time_, static_cast<uint8_t>(error_number));
  return std::exchange(request_, nullptr);
}

void FuseRequest::ReplyErrno(int error_number) {
  if (IsAnswered()) return;
  if (on_error_reply_) on_error_reply_();
  fuse_reply_err(BeginReply(error_number), error_number);
}

fuse_entry_param FuseRequest::GrantEntry(EntryReply entry) {
  AttributeReply& target = entry.target;
  KernelNodeId node;
  if (target.inode && !IsAnswered()) {
    node = name_reply_.AddLookup(entry);
    target.is_discarded =
        !context_.files.sizes().PrepareAttributeReply(node, target.attributes, /*is_entry=*/true);
  }
  return GrantTimeouts(node, entry);
}

fuse_entry_param FuseRequest::GrantTimeouts(KernelNodeId node, const EntryReply& entry) {
  fuse_entry_param parameters{.ino = node.value, .attr = ConvertToStat(entry.target)};
  if (IsAnswered()) return parameters;
  const NameReply::Grant grant = name_reply_.GrantEntry(node, entry);
  parameters.attr.st_nlink = grant.link_count;
  parameters.attr.st_blksize = GetBlockSize(parameters.attr.st_mode, grant.marker);
  // A store to a mapping can fill a hole at any time, and tar takes 0 blocks for a file of zeros.
  if (parameters.attr.st_size > 0 && parameters.attr.st_blocks == 0 &&
      context_.files.inodes().MayHaveDirtyPages(node)) {
    parameters.attr.st_blocks = 1;
  }
  if (!context_.files.inodes().TracksReaders(node)) {
    parameters.attr_timeout = std::chrono::duration<double>(grant.attribute_timeout).count();
  }
  parameters.entry_timeout = std::chrono::duration<double>(grant.name_timeout).count();
  return parameters;
}

Status FuseRequest::ReplyEntry(const Result<EntryReply>& entry) {
  if (!entry.ok()) return entry.status();
  const fuse_entry_param parameters = GrantEntry(*entry);
  SendReply(fuse_reply_entry, &parameters);
  return {};
}

Status FuseRequest::ReplyAttributes(const Result<AttributeReply>& attributes) {
  if (!attributes.ok()) return attributes.status();
  const fuse_entry_param parameters = GrantTimeouts(node_, {.target = *attributes});
  SendReply(fuse_reply_attr, &parameters.attr, parameters.attr_timeout);
  return {};
}

Task<> FuseRequest::ReplyData(BufferList data) {
  if (IsAnswered()) co_return;
  fuse_req_t request = BeginReply(0);
  if (GetTotalSize(data) <= kMaxInlineReplyBytes) {
    SendData(request, data);
    co_return;
  }
  ++context_.worker_reply_count;
  co_await context_.environment.RunOnWorker(
      [request, data = std::move(data)] { return SendData(request, data); });
  --context_.worker_reply_count;
}

}  // namespace hivefs
