#pragma once

#include <absl/container/inlined_vector.h>
#include <fuse_lowlevel.h>

#include "fuse/snapshots/snapshot_node_table.h"
#include "fuse/transport/fuse_device.h"
#include "fuse/transport/handle_users.h"
#include "fuse/transport/write_intake.h"
#include "io/environment.h"

namespace hivefs {

class SnapshotReader;

// What all requests of one mount share, whether it serves the live filesystem or one snapshot.
struct SessionContext {
  Environment& environment;
  FuseDevice& device;
  WriteIntake& write_intake;
  SnapshotReader& snapshots;
  HandleUsers handle_users;
  // A file handle contains a node id, and outlasts the mount. So the ids that are no inode numbers
  // start from the time in microseconds, and an old handle cannot name another file.
  const uint64_t skipped_node_id_count = environment.GetWallTime().seconds * std::micro::den +
                                         environment.GetWallTime().nanoseconds / 1000;
  SnapshotNodeTable snapshot_nodes{skipped_node_id_count};
  size_t worker_reply_count = 0;  // Replies in progress, which the libfuse session must outlive.
};

// The parts of a kernel message that libfuse 3.14 does not pass to its callbacks.
struct FuseRequestExtras {
  uint32_t opcode = 0;
  Buffer write_data;
  bool is_spilled = false;  // WriteSpill has moved `write_data`.
  bool clears_set_id_bits = false;
  bool is_close = false;  // FLUSH or RELEASE.
  bool reads_root_attributes = false;
  bool is_direct_read = false;  // Only such a read has a lock owner.
  bool is_direct_write = false;
  bool is_readahead = false;       // No caller gets its error.
  bool is_dropping_pages = false;  // They may have bytes of the caller's withdrawn write.
  uint64_t lock_owner = 0;         // Identifies the descriptor table of a direct write or a FLUSH.
  pid_t writer_id = 0;             // If set, the write is refused after the exit of this process.
};

struct stat ConvertToStat(const AttributeReply& reply);

// One kernel request. Only the first reply is sent.
class KernelRequest {
 public:
  KernelRequest(SessionContext& context, fuse_req_t request, KernelNodeId node,
                FuseRequestExtras extras);
  KernelRequest(const KernelRequest&) = delete;
  KernelRequest& operator=(const KernelRequest&) = delete;
  virtual ~KernelRequest();

  SessionContext& session() const { return session_; }
  KernelNodeId node() const { return node_; }
  InodeId inode() const { return inode_; }  // 0 in a snapshot.
  pid_t thread_id() const { return thread_id_; }
  uint32_t uid() const { return caller_.uid; }
  TimePoint arrival_time() const { return arrival_time_; }
  FuseRequestExtras& extras() { return extras_; }
  Caller GetCaller();

  const InterruptFlag& GetInterrupt();
  bool IsInterrupted() const { return hivefs::IsInterrupted(caller_.interrupt); }
  bool IsAnswered() const { return request_ == nullptr; }
  // While true, even a dying caller has to wait.
  virtual bool DefersCancellation() { return false; }

  // Counts the request in `handle_users` until it is destroyed.
  void UseHandle(FileHandleId handle);
  void StopUsingHandles();
  bool HasSameHandles(const KernelRequest& other) const { return handles_ == other.handles_; }

  // Calls the libfuse function `reply`. Returns true if the kernel accepted the reply.
  template <typename Function, typename... Arguments>
  bool SendReply(Function reply, Arguments... arguments) {
    return !IsAnswered() && reply(BeginReply(0), arguments...) == 0;
  }
  void ReplyErrno(int error_number);
  // Large data is copied to the kernel on a worker.
  Task<> ReplyData(BufferList data);

 protected:
  InodeId inode_;
  Caller caller_;
  std::function<void()> on_error_reply_;

 private:
  // Marks the request as answered, records its metrics, and returns its libfuse handle.
  fuse_req_t BeginReply(int error_number);

  SessionContext& session_;
  fuse_req_t request_;
  KernelNodeId node_;
  FuseRequestExtras extras_;
  pid_t thread_id_;
  const TimePoint arrival_time_ = GetTime();
  absl::InlinedVector<FileHandleId, 2> handles_;
};

}  // namespace hivefs
