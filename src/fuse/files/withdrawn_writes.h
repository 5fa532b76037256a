#pragma once

#include "fuse/files/file_call.h"
#include "fuse/files/file_updater.h"
#include "fuse/files/sleeping_reader_guard.h"
#include "fuse/files/withdrawn_request_counter.h"

namespace hivefs {

// The kernel withdraws a killed caller's unread WRITE request, after it has copied the bytes. It
// marks the pages as not up to date, but leaves them mapped. So that caller's FLUSH drops them.
class WithdrawnWrites {
 public:
  WithdrawnWrites(KernelFileInodeTable& inodes, FileUpdater& updater,
                  SleepingReaderGuard& reader_guard)
      : inodes_(inodes), updater_(updater), reader_guard_(reader_guard) {}

  // The session calls this for each message of the kernel, in their order.
  void RecordMessage(uint32_t opcode, uint64_t request_id) {
    counter_.RecordMessage(opcode, request_id);
  }
  void RecordFirstOpen(KernelFileInode& node) const {
    node.withdrawals.checked_gap_count_ = counter_.gap_count();
  }
  // True if the pages may have bytes of a withdrawn write through `call.handle`.
  bool MayHaveWithdrawnWrite(const FileCall& call);
  Task<> DropWithdrawnWrite(KernelNodeId id);
  // True if the caller of DropWithdrawnWrite may have to end before the drop does.
  static bool MayCancelDrop(const KernelFileInode& node);

 private:
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
  SleepingReaderGuard& reader_guard_;
  WithdrawnRequestCounter counter_;
};

}  // namespace hivefs
