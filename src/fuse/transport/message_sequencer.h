#pragma once

#include <linux/fuse.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>

namespace hivefs {

// Restores the kernel's order of the messages of overlapping reads. Request ids rise by 2 in that
// order. An id can be missing for good, because the kernel withdraws the request of a killed
// caller. So a message after a gap waits until each read that has overlapped its own has ended.
template <typename Message>
class MessageSequencer {
 public:
  // Returns the ticket for EndRead.
  uint64_t BeginRead() { return *active_tickets_.insert(active_tickets_.end(), next_ticket_++); }
  void EndRead(uint64_t ticket) { active_tickets_.erase(ticket); }
  // Follows EndRead, if that read has returned a message.
  void AddMessage(uint64_t request_id, Message message) {
    waiting_.emplace(request_id, WaitingMessage{std::move(message), next_ticket_});
  }

  // The caller passes the result to RecordMessage.
  std::optional<Message> TakeMessage() {
    if (waiting_.empty()) return std::nullopt;
    const auto& [request_id, first] = *waiting_.begin();
    const bool has_overlap =
        !active_tickets_.empty() && *active_tickets_.begin() < first.end_ticket;
    if (has_overlap && request_id != last_id_ + kIdStep) return std::nullopt;
    return std::move(waiting_.extract(waiting_.begin()).mapped().message);
  }
  // For each dispatched message. INTERRUPT and FORGET overtake the queued requests.
  void RecordMessage(uint32_t opcode, uint64_t request_id) {
    const bool may_overtake =
        opcode == FUSE_INTERRUPT || opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET;
    if (!may_overtake || request_id == last_id_ + kIdStep) last_id_ = request_id;
  }

  size_t GetActiveReadCount() const { return active_tickets_.size(); }
  size_t GetWaitingCount() const { return waiting_.size(); }

 private:
  static constexpr uint64_t kIdStep = 2;

  struct WaitingMessage {
    Message message;
    uint64_t end_ticket = 0;  // Of the first read that has begun after this one's end.
  };

  std::set<uint64_t> active_tickets_;
  std::multimap<uint64_t, WaitingMessage> waiting_;
  uint64_t next_ticket_ = 0;
  uint64_t last_id_ = 0;
};

}  // namespace hivefs
