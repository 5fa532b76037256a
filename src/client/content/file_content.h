#pragma once

#include <functional>
#include <memory>

#include "async/interrupt.h"
#include "async/semaphore.h"
#include "async/task.h"
#include "base/buffer.h"
#include "base/status.h"
#include "client/content/append_call.h"
#include "client/push/commit_waiter.h"
#include "protocol/operations.h"

namespace hivefs {

class FileReader;
class FileView;
class FileWriter;
class RecordPipeline;
class ReserveGuard;
class ShardPipeline;

struct CloneRange {
  uint64_t source_offset = 0;
  uint64_t destination_offset = 0;
  uint64_t length = 0;
};

// The bytes of one regular file: a committed file map, overlaid by this host's uncommitted changes.
//
// A host has at most one for each inode. It keeps that one from BeginOwnership to EndOwnership and
// while one of its tasks runs. Destruction with uncommitted changes equals a crash.
class FileContent {
 public:
  using WriterFactory = std::function<std::unique_ptr<FileWriter>(uint64_t generation)>;

  FileContent(RecordPipeline& pipeline, ReserveGuard& reserve_guard, std::shared_ptr<FileView> view,
              std::unique_ptr<FileReader> reader, WriterFactory make_writer);
  ~FileContent();

  // For a file that is not owned. The next Refresh adopts any version.
  void DiscardVersion();
  // Adopts a later content_version from the hive. Has no effect while the file is owned.
  void Refresh(const Inode& inode);
  // `inode` is the reply that granted the ownership, or the result of MakeInode.
  void BeginOwnership(const Inode& inode);
  // Requires that HasUncommittedChanges() is false.
  void EndOwnership();
  // Ends an ownership that the host has lost, and forgets the uncommitted changes. Until the next
  // BeginOwnership, changes that were in progress have no effect, and their waits fail with EIO.
  void AbandonOwnership();

  uint64_t GetSize() const;
  // Of the cached map. It is not tracked while the file is owned.
  uint64_t GetContentVersion() const;
  // An upper bound if uncommitted changes replace parts of the file map that are not cached.
  uint64_t GetMappedBytes() const;
  bool HasUncommittedChanges() const;
  // Of the last uncommitted record, or {0, 0}.
  Sequence GetUncommittedSequence() const;

  // Returns fewer than `length` bytes only at the end of the file. Waits while the hive is
  // unreachable. Fails with EIO if a chunk is lost, and with ESTALE if the inode is.
  Task<Result<BufferList>> Read(uint64_t offset, size_t length);
  // `whence` is SEEK_DATA or SEEK_HOLE.
  Task<Result<uint64_t>> Seek(uint64_t offset, int whence);

  // Applies backpressure; call it before each Write, PunchHole and SetAttributes. Fails with the
  // pipeline's failure, or with ENOSPC if `byte_count` is not 0 and the pool is full.
  // The stores of a writeback are already accepted, so it continues while the journal has space
  // and ReserveGuard admits it.
  // Concurrent calls return in order, because they may be the parts of one write call.
  Task<Status> WaitForCapacity(uint64_t byte_count, bool is_writeback = false);
  // Replaces WaitForCapacity for a change that ignores the capacity of the journal and the pool.
  Status CheckWritable() const;

  // Changes need the ownership and valid arguments. They are visible at once, and become records in
  // call order within a second. `time` is the new modify and change time.
  void Write(uint64_t offset, Buffer data, Timestamp time);
  // See FileWriter for these two.
  void WriteForCall(uint64_t offset, Buffer data, Timestamp time, std::optional<AppendCall> call);
  void EndAppend();
  void PunchHole(uint64_t offset, uint64_t length, Timestamp time);
  // Any attribute change of the owned file, so that it is ordered with the writes. It truncates or
  // extends the content if operation.size is set.
  void SetAttributes(SetAttributesOperation operation);
  // Copies extents from `source`, which may be this file. It copies the bytes of those that are
  // uncommitted, after one drain if `may_drain`. Returns the copied length, which may be short, and
  // is 0 only at the end of `source`. Needs the hive.
  Task<Result<uint64_t>> CloneFrom(FileContent& source, CloneRange range, Timestamp time,
                                   InterruptFlag interrupt = nullptr, bool may_drain = true);
  // Call when the last writable handle ends: joins a last chunk that forced cuts have divided.
  void FinishWriting();

  // Appends all earlier changes to the journal. Call it before a link, rename or unlink record.
  Task<Status> Flush();
  // Flush, and then waits until the file's records are durable. Touches only the local journal.
  Task<Status> Sync();
  // Flush, and then waits until the file's records are committed.
  Task<Status> Drain(CommitWaiter waiter = CommitWaiter::kApplication);

 private:
  Status CheckNotAbandoned() const;
  Task<Result<uint64_t>> CopyBytes(FileContent& source, CloneRange range, Timestamp time,
                                   InterruptFlag interrupt);
  FileWriter& GetWriter();
  ShardPipeline& GetShard() const;

  RecordPipeline& pipeline_;
  ReserveGuard& reserve_guard_;
  const WriterFactory make_writer_;
  bool is_abandoned_ = false;
  Semaphore admission_mutex_{1};
  std::shared_ptr<FileView> view_;
  std::unique_ptr<FileReader> reader_;
  std::unique_ptr<FileWriter> writer_;  // Created by the first change of an ownership.
};

}  // namespace hivefs
