#include "client/content/file_content.h"

#include "async/wait.h"
#include "client/content/file_reader.h"
#include "client/content/file_writer.h"

namespace hivefs {
namespace {

constexpr size_t kMaxClonedPartCount = 4096;
constexpr int kMaxCloneAttemptCount = 4;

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

// Prepares and offers the chunks of `extents`. Returns one for each, or nullopt if one is deleted.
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

FileContent::FileContent(ContentComponents& components, const Inode& inode)
    : components_(components),
      view_(std::make_shared<FileView>(inode, components.extent_budget)),
      reader_(std::make_unique<FileReader>(components, *view_)) {}

FileContent::~FileContent() = default;

void FileContent::Refresh(const Inode& inode) { view_->Refresh(inode); }

void FileContent::BeginOwnership(const Inode& inode) {
  HIVEFS_CHECK(generation_ == 0 || generation_ == inode.owner.generation);
  view_->Refresh(inode);
  view_->SetOwned(true);
  generation_ = inode.owner.generation;
}

void FileContent::EndOwnership() {
  HIVEFS_CHECK(view_->backlog_bytes == 0, "inode {} has uncommitted changes", view_->GetInode());
  writer_.reset();
  view_->SetOwned(false);
  generation_ = 0;
}

uint64_t FileContent::GetSize() const { return view_->GetSize(); }

uint64_t FileContent::GetContentVersion() const { return view_->GetContentVersion(); }

uint64_t FileContent::GetMappedBytes() const { return view_->GetMappedBytes(); }

bool FileContent::HasUncommittedChanges() const {
  return (writer_ && writer_->IsDirty()) || GetUncommittedSequence() != Sequence{};
}

uint64_t FileContent::GetBacklogBytes() const { return view_->backlog_bytes; }

Task<Result<BufferList>> FileContent::Read(uint64_t offset, size_t length) {
  return reader_->Read(offset, length);
}

Task<Result<uint64_t>> FileContent::Seek(uint64_t offset, int whence) {
  return reader_->Seek(offset, whence);
}

Task<Status> FileContent::WaitForCapacity(uint64_t byte_count) {
  const Semaphore::Permit permit = co_await admission_mutex_.Acquire();
  HIVEFS_CO_TRY(co_await components_.push.WaitForWriteCapacity(view_->backlog_bytes));
  if (byte_count == 0 || !components_.push.uploader.IsPoolFull()) co_return Status();
  co_return Status::FromErrno(ENOSPC, "the pool is full");
}

void FileContent::Write(uint64_t offset, Buffer data, Timestamp time) {
  components_.written_bytes += data.size();
  if (!data.empty()) GetWriter().Write(offset, std::move(data), time);
}

void FileContent::PunchHole(uint64_t offset, uint64_t length, Timestamp time) {
  GetWriter().ApplyChange(WriteOperation{.inode = view_->GetInode(),
                                         .ranges = {{offset, length}},
                                         .time = time,
                                         .needs_rechunk = true});
}

void FileContent::SetAttributes(SetAttributesOperation operation) {
  GetWriter().ApplyChange(std::move(operation));
}

Task<Result<uint64_t>> FileContent::CloneFrom(FileContent& source, CloneRange range, Timestamp time,
                                              InterruptFlag interrupt) {
  const uint64_t begin = std::min(range.source_offset, kMaxFileSize);
  const uint64_t end = begin + std::min(range.length, kMaxFileSize);
  HIVEFS_CO_TRY(co_await WaitForCapacity(0));
  bool has_drained = false;
  for (int attempt_count = 0; attempt_count < kMaxCloneAttemptCount;) {
    auto parts =
        HIVEFS_CO_TRY(co_await source.reader_->ResolveParts(begin, end, kMaxClonedPartCount));
    if (parts.empty()) co_return uint64_t{0};
    // Only a concurrent write to the source shortens the clone.
    const auto uncommitted = std::ranges::find_if(parts, &FilePart::IsUncommittedData);
    if (uncommitted != parts.end() &&
        (!std::exchange(has_drained, true) || uncommitted == parts.begin())) {
      HIVEFS_CO_TRY(co_await source.Drain());
      continue;
    }
    parts.erase(uncommitted, parts.end());
    WriteOperation write = MakeCloneOperation(parts, range);
    write.inode = view_->GetInode();
    write.time = time;
    write.needs_rechunk = write.needs_rechunk || source.view_->NeedsRechunk();
    auto chunks = HIVEFS_CO_TRY(co_await components_.push.AwaitUnlessFailed(
        ReferenceChunks(GetShard(), write.ranges.front().extents)));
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

void FileContent::FinishWriting() {
  if (writer_) writer_->FinishStream();
}

Task<Status> FileContent::Flush() {
  if (!writer_) co_return Status();
  co_return co_await writer_->Flush();
}

Task<Status> FileContent::Sync() {
  HIVEFS_CO_TRY(co_await Flush());
  PushComponents& push = components_.push;
  co_return co_await push.CheckSync(push.journal->SyncThrough(GetUncommittedSequence()));
}

Task<Status> FileContent::Drain() {
  HIVEFS_CO_TRY(co_await Flush());
  co_return co_await GetShard().WaitUntilCommitted(GetUncommittedSequence());
}

FileWriter& FileContent::GetWriter() {
  HIVEFS_CHECK(generation_ != 0, "inode {} is not owned", view_->GetInode());
  if (!writer_) writer_ = std::make_unique<FileWriter>(components_, view_, generation_);
  return *writer_;
}

ShardPipeline& FileContent::GetShard() const {
  return components_.push.GetShard(view_->GetInode());
}

Sequence FileContent::GetUncommittedSequence() const {
  return GetShard().GetUncommittedSequence(view_->GetInode());
}

}  // namespace hivefs
