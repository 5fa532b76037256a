#include "simulation/kernel/connection.h"

#include <spdlog/spdlog.h>

#include <cerrno>

namespace hivefs::kernel_model {
namespace {

// Returns the first 64-bit words of `bytes`, which are the handles, offsets and sizes.
std::string DescribeWords(std::string_view bytes) {
  constexpr size_t kMaxByteCount = 56;
  std::string text;
  if (!spdlog::should_log(spdlog::level::debug)) return text;
  for (size_t offset = 0; offset + 8 <= std::min(bytes.size(), kMaxByteCount); offset += 8) {
    text += fmt::format(" {:x}", DecodeStruct<uint64_t>(bytes, offset));
  }
  return text;
}

}  // namespace

bool IsErrorOfRequest(const Status& status, fuse_opcode opcode) {
  return status.message().find(fmt::format("opcode {}:", static_cast<int>(opcode))) !=
         std::string::npos;
}

Task<Connection::Reply> Connection::SendRequest(const Thread& thread, Message message) {
  co_await scheduler_.AllowPreemption();
  const auto reply = std::make_shared<std::optional<Reply>>();
  waiting_thread_ids_.insert(thread.id);
  const auto request = QueueRequest(unread_requests_, thread, std::move(message),
                                    [this, reply, thread_id = thread.id](const Reply& value) {
                                      waiting_thread_ids_.erase(thread_id);
                                      *reply = value;
                                      scheduler_.WakeThreads();
                                    });
  co_await scheduler_.WaitUntil([&] { return *reply || thread.has_signal; });
  if (!*reply) {
    request->is_interrupted = true;
    if (unanswered_requests_.contains(request->header.unique)) QueueInterrupt(*request);
    co_await scheduler_.WaitUntil([&] { return *reply || thread.is_killed; });
    if (request->header.opcode != FUSE_FLUSH && std::erase(unread_requests_, request) > 0) {
      waiting_thread_ids_.erase(thread.id);
      co_return Status::FromErrno(EINTR);
    }
    co_await scheduler_.WaitUntil([&] { return reply->has_value(); });
  }
  co_await scheduler_.AllowPreemption();
  co_return std::move(**reply);
}

void Connection::SendBackgroundRequest(const Thread& thread, Message message,
                                       ReplyCallback on_reply) {
  QueueRequest(unread_requests_, thread, std::move(message), std::move(on_reply));
}

void Connection::SendForget(uint64_t node_id, uint64_t lookup_count) {
  QueueRequest(forgets_, {}, {FUSE_FORGET, node_id, EncodeStruct(fuse_forget_in{lookup_count})});
}

std::optional<std::string> Connection::TakeMessage() {
  for (Queue* queue : {&interrupts_, &forgets_, &unread_requests_}) {
    if (queue->empty()) continue;
    const std::shared_ptr<Request> request = std::move(queue->front());
    queue->pop_front();
    const fuse_in_header& header = request->header;
    spdlog::debug("request {}: thread {}, opcode {}, node {:x}:{}", header.unique, header.pid,
                  header.opcode, header.nodeid,
                  header.opcode == FUSE_LOOKUP ? fmt::format(" {}", request->arguments.c_str())
                                               : DescribeWords(request->arguments));
    if (request->on_reply) unanswered_requests_[header.unique] = request;
    if (request->is_interrupted) QueueInterrupt(*request);
    return EncodeStruct(header) + request->arguments;
  }
  return std::nullopt;
}

bool Connection::ReceiveReply(const fuse_out_header& header, std::string body) {
  const auto entry = unanswered_requests_.extract(header.unique);
  if (!entry) return false;
  spdlog::debug("reply {}: error {}:{}", header.unique, -header.error, DescribeWords(body));
  std::erase_if(interrupts_, [&](const auto& interrupt) {
    return interrupt->arguments == EncodeStruct(header.unique);
  });
  const fuse_in_header& request = entry.mapped()->header;
  entry.mapped()->on_reply(
      header.error == 0
          ? Reply(std::move(body))
          : Status::FromErrno(-header.error,
                              fmt::format("request {} of {}, opcode {}", request.unique, host_name_,
                                          request.opcode)));
  return true;
}

std::shared_ptr<Connection::Request> Connection::QueueRequest(Queue& queue, const Thread& thread,
                                                              Message message,
                                                              ReplyCallback on_reply) {
  const bool is_interrupt = message.opcode == FUSE_INTERRUPT;
  if (!is_interrupt) last_request_id_ += 2;
  const fuse_in_header header{
      .len = static_cast<uint32_t>(sizeof(header) + message.arguments.size()),
      .opcode = message.opcode,
      .unique = last_request_id_ + (is_interrupt ? 1 : 0),
      .nodeid = message.node_id,
      .uid = thread.credentials.uid,
      .gid = thread.credentials.gid,
      .pid = static_cast<uint32_t>(thread.id)};
  has_message_.NotifyAll();
  return queue.emplace_back(
      std::make_shared<Request>(header, std::move(message.arguments), std::move(on_reply)));
}

void Connection::QueueInterrupt(const Request& request) {
  QueueRequest(interrupts_, {}, {FUSE_INTERRUPT, 0, EncodeStruct(request.header.unique)});
}

}  // namespace hivefs::kernel_model
