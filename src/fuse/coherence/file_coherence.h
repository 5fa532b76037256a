#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>
#include <ranges>

#include "client/filesystem.h"
#include "fuse/coherence/file_updater.h"
#include "fuse/coherence/position_guard.h"
#include "fuse/coherence/withdrawn_request_counter.h"
#include "fuse/coherence/writeback_errors.h"

namespace hivefs {

// Passes the requests on regular files to the Filesystem, and reports their effects to each file's
// KernelFile. A method that precedes a reply requires that reply before its caller next suspends.
// Methods that take a node do nothing if it is no regular file.
class FileCoherence final : public KernelFileCache {
 public:
  // The node of a request, and the handle and the thread that it names, if any.
  struct Call {
    KernelNodeId node;
    FileHandleId handle;
    pid_t thread_id = 0;
    // Is called before an error reply. A cancelled request is answered while its handler continues,
    // and its caller then releases its locks.
    std::function<void()>* on_error_reply = nullptr;

    // Sets that callback until the result is destroyed.
    [[nodiscard]] auto WatchCancellation(std::function<void()> callback) const {
      *on_error_reply = std::move(callback);
      return absl::Cleanup([slot = on_error_reply] { *slot = nullptr; });
    }
  };

  FileCoherence(Filesystem& filesystem, FuseDevice& device);
  ~FileCoherence() override { Stop(); }
  // No further notification or system call starts.
  void Stop();
  // Of the FUSE protocol.
  void SetKernelMinorVersion(uint32_t version) { kernel_minor_version_ = version; }
  // Without FUSE_ASYNC_DIO, the caller of each direct request awaits its reply. Precedes INIT.
  void SetSynchronousDirectIo(bool is_enabled) { has_synchronous_direct_io_ = is_enabled; }
  bool HasSynchronousDirectIo() const { return has_synchronous_direct_io_; }

  bool RecordRemoteChange(InodeId inode, uint64_t size, bool is_rewritten) override;
  bool RetireMappedNode(InodeId inode) override;
  Task<bool> FinishWrites(InodeId inode) override;
  Task<bool> ReloadPermissions(KernelNodeId id, Attributes expected) override;
  bool MayHaveQueuedRequest(TimePoint time) const override { return backlog_time_ <= time; }
  void RecordEmptyQueue() { backlog_time_ = kNoDeadline; }
  bool HasWriter(KernelNodeId id);
  bool IsOpen(KernelNodeId id) const { return open_nodes_.contains(id); }
  auto ListOpenNodes() const { return std::views::keys(open_nodes_); }

  // For each request, before its handler.
  void RecordRequest(const Call& call, uint32_t opcode);
  // Follows NodeTable::RemoveLookups, which has returned `is_last`.
  void Forget(KernelNodeId id, bool is_last);
  // Precedes each reply with attributes. Returns false if it has made the kernel discard them;
  // the reply may then not be cached.
  bool PrepareAttributeReply(KernelNodeId id, Attributes& attributes, bool is_entry);
  std::optional<uint64_t> GetKnownSize(KernelNodeId id) {
    const FileNodePointer node = nodes_.Find(id);
    return node ? node->file.GetKnownSize() : std::nullopt;
  }
  // Replies are discarded while GetKnownSize has no result. This starts to end that state.
  Task<> DetermineSize(KernelNodeId id);
  // True if the kernel must not cache the node's attributes, so that each read call beyond the size
  // sends a GETATTR request.
  bool TracksReaders(KernelNodeId id) const;
  // Precedes the reply to a GETATTR request, which may be part of a read call.
  void RecordReader(const Call& call);
  // For GETATTR, after the host has read the attributes. Returns true if it had to wait.
  Task<Result<bool>> UpdateSize(Call call);
  // Follows UpdateSize for a stat, which must not report bytes of a write before reads can reach
  // them. Returns the kernel's size if such a write may be in progress.
  Task<Result<std::optional<uint64_t>>> ProbeReadableSize(KernelNodeId id);
  // Runs while a GETATTR request waits for the size, and lets that rise if its caller holds the
  // inode lock. If that is unknown, it ends once the request must be answered without the size.
  Task<Status> WatchLockHolder(Call call);
  // Precedes a LOOKUP. After ESTALE from WatchLockHolder, the repeated call would otherwise take
  // the inode lock again before the mount does.
  Task<> WaitForGrowthAfterRestart(pid_t thread_id);
  // Runs the `handler` of a request whose caller holds the inode lock, and is in no write call.
  Task<Status> RunUnderInodeLock(Call call, Task<Status> handler);
  // Precedes the reply to SETATTR or LINK, whose size the kernel applies unconditionally. It may
  // change `reply`.
  Task<> AssignSize(Call call, AttributeReply& reply, bool is_truncation);

