#pragma once

#include "fuse/files/inode_lock_holders.h"

namespace hivefs {

// Decides which size each reply may carry. The kernel zeroes the rest of the last page when a reply
// changes its size, so only a truncation and the mount's own calls may do that.
class FileSizes {
 public:
  FileSizes(Filesystem& filesystem, FuseDevice& device, KernelFileInodeTable& inodes,
            FileUpdater& updater, InodeLockHolders& lock_holders)
      : filesystem_(filesystem),
        device_(device),
        inodes_(inodes),
        updater_(updater),
        lock_holders_(lock_holders) {}

  // See KernelFileCache.
  bool RecordRemoteChange(InodeId inode, uint64_t size, bool is_rewritten);
  // Returns false if it has made the kernel discard `attributes`, which then must not be cached.
  // The result is valid only for a reply that is sent without a suspension.
  bool PrepareAttributeReply(KernelNodeId id, Attributes& attributes, bool is_entry);
  // Returns the kernel's size, if only one value is possible. Otherwise, replies are discarded.
  std::optional<uint64_t> GetKnownSize(KernelNodeId id) {
    const KernelFileInodePointer node = inodes_.Find(id);
    return node ? node->file.GetKnownSize() : std::nullopt;
  }
  // Starts the update after which GetKnownSize has a result.
  Task<> DetermineSize(KernelNodeId id);
  // Confirms the earlier replies, if a new request of `thread_id` proves that they are applied.
  void ConfirmReplies(const KernelFileInodePointer& node, pid_t thread_id, bool may_continue_write,
                      bool holds_inode_lock);
  void ScheduleConfirmation(const KernelFileInodePointer& node);

  // These answer the lookup and the write with which NodeAccess lowers and raises the size.
  std::optional<uint64_t> GetLoweredSize(KernelNodeId id);
  Status AcceptPageFill(KernelNodeId id);

 private:
  friend class FileReply;

  // Gives the kernel the file's size. Returns true if it had to wait.
  Task<Result<bool>> UpdateSize(FileCall call);
  Task<Status> WaitForSize(KernelFileInodePointer node, FileHandleId handle);
  // Returns the kernel's size if a write may be in progress, whose bytes reads cannot reach yet.
  Task<Result<std::optional<uint64_t>>> ProbeReadableSize(KernelNodeId id);
  // Chooses the size of `reply`, which the kernel applies unconditionally.
  Task<> AssignSize(FileCall call, AttributeReply& reply, bool is_truncation);
  Task<> PrepareTruncationReply(KernelFileInodePointer node, uint64_t size);

  Filesystem& filesystem_;
  FuseDevice& device_;
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
  InodeLockHolders& lock_holders_;
  absl::flat_hash_set<KernelNodeId> confirming_nodes_;
  TaskScope tasks_;
};

}  // namespace hivefs
