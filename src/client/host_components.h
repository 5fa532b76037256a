#pragma once

#include "client/inodes/callback_service.h"
#include "client/inodes/ownership_loss.h"
#include "client/operations/file_io.h"
#include "client/operations/lock_manager.h"
#include "client/operations/names/create.h"
#include "client/operations/names/unlink.h"
#include "client/operations/tree_prefetcher.h"
#include "client/snapshots/snapshot_reader.h"
#include "client/snapshots/write_through_service.h"
#include "client/space_reporter.h"

namespace hivefs {

// The parts of a Filesystem. Each uses only those above it.
struct HostComponents {
  HostContext context;
  MetadataReader reader{context};
  TreePrefetcher tree_prefetcher{context.inodes, context.contents, reader};
  RequestExecutor executor{*context.router, *context.pipeline, context.leases, context.inodes};
  OwnershipManager ownership{context, executor};
  NameChangeContext names{context, reader, executor, ownership};
  InodeCreator creator{names};
  EntryRemover remover{names};
  AttributeWriter attributes{context, executor};
  HandleTable handles{context, reader, ownership, attributes};
  FileIo io{context, ownership};
  LockManager locks{context, reader, executor};
  SpaceReporter space{*context.router};
  HostCallbackService callbacks{context, executor, ownership};
  WriteThroughService write_through{*context.router, *context.pipeline, context.contents};
  SnapshotReader snapshots{*context.router, context.contents.chunk_cache(),
                           context.contents.readers(),
                           context.options.memory_bytes / kSnapshotMemoryDivisor};
  JournalSupervisor supervisor{context.environment, *context.router, *context.pipeline,
                               context.options.memory_bytes / kPipelineMemoryDivisor,
                               [this](const OwnershipLoss& loss) {
                                 ++loss_count;
                                 ApplyOwnershipLoss(context, ownership, loss);
                               }};
  uint64_t loss_count = 0;
  uint64_t operation_count = 0;
  std::unique_ptr<HandlerRegistration> status_handler;
  TaskScope tasks;

  Result<OpenFilePointer> GetUsableFile(FileHandleId handle) {
    OpenFilePointer file = HIVEFS_TRY(handles.GetFile(handle));
    HIVEFS_TRY(file->CheckNotStale());
    return file;
  }
};

}  // namespace hivefs