  // Precedes the reply to CREATE, which assigns a size without the inode lock.
  Status PrepareCreatedNode(InodeId inode);
  // Precedes the reply to OPEN or CREATE. It may change `reply`. RemoveHandle also follows an
  // error.
  Task<Status> AddHandle(KernelNodeId id, OpenReply& reply, int flags, pid_t thread_id);
  void RemoveHandle(const Call& call);
  // For each message of the kernel, in their order.
  void RecordMessage(uint32_t opcode, uint64_t request_id) {
    withdrawn_requests_.RecordMessage(opcode, request_id);
  }
  // True if the pages may have bytes of a write through this handle whose request was withdrawn.
  bool MayHaveWithdrawnWrite(const Call& call);
  Task<> DropWithdrawnWrite(KernelNodeId id);
  // True if a drop of the node's pages may be waiting for an unanswered write or truncation.
  bool MayBlockDrops(KernelNodeId id);
  // For a READ request that fills pages.
  Task<Result<BufferList>> ReadPages(Call call, FileRange range);
  Task<Status> SetLock(Call call, Caller caller, FileLock lock, bool wait);

  // True if a cached append that took the inode lock now could take a size that is about to rise.
  bool IsRaisingSize(KernelNodeId id);
  // True if a write without O_APPEND may be an append at the wrong offset.
  bool HasOutdatedSizes(KernelNodeId id);
  // After a failed direct write beyond its size, the kernel truncates the file to that `size`, and
  // ignores the result. An ftruncate sends the same request, so a truncation to an outdated size
  // fails with EINTR unless /proc proves that call. After a success, the caller
  // must apply the truncation before it suspends.
  Task<Status> AdmitTruncation(Call call, uint64_t size, InterruptFlag interrupt);
  Task<Status> Write(Call call, uint64_t offset, Buffer data, WriteFlags flags);
  Task<Status> Allocate(Call call, int mode, FileRange range, InterruptFlag interrupt,
                        ChangePreparation prepare);
  // `call` names the destination. After EOPNOTSUPP, the kernel copies through its pages.
  Task<Result<uint64_t>> CopyFileRange(Call call, CopyRange copy, InterruptFlag interrupt,
                                       ChangePreparation prepare);
  WritebackErrors& writeback_errors() { return writeback_errors_; }

  bool IsDirectHandle(const Call& call) const;
  // PositionGuard::AdmitRequest, if the handle needs it with the current `open_flags`.
  Task<Result<bool>> AdmitOffset(Call call, FileRange range, int open_flags, bool is_write);
  PositionGuard& positions() { return positions_; }
  // True if the kernel may have stores to a mapping that no request has shown yet.
  bool MayHaveDirtyPages(KernelNodeId id) const;
  // Waits until the host has answered the writeback of each earlier store to `range`. The caller of
  // the request may hold the inode lock. Returns false if the mount cannot open its node.
  Task<bool> WriteBackStores(Call call, FileRange range);
  // The same for a READ request of a direct handle.
  Task<> PrepareDirectRead(KernelNodeId id, FileRange range);
  // The same for all open files. It breaks their write leases, and waits for the end of those.
  Task<Status> WriteBackAllStores();
  // Directly precedes Filesystem::SetAttributes.
  Task<Status> PrepareAttributeChange(Call call, AttributeChange change, InterruptFlag interrupt);
  // Replaces AddHandle for an OPEN request, whose node may be mapped or the target of a copy.
  Task<Status> AddOpenedHandle(KernelNodeId id, OpenReply& reply, int flags, pid_t thread_id);

