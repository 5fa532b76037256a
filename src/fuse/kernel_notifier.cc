#include "fuse/kernel_notifier.h"

namespace hivefs {
namespace {

// More jobs run at once only if the last one has not ended within kStallTimeout. A job can block on
// a page lock for as long as a write waits for another host.
constexpr size_t kNormalJobCount = 2;
constexpr auto kStallTimeout = std::chrono::milliseconds(10);
constexpr size_t kMaxThreadCount = 64;

}  // namespace

KernelNotifier::~KernelNotifier() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

bool KernelNotifier::IsIdle() {
  const std::lock_guard lock(mutex_);
  return jobs_.empty() && running_.empty();
}

void KernelNotifier::InvalidateAttributes(InodeId inode) {
  if (session_ != nullptr) fuse_lowlevel_notify_inval_inode(session_, inode.value, -1, 0);
}

Future<> KernelNotifier::AddJob(InodeId inode, uint64_t begin, uint64_t end,
                                std::vector<std::string> names, bool removes_names) {
  if (session_ == nullptr) return MakeReadyFuture(Unit{});
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = jobs_.try_emplace(inode);
  Job& job = entry->second;
  job.session = session_;
  job.begin = std::min(job.begin, begin);
  job.end = std::max(job.end, end);
  (removes_names ? job.removed_names : job.expired_names).insert(names.begin(), names.end());
  if (is_new && !running_.contains(inode)) ready_.push_back(inode);
  WakeIdleThread();
  return job.waiters.emplace_back().GetFuture();
}

void KernelNotifier::WakeIdleThread() {
  if (ready_.empty()) return;
  if (threads_.size() == running_.size() && threads_.size() < kMaxThreadCount) {
    threads_.emplace_back([this] { RunThread(); });
  }
  changed_.notify_one();
}

void KernelNotifier::RunThread() {
  pthread_setname_np(pthread_self(), "fuse-notifier");
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_stopping_ || !ready_.empty(); });
    if (is_stopping_) return;
    if (running_.size() >= kNormalJobCount && std::chrono::steady_clock::now() < stall_deadline_) {
      const auto deadline = stall_deadline_;
      changed_.wait_until(lock, deadline);
      continue;
    }
    const InodeId inode = ready_.front();
    ready_.pop_front();
    const Job job = std::move(jobs_.extract(inode).mapped());
    running_.insert(inode);
    stall_deadline_ = std::chrono::steady_clock::now() + kStallTimeout;
    WakeIdleThread();
    lock.unlock();

    // An error means that the kernel has nothing cached, or that the filesystem is unmounted.
    if (job.begin < job.end) {
      fuse_lowlevel_notify_inval_inode(job.session, inode.value, static_cast<off_t>(job.begin),
                                       static_cast<off_t>(job.end - job.begin));
    }
    for (const std::string& name : job.removed_names) {
      fuse_lowlevel_notify_inval_entry(job.session, inode.value, name.c_str(), name.size());
    }
    for (const std::string& name : job.expired_names) {
      fuse_lowlevel_notify_expire_entry(job.session, inode.value, name.c_str(), name.size(),
                                        FUSE_LL_EXPIRE_ONLY);
    }
    for (const Promise<>& waiter : job.waiters) waiter.SetValue();

    lock.lock();
    running_.erase(inode);
    stall_deadline_ = {};  // The next job replaces this one at once.
    if (jobs_.contains(inode)) ready_.push_back(inode);
  }
}

}  // namespace hivefs
