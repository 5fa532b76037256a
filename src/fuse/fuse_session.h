#pragma once

#include <memory>
#include <string>

#include "fuse/kernel_session.h"
#include "fuse/transport/fuse_request.h"
#include "fuse/transport/message_queue.h"
#include "fuse/transport/write_spill.h"

namespace hivefs {

struct FuseSessionOptions {
  std::string mount_point;  // From PrepareMountPoint.
  bool prefetches_pages = true;
  uint64_t max_unanswered_write_bytes = 0;
  std::string spill_directory;  // For the writes beyond that limit.
  PositionAdvance position_advance = PositionAdvance::kNever;
  // Below this size, waking a thread takes longer than the kernel's copy of a write.
  size_t min_large_write_bytes = 256 * kKiB;
};

// Serves a Filesystem.
class FuseSession final : public KernelSession {
 public:
  // `filesystem` is destroyed right after this object, which cancels its remaining operations.
  FuseSession(Environment& environment, Filesystem& filesystem, FuseDevice& device,
              FuseSessionOptions options);

  Task<Status> Start() override;
  Task<Status> WriteBackStores() override;
  void RefuseRequests() override;
  void StopReading() override { tasks_.CancelAll(); }

 private:
  Task<> ReceiveRequests();
  // Returns false if no message was available.
  bool ProcessMessage();
  void RefuseOutsideCaller(const FuseMessageReader::Message& message);
  void DispatchMessage(FuseMessageReader::Message message);
  Task<> SpillWrite(FuseMessageReader::Message message);

  const FuseSessionOptions options_;
  FuseDevice& device_;
  NameCoherence names_;
  WriteIntake write_intake_{options_.max_unanswered_write_bytes};
  WriteSpill write_spill_;
  PagePrefetcher page_prefetcher_{device_.GetNodeAccess(), options_.prefetches_pages};
  FileCoherence files_;
  FuseContext context_;
  FuseDispatcher dispatcher_{context_};
  FuseMessageQueue queue_{device_, options_.min_large_write_bytes};
  std::optional<FuseMessageReader::Message> write_to_spill_;
  bool has_refused_caller_ = false;
  TaskScope tasks_;
};

}  // namespace hivefs
