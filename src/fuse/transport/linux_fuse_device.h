#pragma once

#include <linux/fuse.h>

#include <optional>

#include "fuse/caller/linux_caller_inspector.h"
#include "fuse/own_calls/linux_node_access.h"
#include "fuse/transport/flush_reply_sender.h"
#include "fuse/transport/fuse_device.h"
#include "fuse/transport/job_monitor.h"
#include "fuse/transport/polling_policy.h"
#include "fuse/transport/reply_relay.h"
#include "io/descriptor_watcher.h"
#include "io/isolated_thread_pool.h"

namespace hivefs {

// An open /dev/fuse.
class LinuxFuseDevice final : public FuseDevice {
 public:
  explicit LinuxFuseDevice(bool allows_polling);

  // `descriptor` stays open until Detach.
  Status Attach(std::string mount_point, int descriptor);
  // Requires IsIdle.
  void Detach();
  // True if no call of SendNotifications, NodeAccess or CallerInspector is in progress.
  bool IsIdle() {
    return notifier_threads_.GetWorkCount() + access_threads_.GetWorkCount() == 0 &&
           node_access_.IsIdle();
  }

  ssize_t ReadMessage(std::span<const iovec> segments) override;
  bool IsReadable() override;
  Future<> RunOnReadThread(std::function<void()> read) override;
  Future<> WaitUntilReadable() override { return watcher_->WaitUntilReadable(); }
  ssize_t WriteMessage(std::span<const iovec> segments) override;
  Future<int> SendNotifications(std::vector<FuseNotification> notifications) override;
  Future<bool> HasRunnableNotification() override;
  NodeAccess& GetNodeAccess() override { return node_access_; }
  CallerInspector& GetCallerInspector() override { return caller_inspector_; }
  void RecordRequest(uint64_t request_id, pid_t thread_id, size_t size) override;
  void RecordFlush() override { flush_request_id_ = concurrent_request_id_; }
  void RecordReply() override;

 private:
  // Returns true if another thread writes the message.
  bool DelegateReply(const fuse_out_header& header, std::span<const iovec> segments);

  const EventLoop& main_loop_ = EventLoop::GetCurrent();
  int descriptor_ = -1;
  FileDescriptor clone_;                      // For the threads that can block in the kernel.
  std::optional<DescriptorWatcher> watcher_;  // Set from Attach until Detach.
  PollingPolicy polling_;
  TaskScope delayed_polling_;
  ReplyRelay relay_;
  FlushReplySender flush_sender_;
  pid_t last_thread_id_ = 0;
  // The last request, if the loop is polling and the preceding one came from another thread.
  std::optional<uint64_t> concurrent_request_id_;
  std::optional<uint64_t> flush_request_id_;
  IsolatedThreadPool access_threads_{"fuse-access", 16};  // Detach ends its jobs.
  LinuxNodeAccess node_access_{access_threads_};
  LinuxCallerInspector caller_inspector_{access_threads_};
  ThreadPool read_threads_{"fuse-reader", kMaxReadThreadCount};
  JobMonitor notifier_jobs_;
  IsolatedThreadPool notifier_threads_{"fuse-notifier", 16};
};

}  // namespace hivefs
