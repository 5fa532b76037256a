#pragma once

// The requests that store and read chunks. One that addresses a chunk shard has only hashes of
// that shard. Hosts send them through transfer/.

#include <vector>

#include "base/buffer.h"
#include "base/codec.h"
#include "base/ids.h"
#include "base/units.h"
#include "chunking/compression.h"
#include "protocol/method.h"

namespace hivefs {

// The limits of one request. The byte limit applies to uploads and to read replies.
inline constexpr size_t kMaxRequestChunkCount = 4096;
inline constexpr size_t kMaxRequestChunkBytes = 4 * kMiB;
inline constexpr size_t kMaxNodeReadChunkCount = 32;
inline constexpr uint32_t kMaxUploadDelayMs = 256;
inline constexpr Duration kExpeditedReplayDuration = 2s;

struct ChunkDescriptor {
  ChunkHash hash;
  uint32_t size = 0;  // Uncompressed.
};

// Identifies the stored bytes of a whole chunk. One hash has several encodings, because hosts and
// releases compress differently, and only fragments of the same encoding can be joined.
struct ChunkEncoding {
  Compression compression{};
  uint32_t stored_size = 0;
  uint32_t checksum = 0;  // CRC32C.

  bool operator==(const ChunkEncoding&) const = default;
};

// One part of an erasure-coded chunk: docs/development/formats/fragments.md.
struct FragmentId {
  ChunkEncoding encoding;
  uint8_t data_count = 0;
  uint8_t index = 0;  // Parity from `data_count` on.

  bool operator==(const FragmentId&) const = default;
};

// A chunk in the form in which it is sent and stored.
struct EncodedChunk {
  ChunkDescriptor descriptor;
  Compression compression{};
  Buffer bytes;
  Extension<FragmentId> fragment;  // If set, `bytes` are only this fragment.
};

// Assigns the records of a chunk to the positions of its erasure-coded shard.
struct ChunkLayout {
  // A bit for each position with a whole copy. If 0, each position has a fragment of `encoding`.
  uint32_t copy_positions = 0;
  ChunkEncoding encoding;

  bool operator==(const ChunkLayout&) const = default;
};

enum class OfferAnswer : uint8_t {
  kStored,     // A majority has synced the bytes, and the chunk is not condemned.
  kMissing,    // Not in the index.
  kInFlight,   // Another upload of the chunk is expected or running.
  kRepairing,  // In the index, but the leader lacks the bytes.
  kLost,       // In the index, but a read fails because no replica has an intact copy.
};

struct OfferReply {
  std::vector<OfferAnswer> answers;
  bool is_pool_full = false;  // Only the reserve for data that is already journaled remains.
  // While many hosts wait for the node's upload credits: the bytes per second that each gets.
  Extension<uint64_t> fair_upload_rate;
};

// A linearizable read on the leader, which revives condemned chunks.
struct OfferRequest {
  static constexpr Method kMethod{.name = "chunk.Offer",
                                  .allowed_roles = kWriterRoles | kAdminRoles,
                                  .retries_on_slow_node = true,
                                  .is_grouped = true};
  using Reply = OfferReply;

