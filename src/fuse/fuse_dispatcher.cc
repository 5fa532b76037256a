#include "fuse/fuse_dispatcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "async/wait.h"
#include "fuse/thread_state.h"

namespace hivefs {
namespace {

// The kernel sends one interrupt for the first signal, and none for a later SIGKILL.
constexpr Duration kKillCheckInterval = 200ms;
constexpr Duration kSlowRequestAge = 200ms;

// umount(8) examines its target first, and continues after an error.
bool MayKeepWaiting(FuseRequest& request) {
  return !IsThreadKilled(request.thread_id()) &&
         !(request.extras().reads_root_attributes && IsUnmountProgram(request.thread_id()));
}

}  // namespace

std::unique_ptr<FuseRequest> FuseDispatcher::CreateRequest(fuse_req_t request, InodeId inode) {
  auto created =
      std::make_unique<FuseRequest>(context_, request, inode, std::exchange(extras_, {}));
  const auto handle_interrupt = [](fuse_req_t interrupted, void* target) {
    static_cast<FuseRequest*>(target)->SetInterrupted();
    static_cast<FuseDispatcher*>(fuse_req_userdata(interrupted))
        ->WatchCaller(*static_cast<FuseRequest*>(target));
  };
  fuse_req_interrupt_func(request, handle_interrupt, created.get());
  return created;
}

void FuseDispatcher::StartHandler(std::unique_ptr<FuseRequest> request, Task<Status> handler) {
  if (!is_refusing_) tasks_.Spawn(RunHandler(std::move(request), std::move(handler)));
}

std::vector<pid_t> FuseDispatcher::ListDelayedCallers() const {
  std::vector<pid_t> callers;
  for (const auto& [request, is_started] : running_) {
    if (!request->IsAnswered() && request->arrival_time() + kSlowRequestAge < GetTime()) {
      callers.push_back(request->thread_id());
    }
  }
  return callers;
}

void FuseDispatcher::RefuseRequests() {
  is_refusing_ = true;
  for (const auto& [request, is_started] : running_) request->ReplyErrno(ENOTCONN);
}

Task<> FuseDispatcher::RunHandler(std::unique_ptr<FuseRequest> request, Task<Status> handler) {
  running_[request.get()] = false;
  const size_t write_size = request->extras().write_data.size();
  context_.write_intake.BeginWrite(write_size);
  // A close runs even if it has been answered. The kernel sends no interrupt for that of an exit.
  const auto is_needed = [&] { return request->extras().is_close || !request->IsAnswered(); };
  if (request->extras().is_close || request->extras().reads_root_attributes) WatchCaller(*request);
  while (is_needed() && IsBlocked(*request)) co_await unblocked_.Wait();
  if (is_needed()) {
    running_[request.get()] = true;
    const Status status = co_await handler;
    if (status.ToErrno() == EIO) spdlog::error("inode {}: {}", request->inode(), status.message());
    request->ReplyErrno(status.ToErrno());
    on_reply_();
  }
  context_.write_intake.EndWrite(write_size);
  running_.erase(request.get());
  watched_.erase(request.get());
  if (abandoned_.erase(request.get()) != 0) co_await InvalidateChanges(*request);
}

bool FuseDispatcher::IsBlocked(FuseRequest& request) const {
  return std::ranges::any_of(abandoned_, [&](const FuseRequest* abandoned) {
    // A handle must outlive the requests that use it.
    if (request.extras().is_close && abandoned->inode() == request.inode()) return true;
    return std::ranges::any_of(abandoned->changes(), [&](const FuseChange& change) {
      return change.inode == request.inode() ||
             std::ranges::count(request.changes(), change.inode, &FuseChange::inode) != 0;
    });
  });
}

void FuseDispatcher::WatchCaller(FuseRequest& request) {
  watched_.try_emplace(&request, GetTime() + kKillCheckInterval);
  if (!std::exchange(is_watching_callers_, true)) tasks_.Spawn(AnswerKilledCallers());
}

Task<> FuseDispatcher::AnswerKilledCallers() {
  while (!watched_.empty()) {
    co_await SleepFor(kKillCheckInterval);
    for (const auto& [request, deadline] : watched_) {
      if (request->IsAnswered() || GetTime() < deadline || MayKeepWaiting(*request)) continue;
      if (running_.at(request)) abandoned_.insert(request);
      request->ReplyErrno(EINTR);
      unblocked_.NotifyAll();  // Ends the request if its handler has not started.
    }
  }
  is_watching_callers_ = false;
}

Task<> FuseDispatcher::InvalidateChanges(const FuseRequest& request) {
  // The invalidations may wait for the blocked requests.
  for (const FuseChange& change : request.changes()) {
    context_.kernel_cache.InvalidateAttributes(change.inode);
  }
  unblocked_.NotifyAll();
  for (const FuseChange& change : request.changes()) {
    co_await (change.name.empty()
                  ? context_.kernel_cache.InvalidatePages(change.inode, 0, 0)
                  : context_.kernel_cache.InvalidateEntries(change.inode, {change.name}));
  }
}

}  // namespace hivefs
