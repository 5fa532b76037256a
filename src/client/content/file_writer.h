#pragma once

#include <deque>
#include <list>
#include <variant>

#include "client/content/append_call.h"
#include "client/content/file_view.h"
#include "client/content/write_chunker.h"
#include "client/content/writer_registry.h"
#include "client/push/push_session.h"

namespace hivefs {

// Carries the changes of one ownership of a file to the journal, in call order:
//
//   open batch -> sealed batches -> chunking -> staged records -> journal
//
// Chunks are pushed as soon as they exist. A staged record is journaled once the hive has confirmed
// all its chunks, or with the bytes of the unconfirmed ones when Flush or the timer demands it.
class FileWriter {
 public:
  FileWriter(Journal& journal, PushSession& session, WriterRegistry& registry, WriteChunker chunker,
             std::shared_ptr<FileView> view, uint64_t generation);
  FileWriter(const FileWriter&) = delete;
  FileWriter& operator=(const FileWriter&) = delete;
  ~FileWriter();

  void Write(uint64_t offset, Buffer data, Timestamp time);
  // Write, for a request of a system call. `call` is set if that may have several requests. The
  // hive hides its bytes until its last request, another call's write, its return, or EndAppend.
  void WriteForCall(uint64_t offset, Buffer data, Timestamp time, std::optional<AppendCall> call);
  // Queues a change that needs no chunking. `chunks` are stored, and there is one for each extent.
  void ApplyChange(Operation operation, PendingChunkList chunks = {});
  void FinishStream();
  void EndAppend();
  // True while the shard's commits wait for this file's next write, or for its call to return.
  bool BlocksCommits() const { return exposure_ && exposure_->BlocksCommits(); }

  uint64_t tail_bytes() const { return tail_bytes_; }
  bool IsDirty() const { return journaled_serial_ < last_serial_ || append_call_.has_value(); }
  // Starts to journal all earlier changes. Fails with ENOSPC while a full pool prevents that.
  Future<Status> Flush();
  // Drops the changes that are not journaled, and fails their flushes. Only destruction may follow.
  void DiscardChanges(const Status& error);

 private:
  void StartFlush(const Promise<Status>& flush);
  void PredictNextFlush();
  void SetAppendCall(std::optional<AppendCall> call);
  void EnqueueExposure();
  Task<> SupersedeWhenDurable(std::shared_ptr<TentativeExposure> exposure);
  Task<> EndAppendIfReturned();
  Task<> MonitorAppendCalls();
  uint64_t StartChange(uint64_t backlog_bytes, bool starts_run = true);
  void ReportUnjournaledChanges();
  uint64_t GetMinBatchBytes() const;
  void SealBatch(StreamCut cut);
  void EnqueueSealed(std::variant<FileWriteBatch, StagedRecord> change);
  Task<> ChunkSealedBatches();
  void LimitTailMemory();
  void StageRecord(StagedRecord record);
  void DemandJournaling(uint64_t serial);
  Task<> JournalStagedRecords();
  Task<Status> JournalRecord(StagedRecord& record);
  void CompleteFlushes();
  void FailFlushesInFullPool();
  Task<> RunTimer();

  Journal& journal_;
  PushSession& session_;
  const std::shared_ptr<PushSession> session_owner_ = session_.shared_from_this();
  WriterRegistry& registry_;
  const std::shared_ptr<FileView> view_;
  ShardPipeline& shard_;
  const uint64_t generation_;
  WriteChunker chunker_;

  uint64_t last_serial_ = 0;
  uint64_t cut_serial_ = 0;  // Changes up to this one become records with no further batch.
  uint64_t staged_serial_ = 0;
  uint64_t demanded_serial_ = 0;   // Changes up to this one do not wait for the hive.
  uint64_t expedited_serial_ = 0;  // The chunks of its record do not wait for a larger batch.
  uint64_t journaled_serial_ = 0;

  std::optional<AppendCall> append_call_;
  Extension<uint64_t> append_offset_;            // Where that call has started.
  std::shared_ptr<TentativeExposure> exposure_;  // Of the record after that call's latest request.
  // Flushes that await the answer whether that call has returned, by id.
  std::map<uint64_t, Promise<Status>> deferred_flushes_;
  uint64_t last_flush_id_ = 0;
  bool is_monitoring_appends_ = false;

  FileWriteBatch open_batch_;
  uint64_t open_batch_cost_ = 0;        // An estimate of its journal space.
  std::optional<uint64_t> stream_end_;  // Where a write continues the stream.
  std::list<std::variant<FileWriteBatch, StagedRecord>> sealed_;  // The first is being chunked.
  std::list<StagedRecord> staged_;                                // The first is being journaled.
  std::multimap<uint64_t, Promise<Status>> flushes_;              // By serial.
  uint64_t tail_bytes_ = 0;  // Its share of WriterRegistry::tail_bytes.
  uint64_t unflushed_bytes_ = 0;
  uint64_t unjournaled_bytes_ = 0;    // Its share of the backlog that no record holds yet.
  std::deque<uint64_t> run_serials_;  // Of the unjournaled changes that start a run.
  UnjournaledChanges reported_changes_;
  Status journal_error_;
  bool is_awaiting_space_ = false;
  bool is_timer_running_ = false;
  Promise<> wakeup_;
  TaskScope scope_;
};

}  // namespace hivefs
