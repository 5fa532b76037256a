#pragma once

#include "client/operations/names/name_change.h"
#include "client/operations/names/tree_removal.h"

namespace hivefs {

// Removes names of files and directories.
class EntryRemover {
 public:
  explicit EntryRemover(NameChangeContext& context)
      : context_(context), tree_removal_(context.host, context.reader, context.ownership) {}

  // Returns once the operation is durable.
  Task<Status> RemoveEntry(UnlinkOperation operation, InterruptFlag interrupt,
                           NameConditions conditions);

 private:
  Task<Status> TryRemoveEntry(UnlinkOperation operation, InterruptFlag interrupt,
                              NameConditions conditions);

  NameChangeContext& context_;
  TreeRemovalDetector tree_removal_;
};

}  // namespace hivefs
