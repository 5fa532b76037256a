#pragma once

#include "client/inodes/filesystem_types.h"
#include "fuse/coherence/file_nodes.h"
#include "fuse/coherence/node_access.h"

namespace hivefs {

// A read call takes its pages, and only then the file's size. If the kernel drops a padded page in
// between, nothing shows that the call still has it. So the size does not grow until each caller
// that may have that page has sent another request, closed its handle, or left the call.
class PaddedPageReaders {
 public:
  // Precedes a reply to a read call. A `thread_id` of 0 stands for any thread.
  void Add(FileNode& node, FileHandleId handle, pid_t thread_id);
  // Stands for the calls in progress that have sent no request.
  void AddUntracked(FileNode& node, FileHandleId handle);
  void RemoveThread(pid_t thread_id);
  void RemoveHandle(FileHandleId handle);

  void RecordPaddedPage(KernelNodeId node);
  // The padded page may have been dropped although a call was using it.
  void RecordForcedDrop(KernelNodeId node);
  // The padded page is gone, and no call was using it.
  void RecordEviction(KernelNodeId node);
  Task<> Wait(KernelNodeId node, NodeAccess& access);

 private:
  enum class PageUse : uint8_t { kNone, kMayHaveCachedPage, kMayHaveDroppedPage };

  struct Reader {
    KernelNodeId node;
    FileHandleId handle;
    pid_t thread_id = 0;
    TimePoint deadline;
    PageUse page_use = PageUse::kNone;
    bool is_untracked = false;

    bool operator==(const Reader&) const = default;
  };

  Task<> WaitForReader(Reader reader, NodeAccess& access);
  void ChangePageUse(KernelNodeId node, PageUse old_use, PageUse new_use);
  template <typename Predicate>
  void RemoveIf(Predicate predicate) {
    if (std::erase_if(readers_, predicate) > 0) removed_.NotifyAll();
  }

  std::vector<Reader> readers_;
  Notifier removed_;
};

}  // namespace hivefs
