#pragma once

#include "client/inodes/callback_service.h"
#include "client/operations/file_io.h"
#include "client/operations/lock_manager.h"
#include "client/operations/namespace_writer.h"
#include "client/operations/tree_prefetcher.h"
#include "client/space_reporter.h"

namespace hivefs {

// The parts of a Filesystem. Each uses only those above it.
struct HostComponents {
  HostContext context;
  MetadataReader reader{context};
  TreePrefetcher tree_prefetcher{context, reader};
  RequestExecutor executor{context};
  OwnershipManager ownership{context, executor};
  NamespaceWriter names{context, reader, executor, ownership};
  AttributeWriter attributes{context, executor};
  HandleTable handles{context, reader, ownership, attributes};
  FileIo io{context, ownership};
  LockManager locks{context, reader, executor};
  SpaceReporter space{context};
  HostCallbackService callbacks{context, executor, ownership};
  uint64_t operation_count = 0;
  std::unique_ptr<HandlerRegistration> status_handler;
};

}  // namespace hivefs
