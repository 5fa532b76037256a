#pragma once

#include "fuse/kernel_session.h"

namespace hivefs {

class SnapshotHost;

// Serves one snapshot as a whole mount. The kernel opens and closes files and directories without a
// request, and caches all else, so a program that has run once sends none.
class SnapshotSession final : public KernelSession {
 public:
  // `host` is destroyed right after this object.
  SnapshotSession(Environment& environment, SnapshotHost& host, FuseDevice& device);

  Task<Status> Start() override;
  void RefuseRequests() override { dispatcher_.RefuseRequests(); }
  void StopReading() override { tasks_.CancelAll(); }

  struct Context : SessionContext {
    SnapshotHost& host;
  };

 private:
  Task<> ReceiveRequests();

  WriteIntake write_intake_{0};  // Each write fails at once.
  Context context_;
  FuseDispatcher dispatcher_{context_};
  FuseMessageReader reader_;
  TaskScope tasks_;
};

}  // namespace hivefs
