#pragma once

#include "fuse/files/file_call.h"
#include "fuse/files/file_updater.h"

namespace hivefs {

// The kernel pads a short READ reply with zeros. This class delays a reply whose zeros a reader
// could see, and records the threads that may have a padded page.
class PageReads {
 public:
  PageReads(Filesystem& filesystem, FuseDevice& device, KernelFileInodeTable& inodes,
            FileUpdater& updater)
      : filesystem_(filesystem), device_(device), inodes_(inodes), updater_(updater) {}

  // Returns the bytes for a READ request that fills pages.
  Task<Result<BufferList>> ReadPages(FileCall call, FileRange range);

 private:
  friend class FileReply;

  // Records the caller of a GETATTR request, which may be part of a read call.
  void RecordReader(const FileCall& call);
  // PaddedPageReaders::PaceReader, if `call` is the GETATTR of a read call.
  Task<bool> PaceReader(FileCall call);

  Filesystem& filesystem_;
  FuseDevice& device_;
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
};

}  // namespace hivefs
