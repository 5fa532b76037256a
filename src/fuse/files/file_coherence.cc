#include "fuse/files/file_coherence.h"

#include <linux/fuse.h>

#include "async/wait.h"

namespace hivefs {
namespace {

// A cached read or a mapping sends no request, so only polling shows it another host's changes.
constexpr Duration kRefreshInterval = 3s;
constexpr int kMaxPermissionReloadCount = 10;

// True if the caller has the inode lock, and its call has had no reply that changes the size.
bool HoldsInodeLock(uint32_t opcode) {
  return opcode == FUSE_SETATTR || opcode == FUSE_SETXATTR || opcode == FUSE_REMOVEXATTR ||
         opcode == FUSE_FALLOCATE;
}

// A write call sets the size after its last request. It sends a READ if its buffer is a mapping.
bool MayContinueWrite(uint32_t opcode) { return opcode == FUSE_WRITE || opcode == FUSE_READ; }

}  // namespace

FileCoherence::FileCoherence(Filesystem& filesystem, FuseDevice& device)
    : filesystem_(filesystem), device_(device) {
  filesystem_.SetKernelFileCache(this);
  tasks_.Spawn(RefreshOpenFiles());
}

void FileCoherence::Stop() {
  filesystem_.SetKernelFileCache(nullptr);
  updater_.Stop();
  writeback_barrier_.Stop();
  superblock_.Stop();
}

Task<> FileCoherence::WaitForEarlierWritebacks(std::optional<InodeId> inode) {
  std::optional<KernelNodeId> node;
  if (inode) node = filesystem_.GetKernelInodeTable().GetCurrentNode(*inode);
  return writeback_barrier_.WaitForEarlierWritebacks(node);
}

Task<> FileCoherence::WaitForQueuedWritebacks(InodeId inode, bool includes_dirty_pages) {
  return writeback_barrier_.WaitForQueuedWritebacks(
      filesystem_.GetKernelInodeTable().GetCurrentNode(inode), includes_dirty_pages);
}

bool FileCoherence::RetireMappedNode(InodeId inode) {
  const KernelFileInodePointer node = inodes_.FindCurrent(inode);
  if (!node || !inodes_.MayHaveDirtyPages(node->id)) return false;
  RecordRemoteChange(inode, node->file.size(), /*is_rewritten=*/true);
  inodes_.Retire(inode);
  return true;
}

Task<> FileCoherence::RefreshOpenFiles() {
  while (true) {
    co_await SleepFor(kRefreshInterval);
    for (const auto& [id, open_node] : inodes_.open_inodes()) {
      if (inodes_.IsRetired(open_node->id) || !refreshing_nodes_.insert(id).second) continue;
      tasks_.Spawn([this, node = open_node]() -> Task<> {
        // After an error, the next interval tries again.
        std::ignore = co_await filesystem_.RefreshFile(node->inode);
        refreshing_nodes_.erase(node->id);
        updater_.StartUpdate(node);
      });
    }
  }
}

void FileCoherence::RecordRequest(const FileCall& call, uint32_t opcode) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node) return;
  // The caller of a readahead does not wait for it.
  if (opcode != FUSE_READ) updater_.readers().ReleaseThread(*node, call.thread_id);
  if (opcode == FUSE_WRITE) {
    ++node->write_request_count;
    backlog_time_ = std::min(backlog_time_, GetTime());
  }
  if (opcode == FUSE_FSYNC || HoldsInodeLock(opcode)) node->written_back_range = {};
  if (HoldsInodeLock(opcode)) SleepingReaderGuard::CancelPreparation(*node);
  if (opcode == FUSE_RELEASE) {
    FileMappings::RecordRelease(*node, call.handle);
    FileRanges::RecordRelease(*node, call.handle);
    node->changed.NotifyAll();
  }
  sizes_.ConfirmReplies(node, call.thread_id, MayContinueWrite(opcode), HoldsInodeLock(opcode));
}

void FileCoherence::Forget(KernelNodeId id, bool is_last) {
  if (is_last) {
    inodes_.Forget(id);
    mappings_.writeback_errors().RemoveNode(id);
    writeback_barrier_.RemoveNode(id);
  } else if (const KernelFileInodePointer node = inodes_.Find(id)) {
    node->file.RecordRecreation();
  }
}

Task<bool> FileCoherence::ReloadPermissions(KernelNodeId id, Attributes expected) {
  const KernelFileInodePointer node = inodes_.Find(id);
  std::optional<InodeLockDemand> demand;
  for (int attempt = 0; node && attempt < kMaxPermissionReloadCount; ++attempt) {
    // The inode lock excludes writes, each of which makes the kernel discard a reply.
    if (attempt > 0) {
      if (!demand) demand.emplace(updater_, node);
      co_await AwaitFor(FileUpdater::kWriteCallTimeout, updater_.WaitForLock(node));
    }
    if (node->file.GetKnownSize() != node->file.size()) {
      if (!co_await updater_.Update(node, GetTime() + FileUpdater::kWriteCallTimeout)) break;
    }
    const std::optional<Attributes> actual = co_await updater_.GetKernelAttributes(*node);
    if (!actual) break;
    if (expected.HasSamePermissions(*actual)) co_return true;
  }
  co_return false;
}

}  // namespace hivefs
