#pragma once

#include <memory>
#include <optional>
#include <string>

#include "async/task.h"
#include "base/status.h"
#include "client/journal/journal_types.h"
#include "client/journal/reverted_inodes.h"
#include "io/environment.h"

namespace hivefs {

struct JournalOptions {
  std::string path;
  PoolId pool;
  // The file size without the mirror. An existing journal is resized only while it holds no
  // records.
  uint64_t size_bytes = kDefaultJournalBytes;
  // Reserve waits while this many appended bytes are not yet written.
  uint64_t max_buffered_bytes = 32 * kMiB;
  // An appended record is synced after this delay, unless a caller asks earlier.
  Duration sync_delay = 50ms;
  // Compares the file's JournalOrigin with the stored one. It needs a real filesystem.
  bool detects_copies = false;
};

class JournalSpace;

// Ring space for later appends. Destruction returns the unused part. It may outlive the journal.
class JournalReservation {
 public:
  JournalReservation() = default;
  JournalReservation(JournalReservation&& other) noexcept = default;
  JournalReservation& operator=(JournalReservation other) noexcept;
  ~JournalReservation();

 private:
  friend class JournalSpace;

  std::shared_ptr<JournalSpace> space_;
  uint64_t byte_count_ = 0;
};

// A host's write-back log: a ring file of chunks and opaque metadata records
// (docs/development/formats/journal.md). After a crash it holds a prefix of the appended records,
// which includes all synced ones. After a failed write or sync, every Reserve and Sync fails. It
// belongs to one loop, and outlives the tasks that it returns.
class Journal {
 public:
  // Locks the file, creates it if it is absent or blank, recovers it, and durably starts a new
  // mount epoch. Fails with kBusy if it is in use, kFailedPrecondition if it belongs to another
  // pool, kUnsupportedVersion, or kCorruption if it is no journal; the file is then unchanged.
  static Task<Result<std::unique_ptr<Journal>>> Open(Environment& environment,
                                                     JournalOptions options);
  virtual ~Journal() = default;

  virtual JournalId GetId() const = 0;
  virtual uint64_t GetMountEpoch() const = 0;
  // Returns what Open found, once. Those records keep their space until ReleaseBefore.
  virtual JournalRecovery TakeRecovery() = 0;
  // Syncs all appends, and durably starts a new mount epoch. No append may run concurrently.
  virtual Task<Status> AdvanceMountEpoch() = 0;
  // Durably discards all records and continues under `new_id`, in a new mount epoch. No
  // append may run concurrently.
  virtual Task<Status> ResetIdentity(JournalId new_id) = 0;

  // The part of a reservation that one append needs. Most of the overhead is for padding, and
  // becomes available again at the append.
  static constexpr uint64_t GetAppendCost(uint64_t payload_size) { return payload_size + 4608; }
  // At least a quarter of the file size.
  virtual uint64_t GetMaxReservationBytes() const = 0;
  // Waits, first in first out, for `byte_count` bytes: a sum of GetAppendCost values.
  virtual Task<Result<JournalReservation>> Reserve(uint64_t byte_count) = 0;
  // Returns nullopt if Reserve would wait or fail.
  virtual std::optional<JournalReservation> TryReserve(uint64_t byte_count) = 0;

  // Appends keep a reference to the bytes; checksums and the only copy are made on a worker.
  virtual JournalChunkLocation AppendChunk(JournalReservation& reservation, const ChunkHash& hash,
                                           BufferList data) = 0;
  // Assigns the next sequence. `inode` is stored redundantly, to identify a damaged record, and so
  // is `second_inode`, the one that a rename replaces.
  virtual JournalRecordLocation AppendRecord(JournalReservation& reservation, InodeId inode,
                                             Buffer payload, InodeId second_inode = {}) = 0;
  virtual Sequence GetNextSequence() const = 0;

  // Waits until at most `max_unwritten_bytes` are being written, or the journal has failed.
  virtual Task<> WaitForWrites(uint64_t max_unwritten_bytes) = 0;
  // Makes all earlier appends durable. Concurrent callers share the writes and syncs.
  virtual Task<Status> Sync() = 0;
  // The same for the appends up to the record `sequence`; returns at once if they are durable.
  virtual Task<Status> SyncThrough(Sequence sequence) = 0;
  virtual Sequence GetSyncedSequence() const = 0;
  // After a failed write or sync, GetSyncedSequence no longer changes.
  virtual bool HasFailed() const = 0;

  // Works from the moment of the append. Fails with kNotFound if the chunk was released and
  // overwritten, and with kCorruption if its checksum is wrong.
  virtual Task<Result<Buffer>> ReadChunk(JournalChunkLocation location) = 0;
  // A disk's read error can be transient, so it is no damage. After this call, ReadChunk reports
  // the third consecutive one as kCorruption, for the chunks that the journal holds now.
  virtual void AbandonUnreadableChunks() = 0;

  // No later append has a lower position.
  virtual uint64_t GetHeadPosition() const = 0;
  // Frees everything before `position`, which is that of a record or chunk, or a head position. The
  // space is reused once the new tail is synced, which happens in the background.
  virtual void ReleaseBefore(uint64_t position) = 0;
  // Syncs all appends and the tail, so that the next Open finds no released record.
  virtual Task<Status> Checkpoint() = 0;
  // Syncs all appends, and returns to the format that release 0.3.0 reads. Later syncs are slower.
  virtual Task<Status> DisableMirror() = 0;

  // Whether some changes of this host will never commit, and no operator has acknowledged that. The
  // flag survives mounts and changes of the id. It is stored soon, at the latest by a Checkpoint.
  virtual bool HasLostChanges() const = 0;
  virtual void RecordLostChanges(const std::set<InodeId>& reverted_inodes) = 0;
  virtual void AcknowledgeLostChanges() = 0;
  // The inodes given to RecordLostChanges since the acknowledgement, stored like the flag.
  virtual const RevertedInodes& GetRevertedInodes() const = 0;
  virtual void EraseRevertedInode(InodeId inode) = 0;
  // Whether a salvage may have committed skip records in place of some records. ResetIdentity
  // clears it.
  virtual bool HasSkippedRecords() const = 0;
  virtual Task<Status> MarkSkippedRecords() = 0;
  // A shard has registered this mount, so later mounts must keep its nonce.
  virtual void RecordRegistration() = 0;
  // True from the creation of the file until all shards have answered one mount's registration.
  virtual bool IsNew() const = 0;
  // The same, and then until no other mount of the host, except for acknowledged ones, owns an
  // inode.
  virtual bool WatchesOtherJournals() const = 0;
  virtual void RecordCompleteRegistration(bool has_active_journal) = 0;
  // The MountId::GetKey values of the host's other mounts whose loss an operator has acknowledged.
  // The latest 32 are kept, and stored like HasLostChanges.
  virtual std::vector<uint64_t> ListAcknowledgedMounts() const = 0;
  virtual void AcknowledgeMount(uint64_t key) = 0;
  // The highest value given to RaiseLastNodeId, stored like HasLostChanges.
  virtual NodeId GetLastNodeId() const = 0;
  virtual void RaiseLastNodeId(NodeId id) = 0;
  // The last value given to SetRevocationDigest, or 0. It is stored like HasLostChanges.
  virtual uint64_t GetRevocationDigest() const = 0;
  virtual void SetRevocationDigest(uint64_t digest) = 0;

  virtual uint64_t GetCapacityBytes() const = 0;
  virtual uint64_t GetUsedBytes() const = 0;
};

}  // namespace hivefs