  std::vector<ChunkDescriptor> chunks;
  // A random non-zero value announces an upload of the missing and repairing chunks. The reply then
  // waits for upload credits, and other callers briefly get kInFlight for those chunks. Its
  // kMissing answers need not be linearizable.
  uint64_t claim_id = 0;
  bool waits_for_uploads = false;  // First waits briefly for chunks that are in flight.
  bool is_replay = false;          // The caller is replaying its journal.
  uint32_t age_ms = 0;             // Since the chunks were written.
  // With claim_id: 0, or at least the PrepareReply::gc_epoch of each chunk. It lets the leader
  // answer without confirming its leadership (journal/decisions/133-offers-without-a-barrier.md).
  uint64_t prepare_epoch = 0;
  // The caller cannot upload. A chunk that the leader lacks is then kStored if another replica has
  // it, kLost if none has, and kRepairing only while a replica that may have it is unreachable.
  bool has_no_bytes = false;
  // With is_replay: for how long the node may delay the replay while it serves other hosts.
  Extension<uint32_t> replay_spare_ms;
};

// To a node (ShardId 0), with no reply. A caller waits for the sender's replay, so the sender's
// Offers count as overdue for kExpeditedReplayDuration, also those that already wait.
struct ExpediteReplayRequest {
  static constexpr Method kMethod{
      .name = "chunk.ExpediteReplay", .allowed_roles = kWriterRoles, .min_level = kLevel1};
  using Reply = EmptyReply;
};

struct UploadReply {
  bool is_pool_full = false;
};

// On success every chunk is kStored. Fails with kInvalidArgument if bytes do not match their hash,
// and with kNoSpace once the reserve is used up.
struct UploadRequest {
  static constexpr Method kMethod{.name = "chunk.Upload",
                                  .allowed_roles = kWriterRoles | kAdminRoles,
                                  .channel = Channel::kBulk,
                                  .control_fallback_bytes = 68 * kKiB,
                                  .min_bulk_bytes = 20 * kKiB,
                                  .retries_on_slow_node = true,
                                  .is_grouped = true};
  using Reply = UploadReply;

  std::vector<EncodedChunk> chunks;
  // Nobody awaits the chunks, so the leader may wait this long for others to share their log entry.
  Extension<uint32_t> max_delay_ms;
};

struct ReadChunksReply {
  // One for each of a non-empty prefix of the hashes, with no bytes if the replica has no intact
  // copy.
  std::vector<EncodedChunk> chunks;
  uint64_t map_version = 0;    // A newer map may name other replicas.
  bool has_io_errors = false;  // A copy could not be read, and may be intact.
  NodeId node;                 // The one that answers.
};

// Any replica answers.
struct ReadChunksRequest {
  static constexpr Method kMethod{.name = "chunk.Read",
                                  .allowed_roles = kAllRoles,
                                  .channel = Channel::kBulk,
                                  .control_fallback_bytes = 4 * sizeof(ChunkHash),
                                  .is_grouped = true};
  using Reply = ReadChunksReply;

  std::vector<ChunkHash> hashes;
  bool verifies_hashes = false;  // Bypasses the cache, and checks hashes as well as checksums.
  // For an erasure-coded shard. The caller asks the positions of SelectReadPositions, of which only
  // the first with a whole copy sends it.
  Extension<uint32_t> avoided_positions;
};

struct ReadNodeChunksReply {
  // One for each hash, with no bytes unless the node has read a record of it.
  std::vector<EncodedChunk> chunks;
  bool has_timed_out = false;  // Some shard was too slow to wait for.
};

// To a node (ShardId 0), for chunks of any of its shards. Each shard answers as for a
// ReadChunksRequest that avoids no position. The absence of a record proves nothing.
struct ReadNodeChunksRequest {
  static constexpr Method kMethod{.name = "chunk.ReadFromNode",
                                  .allowed_roles = ReadChunksRequest::kMethod.allowed_roles,
                                  .channel = Channel::kBulk,
                                  .min_level = kLevel1};
  using Reply = ReadNodeChunksReply;

  std::vector<ChunkHash> hashes;  // At most kMaxNodeReadChunkCount.
};

struct ChunkIndexEntry {
  uint32_t size = 0;             // 0 if the chunk is not stored; a Prepare may still reference it.
  int64_t reference_count = 0;   // As of the last delivered epoch.
  uint64_t condemned_epoch = 0;  // 0 if not condemned.
  // The chunk's batch in the queue of new chunks. 0 after its first delta or sweep.
  uint64_t upload_batch = 0;
  Extension<ChunkLayout> layout;  // Of a stored chunk in an erasure-coded shard.
};

struct LookupChunksReply {
  std::vector<ChunkIndexEntry> entries;
};

// A linearizable read on the leader that changes nothing.
struct LookupChunksRequest {
  static constexpr Method kMethod{"chunk.Lookup", kAllRoles};
  using Reply = LookupChunksReply;

  std::vector<ChunkHash> hashes;
};

}  // namespace hivefs