  // For the requests of NodeAccess.
  uint64_t AddBarrierHandle(KernelNodeId id);
  std::optional<uint64_t> GetLoweredSize(KernelNodeId id);
  Task<> HoldInodeLock(KernelNodeId id);
  Status AcceptPageFill(KernelNodeId id);

 private:
  struct WriteCall;

  // A call that needs a lower size fails with ESTALE once the kernel has refused it for this long.
  static constexpr Duration kRefusedSizeTimeout = 5s;

  bool IsRetired(const FileNode& node) const { return table_.IsRetired(node.id); }
  void ScheduleConfirmation(const FileNodePointer& node);
  Task<Result<bool>> UpdateForOpen(FileNodePointer node, pid_t thread_id);
  Task<Status> WaitForSize(FileNodePointer node, FileHandleId handle);
  Task<> PrepareTruncationReply(FileNodePointer node, uint64_t size);
  Task<> CorrectSize(FileNodePointer node, InterruptFlag interrupt);
  Task<Status> SyncWrite(FileNodePointer node, FileHandleId handle);
  Task<> HideWaitingWrite(WriteCall& write, bool is_owned);
  Task<> UnblockUpdates(WriteCall& write);
  Task<Status> ApplyWrite(WriteCall& write, FileHandleId handle, Buffer data, WriteFlags flags);
  Task<Status> ApplyWriteback(WriteCall& write, FileHandleId handle, Buffer data, WriteFlags flags);
  Task<Result<bool>> IsAppend(WriteCall& write);
  Task<bool> IsPlainWrite(WriteCall& write);
  Task<bool> IsFtruncate(Call call, FileNodePointer node, uint64_t size);
  Task<std::optional<AppendCall>> FindAppendCall(WriteCall& write, FileHandleId handle);
  Task<> FinishWrite(WriteCall& write);
  Task<> FinishRefusedWrite(WriteCall& write);
  Task<> FinishUncachedChange(FileNodePointer node, FileRange range, uint64_t old_size);
  Task<> FinishRangeChange(FileNodePointer node, pid_t thread_id, FileRange range, bool may_extend);
  Task<> DropChangingPages(FileNodePointer node, FileRange range);
  Task<> UpdateModifyTime(FileNodePointer node);
  // `lock_holder` is the waiting thread, if that may hold the inode lock.
  Task<NodeAccess::WritebackResult> WriteBackRange(FileNodePointer node, FileRange range,
                                                   std::optional<pid_t> lock_holder);
  Task<NodeAccess::WritebackResult> WaitForWritebackRequests(FileNodePointer node, FileRange range,
                                                             std::optional<pid_t> lock_holder);
  Task<> RefreshOpenFiles();

  Filesystem& filesystem_;
  FuseDevice& device_;
  NodeTable& table_ = filesystem_.GetNodeTable();
  FileNodes nodes_{table_};
  std::map<KernelNodeId, FileNodePointer> open_nodes_;
  WritebackErrors writeback_errors_;
  PositionGuard positions_{device_.GetNodeAccess()};
  WithdrawnRequestCounter withdrawn_requests_;
  uint64_t barrier_count_ = 0;
  TimePoint backlog_time_ = kNoDeadline;  // Of the first WRITE since the kernel's queue was empty.
  uint32_t kernel_minor_version_ = 0;
  bool has_synchronous_direct_io_ = false;
  Call last_restarted_call_;
  FileUpdater updater_{filesystem_, device_};
  TaskScope tasks_;
};

}  // namespace hivefs
