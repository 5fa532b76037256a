#pragma once

#include <memory>
#include <string>

#include "fuse/transport/fuse_dispatcher.h"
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

// Serves a Filesystem over a FuseDevice. Requests are handled and answered on the main loop.
class FuseSession {
 public:
  // `filesystem` is destroyed right after this object, which cancels its remaining operations.
  FuseSession(Environment& environment, Filesystem& filesystem, FuseDevice& device,
              FuseSessionOptions options);

  // Returns once the kernel can send requests. Fails if it is too old or disconnects first.
  Task<Status> Start();
  // Completes when another process unmounts the filesystem or aborts the connection.
  Task<> WaitUntilDisconnected();
  // Fails the unanswered and all later requests, and starts no more notifications.
  void RefuseRequests();
  // True if no other thread uses the libfuse session.
  bool IsIdle();
  void StopReading() { tasks_.CancelAll(); }

 private:
  Status CreateLibfuseSession();
  Task<> ReceiveRequests();
  // Returns false if no message was available.
  bool ProcessMessage();
  void RefuseOutsideCaller(const FuseMessageReader::Message& message);
  void DispatchMessage(FuseMessageReader::Message message);
  Task<> SpillWrite(FuseMessageReader::Message message);

  const FuseSessionOptions options_;
  FuseDevice& device_;
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_{nullptr, fuse_session_destroy};
  NameCoherence names_;
  WriteIntake write_intake_{options_.max_unanswered_write_bytes};
  WriteSpill write_spill_;
  PagePrefetcher page_prefetcher_{device_.GetNodeAccess(), options_.prefetches_pages};
  FileCoherence files_;
  FuseDispatcher dispatcher_;
  FuseMessageQueue queue_{device_, options_.min_large_write_bytes};
  std::optional<FuseMessageReader::Message> write_to_spill_;
  std::optional<Status> init_status_;
  bool is_disconnected_ = false;
  bool has_refused_caller_ = false;
  Notifier state_changed_;
  TaskScope tasks_;
};

}  // namespace hivefs
