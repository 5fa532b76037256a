// The two live nodes of one inode. Each follows the other's changes as it follows another host's.

#include <fcntl.h>

#include "async/wait.h"
#include "fuse/coherence/file_coherence.h"

namespace hivefs {
namespace {

// The report needs the inode lock, whose holder may be waiting for the reporter's reply.
constexpr Duration kModificationReportTimeout = 250ms;
constexpr Duration kRepeatedOpenTimeout = 250ms;
constexpr Duration kRepeatedOpenPollInterval = 1ms;

using Handle = KernelFile::Handle;

}  // namespace

FileNodePointer FileCoherence::FindOtherNode(const FileNode& node) {
  const KernelNodeId twin = table_.FindTwin(node.inode);
  if (!twin || IsRetired(node)) return nullptr;
  return nodes_.Find(node.id == twin ? table_.GetCurrentNode(node.inode) : twin);
}

std::vector<FileNodePointer> FileCoherence::ListLiveNodes(InodeId inode) {
  std::vector<FileNodePointer> live_nodes;
  for (const KernelNodeId id : {table_.GetCurrentNode(inode), table_.FindTwin(inode)}) {
    if (FileNodePointer node = nodes_.Find(id)) live_nodes.push_back(std::move(node));
  }
  return live_nodes;
}

Task<Result<OpenRouter::OpenPointer>> FileCoherence::BeginOpen(Call call, int flags,
                                                               bool may_restart) {
  const InodeId inode = table_.GetInode(call.node);
  // The kernel makes this check for one node only.
  const FileNodePointer node = table_.FindTwin(inode) ? nodes_.Find(call.node) : nullptr;
  if (const FileNodePointer other = node ? FindOtherNode(*node) : nullptr) {
    if (((flags & kExecuteFlag) != 0 && other->file.HasHandle(&Handle::is_writable)) ||
        ((flags & O_ACCMODE) != O_RDONLY && other->file.HasHandle(&Handle::is_executable))) {
      co_return Status::FromErrno(ETXTBSY);
    }
  }
  const OpenRouter::Open parameters{table_.GetCurrentNode(inode), table_.IsTwin(call.node), flags,
                                    call.thread_id, may_restart};
  const TimePoint deadline = GetTime() + kRepeatedOpenTimeout;
  while (may_restart && router_.IsAmbiguous(parameters) && GetTime() < deadline) {
    co_await SleepFor(kRepeatedOpenPollInterval);
  }
  const OpenRouter::OpenPointer open = router_.AddOpen(parameters, GetTime());
  HIVEFS_CO_TRY(RouteOpen(open, /*lacks_ownership=*/false));
  if ((flags & O_TRUNC) != 0) open->may_restart = false;
  co_return open;
}

Status FileCoherence::RouteOpen(const OpenRouter::OpenPointer& open, bool lacks_ownership) {
  const bool is_admitted = router_.RouteOpen(open, lacks_ownership, GetTime());
  return is_admitted ? Status() : Status::FromErrno(ESTALE, "the open needs the other node");
}

bool FileCoherence::SelectsTwin(InodeId inode, pid_t thread_id) const {
  return router_.SelectsTwin(table_.GetCurrentNode(inode), thread_id, GetTime());
}

Task<ContentChange> FileCoherence::BeginChange(KernelNodeId id, bool is_append) {
  const FileNodePointer node = nodes_.Find(id);
  if (!node) co_return nullptr;
  while (const FileNodePointer other = FindOtherNode(*node)) {
    if (other->content_change_count > 0) {
      co_await other->changed.Wait();
      continue;
    }
    if (!is_append || !other->may_continue_append) break;
    // A large append has several requests, and only the inode lock shows the end of its call.
    const LockedRequest locked_request(node->file);
    const InodeLockDemand demand(updater_, other);
    co_await updater_.WaitForLock(other);
    other->may_continue_append = false;
  }
  node->may_continue_append = is_append;
  ++node->content_change_count;
  co_return ContentChange(node.get(), [node](FileNode*) {
    --node->content_change_count;
    node->changed.NotifyAll();
  });
}

void FileCoherence::RecordChangeOfOtherNode(FileNode& node, FileRange range) {
  if (const FileNodePointer other = FindOtherNode(node)) {
    RecordOutsideChange(other, range, node.file.size(), /*is_rewritten=*/false);
  }
}

Task<> FileCoherence::FinishChange(ContentChange change) {
  const FileNodePointer other = change ? FindOtherNode(*change) : nullptr;
  change.reset();
  if (!other) co_return;
  if (other->file.HasHandle(&Handle::ReadsPages)) {
    co_await updater_.Update(other);
  }
  if (other->file.HasHandle(&Handle::is_readable)) co_await updater_.UpdatePages(other);
  if (table_.IsTwin(other->id)) co_return;
  co_await AwaitFor(kModificationReportTimeout, updater_.ReportModification(*other));
}

}  // namespace hivefs
