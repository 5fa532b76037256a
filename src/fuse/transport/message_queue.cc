#include "fuse/transport/message_queue.h"

namespace hivefs {
namespace {

// Each pending read has a buffer for the largest write.
constexpr size_t kMaxPendingCount = FuseDevice::kMaxReadThreadCount + 2;
constexpr Duration kOverlapDuration = 2ms;

}  // namespace

std::optional<FuseMessageReader::Message> FuseMessageQueue::TakeMessage() {
  if (overlap_end_ != TimePoint() && GetTime() >= overlap_end_) overlap_end_ = {};
  auto message = IsOverlapping() ? TakeSequencedMessage() : reader_->ReadMessage(device_);
  if (!message) return message;
  sequencer_.RecordMessage(message->opcode, message->request_id);
  if (message->extras.write_data.size() >= min_large_write_bytes_ &&
      (GetPendingCount() > 0 || device_.IsReadable())) {
    overlap_end_ = GetTime() + kOverlapDuration;
  }
  return message;
}

std::optional<FuseMessageReader::Message> FuseMessageQueue::TakeSequencedMessage() {
  if (overlap_end_ != TimePoint() && GetPendingCount() < kMaxPendingCount &&
      sequencer_.GetActiveReadCount() < FuseDevice::kMaxReadThreadCount && device_.IsReadable()) {
    tasks_.Spawn(ReadOnThread());
  }
  const auto read = sequencer_.TakeMessage();
  if (!read) {
    errno = GetPendingCount() > 0 ? EINPROGRESS : EAGAIN;
    return std::nullopt;
  }
  idle_readers_.push_back(std::exchange(reader_, (*read)->reader));
  return std::move((*read)->message);
}

Task<> FuseMessageQueue::ReadOnThread() {
  if (idle_readers_.empty()) idle_readers_.push_back(std::make_shared<FuseMessageReader>());
  const auto read = std::make_shared<ThreadRead>(std::move(idle_readers_.back()));
  idle_readers_.pop_back();
  const uint64_t ticket = sequencer_.BeginRead();
  co_await device_.RunOnReadThread([read, &device = device_] {
    read->message = read->reader->ReadMessage(device);
    read->error_number = errno;
  });
  sequencer_.EndRead(ticket);
  if (read->message) {
    sequencer_.AddMessage(read->message->request_id, read);
  } else {
    idle_readers_.push_back(read->reader);
    if (read->error_number != EAGAIN) overlap_end_ = {};  // The loop's own read reports it.
  }
  changed_.NotifyAll();
}

Future<> FuseMessageQueue::WaitForMessage() {
  if (!is_watching_device_ && GetPendingCount() == 0) return device_.WaitUntilReadable();
  if (!std::exchange(is_watching_device_, true)) {
    tasks_.Spawn([this, readable = device_.WaitUntilReadable()]() -> Task<> {
      co_await readable;
      is_watching_device_ = false;
      changed_.NotifyAll();
    });
  }
  return changed_.Wait();
}

}  // namespace hivefs
