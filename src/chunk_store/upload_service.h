#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "async/semaphore.h"
#include "chunk_store/coding/coded_shard.h"
#include "chunk_store/copy_reader.h"
#include "chunk_store/holder_monitor.h"
#include "chunk_store/replication_pacer.h"
#include "chunk_store/upload_claims.h"
#include "transfer/chunk_fetcher.h"

namespace hivefs {

// The leader's handling of Offer and Upload for one shard.
class ChunkUploadService {
 public:
  // `coded` is nullptr in a replicated pool.
  ChunkUploadService(ChunkShardContext& shard, CopyReader& reader, CodedShard* coded);

  Task<Result<OfferReply>> HandleOffer(const Identity& caller, OfferRequest request);
  Task<Result<UploadReply>> HandleUpload(const Identity& caller, UploadRequest request);

 private:
  // One log entry, which merges concurrent uploads.
  struct Proposal {
    StoreChunksCommand command;
    BufferList attachment;
    uint64_t byte_count = 0;
    std::optional<Status> outcome;
    Notifier finished;
  };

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

  Task<Status> StoreRecords(const Identity& caller, std::vector<ContainerRecord> records);
  std::shared_ptr<Proposal> AddToProposal(const ContainerRecord& record);
  Task<> RunProposal(std::shared_ptr<Proposal> proposal);
  // Makes verified chunks durable and indexes them. `chunk_bytes` has one segment for each.
  Task<Status> CommitBatch(StoreChunksCommand command, BufferList chunk_bytes);

  ChunkShardContext& shard_;
  CopyReader& reader_;
  CodedShard* const coded_;
  HolderMonitor holders_{shard_};
  UploadClaims claims_;
  ChunkFetcher fetcher_{shard_.node.environment, shard_.node.router};
  Semaphore proposal_slots_;
  ReplicationPacer pacer_{shard_.replica};
  std::shared_ptr<Proposal> open_proposal_;
  absl::flat_hash_map<ChunkHash, std::shared_ptr<Proposal>> proposals_;
  uint64_t finished_upload_count_ = 0;
  TaskScope scope_;
};

}  // namespace hivefs
