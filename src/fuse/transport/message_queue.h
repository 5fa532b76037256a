#pragma once

#include "fuse/transport/message_reader.h"
#include "fuse/transport/message_sequencer.h"

namespace hivefs {

// Returns the messages of the FUSE device in the kernel's order. The kernel copies a write's data
// in the reading thread, so while large writes queue up, other threads read instead of the loop.
class FuseMessageQueue {
 public:
  FuseMessageQueue(FuseDevice& device, size_t min_large_write_bytes)
      : device_(device), min_large_write_bytes_(min_large_write_bytes) {}

  // The result is valid until the next call. Without one, errno is that of the device, or
  // EINPROGRESS if another thread may have a message.
  std::optional<FuseMessageReader::Message> TakeMessage();
  // Follows EAGAIN or EINPROGRESS. It may complete spuriously.
  Future<> WaitForMessage();
  bool WarmWriteBuffer() { return !IsOverlapping() && reader_->WarmWriteBuffer(); }

 private:
  using ReaderPointer = std::shared_ptr<FuseMessageReader>;

  struct ThreadRead {
    ReaderPointer reader;  // It has the bytes of `message`.
    std::optional<FuseMessageReader::Message> message;
    int error_number = 0;
  };

  size_t GetPendingCount() const {
    return sequencer_.GetActiveReadCount() + sequencer_.GetWaitingCount();
  }
  bool IsOverlapping() const { return GetPendingCount() > 0 || overlap_end_ != TimePoint(); }
  std::optional<FuseMessageReader::Message> TakeSequencedMessage();
  Task<> ReadOnThread();

  FuseDevice& device_;
  const size_t min_large_write_bytes_;
  ReaderPointer reader_ = std::make_shared<FuseMessageReader>();  // Of the last message.
  std::vector<ReaderPointer> idle_readers_;
  MessageSequencer<std::shared_ptr<ThreadRead>> sequencer_;
  TimePoint overlap_end_;  // Until then, each read runs on another thread.
  bool is_watching_device_ = false;
  Notifier changed_;
  TaskScope tasks_;
};

}  // namespace hivefs
