#pragma once

#include "client/inodes/filesystem_types.h"
#include "fuse/coherence/file_nodes.h"

namespace hivefs {

// A read call that has sent a READ request for a single page may sleep on that page's lock after
// the reply, and only then takes the file's size. If the kernel has dropped the page meanwhile,
// nothing shows that the call still has it. So the size does not grow until such a caller has sent
// another request or closed its handle, or has had some time for that.
class PaddedPageReaders {
 public:
  void Add(KernelNodeId node, FileHandleId handle, pid_t thread_id);
  void RemoveThread(pid_t thread_id);
  void RemoveHandle(FileHandleId handle);
  Task<> Wait(FileNodePointer node);

 private:
  struct Reader {
    KernelNodeId node;
    FileHandleId handle;
    pid_t thread_id = 0;
    TimePoint deadline;
  };

  template <typename Predicate>
  void RemoveIf(Predicate predicate) {
    if (std::erase_if(readers_, predicate) > 0) removed_.NotifyAll();
  }

  std::vector<Reader> readers_;
  Notifier removed_;
};

}  // namespace hivefs
