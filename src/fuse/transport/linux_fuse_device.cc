#include "fuse/transport/linux_fuse_device.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>

#include <array>

#include "async/wait.h"
#include "fuse/mount/orphaned_connection.h"
#include "io/linux_event_loop.h"

namespace hivefs {

LinuxFuseDevice::LinuxFuseDevice(bool allows_polling)
    : polling_([allows_polling] { return allows_polling && HasIdleProcessors(); }) {}

Status LinuxFuseDevice::Attach(std::string mount_point, int descriptor) {
  clone_ = HIVEFS_TRY(CloneFuseDevice(descriptor, mount_point));
  notifier_threads_.Attach(clone_.get());
  access_threads_.Attach(clone_.get());
  node_access_.Attach(std::move(mount_point), clone_.get());
  caller_inspector_.SetDeviceNumber(node_access_.device_number());
  HIVEFS_CHECK(fcntl(descriptor, F_SETFL, O_NONBLOCK) == 0);
  descriptor_ = descriptor;
  watcher_.emplace(descriptor);
  return {};
}

void LinuxFuseDevice::Detach() {
  relay_.Stop();
  flush_sender_.Stop();
  read_threads_.Stop();
  notifier_threads_.Stop();
  access_threads_.Stop();
  node_access_.Detach();
  clone_ = {};
  watcher_.reset();
  descriptor_ = -1;
}

ssize_t LinuxFuseDevice::ReadMessage(std::span<const iovec> segments) {
  return readv(descriptor_, segments.data(), static_cast<int>(segments.size()));
}

bool LinuxFuseDevice::IsReadable() {
  pollfd state{.fd = descriptor_, .events = POLLIN};
  return poll(&state, 1, 0) != 0;
}

Future<> LinuxFuseDevice::RunOnReadThread(std::function<void()> read) {
  return read_threads_.Submit([read = std::move(read)] {
    read();
    return Unit();
  });
}

ssize_t LinuxFuseDevice::WriteMessage(std::span<const iovec> segments) {
  const auto& header = *static_cast<const fuse_out_header*>(segments.front().iov_base);
  if (main_loop_.IsCurrent() && watcher_ && DelegateReply(header, segments)) return header.len;
  return writev(descriptor_, segments.data(), static_cast<int>(segments.size()));
}

bool LinuxFuseDevice::DelegateReply(const fuse_out_header& header,
                                    std::span<const iovec> segments) {
  if (header.unique == flush_request_id_ && header.error == 0)
    return flush_sender_.SendReply(descriptor_, header.unique);
  return relay_.RelayReply(descriptor_, header.unique, segments);
}

Future<int> LinuxFuseDevice::SendNotifications(std::vector<FuseNotification> notifications) {
  return notifier_threads_.Submit([this, job = notifier_jobs_.AddJob(), descriptor = clone_.get(),
                                   notifications = std::move(notifications)]() mutable {
    notifier_jobs_.StartJob(job);
    int error_number = 0;
    for (auto& [bytes, unreadable_byte_count] : notifications) {
      const std::array<iovec, 2> segments{
          {{bytes.data(), bytes.size()}, {nullptr, unreadable_byte_count}}};
      error_number = writev(descriptor, segments.data(), segments.size()) < 0 ? errno : 0;
    }
    notifier_jobs_.RemoveJob(job);
    return error_number;
  });
}

Future<bool> LinuxFuseDevice::HasRunnableNotification() {
  return notifier_threads_.Submit([this, last_job = notifier_jobs_.GetLastJob()] {
    return notifier_jobs_.HasRunnableJob(last_job);
  });
}

void LinuxFuseDevice::RecordRequest(uint64_t request_id, pid_t thread_id, size_t size) {
  const TimePoint now = GetTime();
  const TimePoint deadline = polling_.RecordRequest(now, size);
  delayed_polling_.CancelAll();
  LinuxEventLoop::GetCurrent().PollUntil(deadline);
  const bool is_concurrent = std::exchange(last_thread_id_, thread_id) != thread_id;
  concurrent_request_id_ =
      is_concurrent && deadline > now ? std::optional(request_id) : std::nullopt;
  relay_.RecordRequest(request_id, thread_id,
                       deadline > now && thread_id != 0 && size <= ReplyRelay::kMaxMessageBytes);
}

void LinuxFuseDevice::RecordReply() {
  const TimePoint now = GetTime();
  const PollingPolicy::Interval interval = polling_.RecordReply(now);
  LinuxEventLoop::GetCurrent().PollUntil(interval.start > now ? now : interval.end);
  if (interval.start == now) return;
  delayed_polling_.Spawn([interval]() -> Task<> {
    co_await SleepUntil(interval.start);
    LinuxEventLoop::GetCurrent().PollUntil(interval.end);
  });
}

}  // namespace hivefs
