#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "async/notifier.h"
#include "simulation/environment/simulated_network.h"

namespace hivefs {

// The kernel's state for one end of a connection. It outlives its Stream until all that it sent
// has arrived.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
 public:
  // Returns the streams of `client` and `server`.
  static std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>> CreateStreams(
      SimulatedFabric& fabric, const SimulatedNetwork& client, const SimulatedNetwork& server);

  SimulatedSocket(SimulatedFabric& fabric, const SimulatedNetwork& local,
                  const SimulatedNetwork& remote)
      : fabric_(fabric), local_(local), remote_(remote) {}

  const SimulatedNetwork& local() const { return local_; }
  const SimulatedNetwork& remote() const { return remote_; }
  bool IsFinished() const { return is_closed_ && outgoing_.empty(); }

  Task<Result<size_t>> Read(char* destination, size_t capacity);
  Task<Status> Write(BufferList data);
  // The peer reads what was sent, then an error.
  void Close();
  // Closes this end, discards its buffers and does not inform the peer.
  void Abort();
  void AbortBothEnds();
  // Resumes delivery after a link has healed.
  void ScheduleDelivery();

 private:
  struct Segment {
    Duration arrival_time;
    bool has_passed_link = false;
    Buffer bytes;  // Empty for the end of the stream.
  };

  void SendSegment(Buffer bytes);
  void DeliverSegments();
  void QueuePacketOnLink();
  void ReceiveSegment(Buffer bytes);

  SimulatedFabric& fabric_;
  const SimulatedNetwork& local_;
  const SimulatedNetwork& remote_;
  std::weak_ptr<SimulatedSocket> peer_;
  std::deque<Segment> outgoing_;
  std::deque<Buffer> incoming_;
  size_t unread_bytes_ = 0;  // Written here, and not yet read by the peer.
  bool is_delivery_scheduled_ = false;
  bool is_closed_ = false;
  Notifier readable_;
  Notifier writable_;
};

}  // namespace hivefs
