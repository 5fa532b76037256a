#include "fuse/transport/fuse_dispatcher.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>

#include "async/wait.h"

namespace hivefs {
namespace {

// On a fast link, the readahead of posix_fadvise completes although its descriptor is closed.
constexpr Duration kClosedReadaheadTimeout = 500ms;
// The kernel sends one interrupt for the first signal, and none for a later SIGKILL.
constexpr Duration kCallerCheckInterval = 200ms;
constexpr Duration kScanDelay = 100ms;
constexpr Duration kWriteCheckInterval = 10ms;
// Longer than a failover, so that a signal that may be handled causes EINTR only in an outage.
constexpr Duration kUnknownSignalTimeout = 5s;

// The kernel may send no interrupt for the close of an exit or for direct I/O, and umount(8) has no
// signal.
bool NeedsCallerCheck(KernelRequest& request) {
  return request.IsInterrupted() || request.extras().is_close || request.extras().is_direct_write ||
         request.extras().is_direct_read || request.extras().reads_root_attributes;
}

bool ShouldCancel(KernelRequest& request, CallerState caller) {
  switch (caller) {
    case CallerState::kDying:
      return true;
    case CallerState::kUnmounting:  // It examines its target first, and continues after an error.
      return request.extras().reads_root_attributes;
    case CallerState::kUnknown:
      return request.IsInterrupted() && request.arrival_time() + kUnknownSignalTimeout <= GetTime();
    case CallerState::kAlive:
      break;
  }
  return false;
}

}  // namespace

void FuseDispatcher::WatchInterrupts(fuse_req_t raw_request, KernelRequest* request) {
  const auto handle_interrupt = [](fuse_req_t interrupted, void* target) {
    static_cast<KernelRequest*>(target)->GetInterrupt()->RecordSignal();
    FromRequest(interrupted).StartRequestScan();
  };
  fuse_req_interrupt_func(raw_request, handle_interrupt, request);
}

void FuseDispatcher::StartHandler(std::unique_ptr<KernelRequest> request, Task<Status> handler) {
  if (!is_refusing_) tasks_.Spawn(RunHandler(std::move(request), std::move(handler)));
}

size_t FuseDispatcher::CountRunningRequests(KernelNodeId node) const {
  return std::ranges::count_if(
      running_, [node](const auto& item) { return item.second.request->node() == node; });
}

void FuseDispatcher::RefuseRequests() {
  is_refusing_ = true;
  for (const auto& [request_number, running] : running_) {
    running.request->GetInterrupt()->RequestCancellation();
    running.request->ReplyErrno(ENOTCONN);
  }
}

Task<> FuseDispatcher::RunHandler(std::unique_ptr<KernelRequest> request, Task<Status> handler) {
  const auto entry = running_.emplace_hint(running_.end(), ++last_request_number_,
                                           RunningRequest{.request = request.get()});
  const size_t write_size = request->extras().is_spilled ? 0 : request->extras().write_data.size();
  if (request->extras().opcode == FUSE_READ || request->extras().is_direct_write) {
    transfers_.emplace(entry->first, &entry->second);
  }
  context_.write_intake.BeginWrite(write_size);
  if (request->extras().opcode == FUSE_WRITE || NeedsCallerCheck(*request)) StartRequestScan();
  if (request->extras().opcode == FUSE_FLUSH) StartReadaheadTimeouts(*request);
  // The exit of a dying writer also sends writebacks, which have the stores of other processes.
  const bool is_refused =
      request->extras().is_direct_write && dying_writers_.contains(request->thread_id());
  const Status status = is_refused ? Status::FromErrno(EINTR) : co_await handler;
  if (status.ToErrno() == EIO) spdlog::error("inode {}: {}", request->inode(), status.message());
  if (status.ToErrno() == ESTALE) {
    spdlog::debug("opcode {} of thread {} on inode {}: {}", request->extras().opcode,
                  request->thread_id(), request->inode(), status.message());
  }
  while (!ListWritesBeforeFlush(entry->first).empty()) co_await SleepFor(kWriteCheckInterval);
  request->ReplyErrno(status.ToErrno());
  context_.device.RecordReply();
  context_.write_intake.EndWrite(write_size);
  transfers_.erase(entry->first);
  running_.erase(entry);
}

// An exit sends FLUSH, but does not await an io_uring write. If the process of such a write is
// unknown, only the reply to that FLUSH can order the two.
std::vector<KernelRequest*> FuseDispatcher::ListWritesBeforeFlush(uint64_t flush_number) const {
  KernelRequest& flush = *running_.at(flush_number).request;
  std::vector<KernelRequest*> writes;
  if (flush.extras().opcode != FUSE_FLUSH || flush.IsAnswered()) return writes;
  for (const auto& [request_number, running] : transfers_) {
    if (request_number > flush_number) break;
    KernelRequest& write = *running->request;
    if (write.extras().is_direct_write && write.extras().writer_id == 0 && !write.IsAnswered() &&
        write.node() == flush.node() && write.extras().lock_owner == flush.extras().lock_owner) {
      writes.push_back(&write);
    }
  }
  return writes;
}

// The kernel sends RELEASE, which ends a flock and the ownership, only after the file's readahead.
void FuseDispatcher::StartReadaheadTimeouts(const KernelRequest& flush) {
  for (const auto& [request_number, running] : transfers_) {
    if (running->request->extras().is_readahead && running->request->HasSameHandles(flush) &&
        !std::exchange(running->has_timeout, true)) {
      tasks_.Spawn(ExpireReadahead(request_number));
    }
  }
}

// If the close was not the last one, the kernel requests each page again for its reader.
Task<> FuseDispatcher::ExpireReadahead(uint64_t request_number) {
  co_await SleepFor(kClosedReadaheadTimeout);
  if (KernelRequest* request = FindUnansweredRequest(request_number)) {
    request->ReplyErrno(EINTR);
    request->StopUsingHandles();
  }
}

KernelRequest* FuseDispatcher::FindUnansweredRequest(uint64_t request_number) const {
  const auto found = running_.find(request_number);
  if (found == running_.end() || found->second.request->IsAnswered()) return nullptr;
  return found->second.request;
}

// Most requests end before the scan, so they share its timer and need no task of their own.
void FuseDispatcher::StartRequestScan() {
  if (!std::exchange(is_scan_pending_, true)) tasks_.Spawn(ScanRequests());
}

Task<> FuseDispatcher::ScanRequests() {
  co_await SleepFor(kScanDelay);
  is_scan_pending_ = false;
  for (auto& [request_number, running] : running_) {
    if (NeedsCallerCheck(*running.request) && !std::exchange(running.is_watched, true)) {
      tasks_.Spawn(WatchCaller(request_number));
    }
  }
}

Task<CallerState> FuseDispatcher::ProbeCaller(pid_t thread_id) {
  co_return co_await context_.environment.RunOnWorker(
      std::bind_front(context_.device.GetCallerInspector().GetCallerProbe(), thread_id));
}

// A direct write sends all its requests at once. None may apply after a cancelled one.
Task<> FuseDispatcher::CancelWritesOfThread(pid_t thread_id) {
  for (const auto& [request_number, running] : running_) {
    if (running.request->thread_id() == thread_id && running.request->extras().is_direct_write) {
      running.request->GetInterrupt()->RequestCancellation();
    }
  }
  while (co_await ProbeCaller(thread_id) == CallerState::kDying) {
    co_await SleepFor(kCallerCheckInterval);
  }
  dying_writers_.erase(thread_id);
}

Task<> FuseDispatcher::WatchCaller(uint64_t request_number) {
  KernelRequest& watched = *running_.at(request_number).request;
  const pid_t thread_id = watched.thread_id();
  CallerInspector& inspector = context_.device.GetCallerInspector();
  // The process of a direct write can outlive its thread, such as an idle worker of io_uring.
  const pid_t known_writer_id = watched.extras().writer_id;
  pid_t writer_id = 0;
  TaskScope scope;
  if (watched.extras().is_direct_write) {
    scope.Spawn([&]() -> Task<> {
      writer_id =
          co_await inspector.GetProcessId(known_writer_id != 0 ? known_writer_id : thread_id);
      KernelRequest* request = FindUnansweredRequest(request_number);
      // If the thread has exited, `writer_id` may be no process id.
      if (request != nullptr && (writer_id != thread_id || !inspector.HasExited(thread_id))) {
        request->extras().writer_id = writer_id;
      }
    });
  }
  while (true) {
    co_await SleepFor(kCallerCheckInterval);
    if (FindUnansweredRequest(request_number) == nullptr) co_return;
    const bool has_thread_exited = writer_id != 0 && inspector.HasExited(thread_id);
    const CallerState caller = co_await ProbeCaller(has_thread_exited ? writer_id : thread_id);
    KernelRequest* request = FindUnansweredRequest(request_number);
    if (request == nullptr) co_return;
    if (request->DefersCancellation()) continue;
    if (caller == CallerState::kDying && request->extras().is_direct_write &&
        dying_writers_.insert(thread_id).second) {
      tasks_.Spawn(CancelWritesOfThread(thread_id));
    }
    if (caller == CallerState::kDying) {
      for (KernelRequest* write : ListWritesBeforeFlush(request_number)) {
        write->GetInterrupt()->RequestCancellation();
      }
    }
    InterruptState& interrupt = *request->GetInterrupt();
    if (ShouldCancel(*request, caller)) interrupt.RequestCancellation();
    if (interrupt.IsCancelled()) request->ReplyErrno(EINTR);
    // An exit does not await an io_uring write. This ends only a wait for another host's file.
    if (writer_id != 0 && inspector.HasProcessExited(writer_id)) co_return interrupt.RecordSignal();
  }
}

}  // namespace hivefs
