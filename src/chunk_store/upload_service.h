#pragma once

#include <vector>

#include "chunk_store/coding/coded_shard.h"
#include "chunk_store/copy_reader.h"
#include "chunk_store/holder_monitor.h"
#include "chunk_store/replication_pacer.h"
#include "chunk_store/upload_batcher.h"
#include "chunk_store/upload_claims.h"
#include "transfer/chunk_fetcher.h"

namespace hivefs {

// The leader's handling of Offer and Upload for one shard.
class ChunkUploadService {
 public:
  ChunkUploadService(ChunkShardContext& shard, CopyReader& reader, CodedShard& coded);

  Task<Result<OfferReply>> HandleOffer(const Identity& caller, OfferRequest request);
  Task<Result<UploadReply>> HandleUpload(const Identity& caller, UploadRequest request);
  void StopLeading();

 private:
  // Answers from the applied state. It never answers kInFlight.
  Task<Result<std::vector<OfferAnswer>>> LookUpAndRevive(const std::vector<ChunkHash>& hashes);
  // For a caller that drops its bytes: turns kStored into kRepairing if the local copy may be the
  // only one, and is damaged.
  Task<Status> VerifySoleCopies(const Identity& caller, const std::vector<ChunkHash>& hashes,
                                std::vector<OfferAnswer>& answers);
  // Asks other replicas about the kRepairing answers, unless an upload should repair this one.
  Task<> ResolveAbsentChunks(const std::vector<ChunkHash>& hashes, bool has_no_bytes,
                             std::vector<OfferAnswer>& answers);
  Task<Status> ClaimMissingChunks(const Identity& caller, const OfferRequest& request,
                                  std::vector<OfferAnswer>& answers);
  // Fails with kNotLeader as soon as the leadership ends.
  Task<Result<TransferCredit>> AcquireCredit(const Identity& caller, uint64_t byte_count,
                                             uint64_t memory_bytes, TimePoint due_time,
                                             std::optional<TimePoint> replay_deadline = {});

  Task<> AdvanceReplaySchedule();

  // Returns for how long the records waited for others, which ends at `due_time` at the latest.
  Task<Result<Duration>> StoreRecords(const Identity& caller, std::vector<ContainerRecord> records,
                                      TimePoint due_time);
  // Makes verified chunks durable and indexes them. `chunk_bytes` has one segment for each.
  Task<Status> CommitBatch(StoreChunksCommand command, BufferList chunk_bytes);

  ChunkShardContext& shard_;
  CopyReader& reader_;
  CodedShard& coded_;
  HolderMonitor holders_{shard_};
  UploadClaims claims_;
  ChunkFetcher fetcher_{shard_.node.environment, shard_.node.router};
  ReplicationPacer pacer_{shard_.replica};
  UploadBatcher batcher_{shard_.node.upload_credits,
                         std::bind_front(&ChunkUploadService::CommitBatch, this)};
  TimePoint last_replay_deadline_ = TimePoint::min();
  TaskScope schedule_scope_;
};

}  // namespace hivefs
