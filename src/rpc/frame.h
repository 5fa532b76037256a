#pragma once

// The framing of a connection (docs/development/formats/wire.md).

#include <array>
#include <bit>
#include <functional>
#include <span>

#include "base/ids.h"
#include "base/units.h"
#include "io/network.h"
#include "protocol/method.h"
#include "rpc/memory_budget.h"

namespace hivefs {

inline constexpr uint32_t kWireVersion = 3;
inline constexpr size_t kMaxRpcPayloadSize = 64 * kMiB;

enum class RpcFrameType : uint32_t {
  kHello = 0x45564948,  // "HIVE".
  kRefusal = 1,         // Answers a hello with a Status.
  kRequest,
  kReply,
  kErrorReply,
  kAnnouncement,  // A JournalId.
  kPing,
  kPong,
  kProgress,        // The sender is receiving bytes.
  kRelayRequest,    // The address of the node to which the receiver should forward the connection.
  kRelayedPeer,     // From a relay: the Identity of the other end.
  kGroupedRequest,  // A request that the next frame, also a request, belongs with. From level 1.
  kUnconfirmedRequest,  // See RpcEndpoint::SendUnconfirmed. From level 1.
};

struct RpcFrameHeader {
  RpcFrameType type = RpcFrameType::kRequest;
  uint32_t payload_size = 0;
  uint32_t method_id = 0;  // In a hello, the wire version.
  ShardId shard;
  uint64_t call_id = 0;  // 0 in a request that needs no reply.

  bool IsRequest() const {
    return type == RpcFrameType::kRequest || type == RpcFrameType::kGroupedRequest ||
           type == RpcFrameType::kUnconfirmedRequest;
  }
};
static_assert(sizeof(RpcFrameHeader) == 24 && std::endian::native == std::endian::little);

struct OutgoingRpcFrame {
  RpcFrameHeader header;
  BufferList payload;
  std::shared_ptr<RpcMemoryCharge> memory_charge;  // Of a reply, until it is written.
  bool is_grouped = false;                         // Of a call: Method::is_grouped.

  size_t GetWireSize() const { return sizeof(header) + GetTotalSize(payload); }
};

class RpcReplyGroup;

struct IncomingRpcFrame {
  RpcFrameHeader header;
  Buffer payload;
  std::shared_ptr<RpcReplyGroup> reply_group;  // Of a request in a group.
};

OutgoingRpcFrame MakeRequestFrame(ShardId shard, Method method, BufferList request);

// Sets each payload_size, and moves the payloads into the result.
BufferList SerializeRpcFrames(std::span<OutgoingRpcFrame> frames);

// kInvalidArgument if `payload` exceeds kMaxRpcPayloadSize.
Status CheckRpcPayloadSize(const BufferList& payload);

// Reads frames from a stream. Each payload has an allocation of its own.
class RpcFrameReader {
 public:
  // `on_progress` runs whenever bytes arrive.
  RpcFrameReader(Stream& stream, std::function<void()> on_progress)
      : stream_(stream), on_progress_(std::move(on_progress)) {}

  // A malformed header gives kCorruption.
  Task<Result<RpcFrameHeader>> ReadHeader(size_t max_payload_size);
  // One of these two follows each ReadHeader.
  Task<Result<IncomingRpcFrame>> ReadPayload(RpcFrameHeader header);
  Task<Status> DiscardPayload(RpcFrameHeader header);
  Task<Result<IncomingRpcFrame>> ReadFrame(size_t max_payload_size);

 private:
  // Moves staged bytes to the front of `destination`, and returns its unfilled rest.
  std::span<char> CopyStagedBytes(std::span<char> destination);
  Task<Status> ReadExactly(std::span<char> destination);

  Stream& stream_;
  std::function<void()> on_progress_;
  std::array<char, 1024> staging_buffer_{};
  std::string_view staged_bytes_;
};

}  // namespace hivefs
