#include "client/content/file_content.h"

#include "async/wait.h"
#include "client/content/file_reader.h"
#include "client/content/file_writer.h"
#include "client/content/reserve_guard.h"
#include "client/push/record_pipeline.h"

namespace hivefs {
namespace {

constexpr size_t kMaxClonedPartCount = 4096;
constexpr int kMaxCloneAttemptCount = 4;
constexpr uint64_t kMaxCopiedBytes = 1 * kMiB;

WriteOperation MakeCloneOperation(const std::vector<FilePart>& parts, const CloneRange& range) {
  const uint64_t length = parts.back().end - range.source_offset;
  WriteOperation write{.ranges = {{range.destination_offset, length}},
                       .min_size = range.destination_offset + length};
  for (const FilePart& part : parts) {
    if (part.kind == FilePart::Kind::kHole) continue;
    Extent& extent = write.ranges.front().extents.emplace_back(part.extent);
    extent.file_offset += range.destination_offset - range.source_offset;
    write.needs_rechunk = write.needs_rechunk || extent.length != extent.chunk_size;
  }
  return write;
}

// Prepares and offers the chunks of `extents`. Returns one for each, or nullopt if one is lost.
Task<Result<std::optional<PendingChunkList>>> ReferenceChunks(ShardPipeline& shard,
                                                              const std::vector<Extent>& extents) {
  absl::flat_hash_map<ChunkHash, std::shared_ptr<PendingChunk>> chunks_by_hash;
  PendingChunkList chunks;
  PendingChunkList distinct_chunks;
  for (const Extent& extent : extents) {
    std::shared_ptr<PendingChunk>& chunk = chunks_by_hash[extent.hash];
    if (!chunk)
      chunk = distinct_chunks.emplace_back(MakePendingChunk({extent.hash, extent.chunk_size}));
    chunks.push_back(chunk);
  }
  shard.PushChunks(distinct_chunks);
  shard.ExpediteChunks();
  co_await WaitUntilSettled(distinct_chunks);
  if (FindUnstoredChunk(distinct_chunks) != nullptr) co_return std::nullopt;
  co_return chunks;
}

}  // namespace

FileContent::FileContent(RecordPipeline& pipeline, ReserveGuard& reserve_guard,
                         std::shared_ptr<FileView> view, std::unique_ptr<FileReader> reader,
                         WriterFactory make_writer)
    : pipeline_(pipeline),
      reserve_guard_(reserve_guard),
      make_writer_(std::move(make_writer)),
      view_(std::move(view)),
      reader_(std::move(reader)) {}

FileContent::~FileContent() = default;

void FileContent::DiscardVersion() { view_->DiscardChanges(); }

void FileContent::Refresh(const Inode& inode) { view_->Refresh(inode); }

void FileContent::BeginOwnership(const Inode& inode) {
  HIVEFS_CHECK(view_->GetOwnedGeneration() == 0 ||
               view_->GetOwnedGeneration() == inode.owner.generation);
  view_->Refresh(inode);
  view_->SetOwnedGeneration(inode.owner.generation);
  is_abandoned_ = false;
}

void FileContent::EndOwnership() {
  HIVEFS_CHECK(view_->backlog_bytes == 0, "inode {} has uncommitted changes", view_->GetInode());
  writer_.reset();
  view_->SetOwnedGeneration(0);
}

void FileContent::AbandonOwnership() {
  is_abandoned_ = true;
  if (writer_) writer_->DiscardChanges(CheckNotAbandoned());
  view_->DiscardChanges();
  EndOwnership();
}

Status FileContent::CheckNotAbandoned() const {
  if (!is_abandoned_) return {};
  return Status::FromErrno(EIO,
                           fmt::format("the ownership of inode {} is lost", view_->GetInode()));
}

uint64_t FileContent::GetSize() const { return view_->GetSize(); }

uint64_t FileContent::GetContentVersion() const { return view_->GetContentVersion(); }

uint64_t FileContent::GetMappedBytes() const { return view_->GetMappedBytes(); }

bool FileContent::HasUncommittedChanges() const {
  return (writer_ && writer_->IsDirty()) || GetUncommittedSequence() != Sequence{};
}

Task<Result<BufferList>> FileContent::Read(uint64_t offset, size_t length) {
  return reader_->Read(offset, length);
}

Task<Result<uint64_t>> FileContent::Seek(uint64_t offset, int whence) {
  return reader_->Seek(offset, whence);
}

Task<Status> FileContent::WaitForCapacity(uint64_t byte_count, bool is_writeback) {
  const Semaphore::Permit permit = co_await admission_mutex_.Acquire();
  const auto blocks_commits = [this] { return writer_ && writer_->BlocksCommits(); };
  // The next chunk can include the end of the stream, which is then journaled again.
  const uint64_t journal_bytes = byte_count + (writer_ ? writer_->tail_bytes() : 0);
  HIVEFS_CO_TRY(co_await pipeline_.session().WaitForWriteCapacity(
      GetShard(), view_->backlog_bytes, journal_bytes, blocks_commits, is_writeback));
  HIVEFS_CO_TRY(CheckNotAbandoned());
  if (byte_count == 0) co_return Status();
  HIVEFS_CO_TRY(co_await reserve_guard_.AdmitBytes(byte_count, is_writeback));
  // Zeros split extents, but make no Offer that could report a full pool.
  HIVEFS_CO_TRY(co_await pipeline_.CheckMetadataSpace(view_->GetInode()));
  co_return CheckNotAbandoned();
}

Status FileContent::CheckWritable() const {
  HIVEFS_TRY(pipeline_.session().failure().status());
  return CheckNotAbandoned();
}

void FileContent::Write(uint64_t offset, Buffer data, Timestamp time) {
  if (!data.empty() && !is_abandoned_) GetWriter().Write(offset, std::move(data), time);
}

void FileContent::WriteForCall(uint64_t offset, Buffer data, Timestamp time,
                               std::optional<AppendCall> call) {
  if (!is_abandoned_) GetWriter().WriteForCall(offset, std::move(data), time, std::move(call));
}

void FileContent::EndAppend() {
  if (writer_) writer_->EndAppend();
}

void FileContent::PunchHole(uint64_t offset, uint64_t length, Timestamp time) {
  if (is_abandoned_) return;
  GetWriter().ApplyChange(WriteOperation{.inode = view_->GetInode(),
                                         .ranges = {{offset, length}},
                                         .time = time,
                                         .needs_rechunk = true});
}

void FileContent::SetAttributes(SetAttributesOperation operation) {
  if (!is_abandoned_) GetWriter().ApplyChange(std::move(operation));
}

Task<Result<uint64_t>> FileContent::CloneFrom(FileContent& source, CloneRange range, Timestamp time,
                                              InterruptFlag interrupt, bool may_drain) {
  const uint64_t begin = std::min(range.source_offset, kMaxFileSize);
  const uint64_t end = begin + std::min(range.length, kMaxFileSize);
  HIVEFS_CO_TRY(co_await pipeline_.CheckMetadataSpace(view_->GetInode()));
  HIVEFS_CO_TRY(co_await WaitForCapacity(0));
  const uint64_t generation = view_->GetOwnedGeneration();
  for (int attempt_count = 0; attempt_count < kMaxCloneAttemptCount;) {
    auto parts =
        HIVEFS_CO_TRY(co_await source.reader_->ResolveParts(begin, end, kMaxClonedPartCount));
    if (parts.empty()) co_return uint64_t{0};
    const auto uncommitted = std::ranges::find_if(parts, &FilePart::IsUncommittedData);
    if (uncommitted != parts.end() && std::exchange(may_drain, false)) {
      HIVEFS_CO_TRY(co_await pipeline_.AwaitUnlessOutOfSpace(source.Drain()));
      continue;
    }
    // A writer can replace these bytes during each drain.
    if (uncommitted == parts.begin()) {
      const auto committed = std::ranges::find_if_not(parts, &FilePart::IsUncommittedData);
      range.length = std::min(std::prev(committed)->end - begin, kMaxCopiedBytes);
      co_return co_await CopyBytes(source, range, time, interrupt);
    }
    parts.erase(uncommitted, parts.end());
    WriteOperation write = MakeCloneOperation(parts, range);
    write.inode = view_->GetInode();
    write.time = time;
    // The start and the end of `source` force chunk boundaries, which are wrong anywhere else.
    write.needs_rechunk = write.needs_rechunk || source.view_->NeedsRechunk() ||
                          range.destination_offset != range.source_offset ||
                          GetSize() > source.GetSize();
    auto chunks = HIVEFS_CO_TRY(co_await pipeline_.session().failure().AwaitUnlessFailed(
        ReferenceChunks(GetShard(), write.ranges.front().extents)));
    if (view_->GetOwnedGeneration() != generation)
      co_return Status::FromErrno(EIO, "the ownership is lost");
    if (chunks) {
      HIVEFS_CO_TRY(BeginCommit(interrupt));
      GetWriter().ApplyChange(std::move(write), *std::move(chunks));
      co_return parts.back().end - begin;
    }
    source.view_->DropCommittedMap();
    ++attempt_count;
  }
  co_return Status::FromErrno(
      EIO, fmt::format("inode {} names a chunk that the hive lacks", source.view_->GetInode()));
}

Task<Result<uint64_t>> FileContent::CopyBytes(FileContent& source, CloneRange range, Timestamp time,
                                              InterruptFlag interrupt) {
  const uint64_t generation = view_->GetOwnedGeneration();
  HIVEFS_CO_TRY(co_await WaitForCapacity(range.length));
  Buffer data = JoinBuffers(HIVEFS_CO_TRY(co_await source.Read(range.source_offset, range.length)));
  if (view_->GetOwnedGeneration() != generation) {
    co_return Status::FromErrno(EIO, "the ownership is lost");
  }
  HIVEFS_CO_TRY(BeginCommit(interrupt));
  const uint64_t length = data.size();
  Write(range.destination_offset, std::move(data), time);
  co_return length;
}

void FileContent::FinishWriting() {
  EndAppend();
  if (writer_) writer_->FinishStream();
}

Task<Status> FileContent::Flush() {
  if (!writer_) co_return Status();
  co_return co_await writer_->Flush();
}

Task<Status> FileContent::Sync() {
  HIVEFS_CO_TRY(co_await Flush());
  HIVEFS_CO_TRY(co_await pipeline_.WaitUntilDurable(GetUncommittedSequence()));
  co_return CheckNotAbandoned();
}

Task<Status> FileContent::Drain(CommitWaiter waiter) {
  HIVEFS_CO_TRY(co_await Flush());
  co_return co_await GetShard().WaitUntilCommitted(GetUncommittedSequence(), waiter);
}

FileWriter& FileContent::GetWriter() {
  HIVEFS_CHECK(view_->GetOwnedGeneration() != 0, "inode {} is not owned", view_->GetInode());
  if (!writer_) writer_ = make_writer_(view_->GetOwnedGeneration());
  return *writer_;
}

ShardPipeline& FileContent::GetShard() const {
  return pipeline_.session().GetShard(view_->GetInode());
}

Sequence FileContent::GetUncommittedSequence() const {
  return GetShard().GetUncommittedSequence(view_->GetInode());
}

}  // namespace hivefs
