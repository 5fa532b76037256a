#pragma once

#include "client/content/content_store.h"
#include "protocol/snapshot_id.h"

namespace hivefs {

// Answers the control leader's requests during a cut (protocol/snapshot_cut.h).
class WriteThroughService {
 public:
  WriteThroughService(ShardRouter& router, RecordPipeline& pipeline, ContentStore& contents);

 private:
  Task<Result<MountId>> BeginWriteThrough(SnapshotNumber number);

  ShardRouter& router_;
  RecordPipeline& pipeline_;
  ContentStore& contents_;
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
};

}  // namespace hivefs
