#include "fuse/coherence/kernel_notifier.h"

namespace hivefs {

void KernelNotifier::InvalidateAttributes(InodeId inode) {
  if (session_ != nullptr) fuse_lowlevel_notify_inval_inode(session_, inode.value, -1, 0);
}

Future<> KernelNotifier::AddJob(InodeId inode, Job addition) {
  if (session_ == nullptr) return MakeReadyFuture(Unit{});
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = jobs_.try_emplace(inode);
  Job& job = entry->second;
  job.expired_names.merge(addition.expired_names);
  job.removed_names.merge(addition.removed_names);
  if (is_new) threads_.Post([this, session = session_, inode] { RunJob(session, inode); });
  return job.waiters.emplace_back().GetFuture();
}

void KernelNotifier::RunJob(fuse_session* session, InodeId inode) {
  std::unique_lock lock(mutex_);
  const Job job = std::exchange(jobs_.at(inode), {});
  lock.unlock();

  // An error means that the kernel has nothing cached, or that the filesystem is unmounted.
  for (const std::string& name : job.removed_names) {
    fuse_lowlevel_notify_inval_entry(session, inode.value, name.c_str(), name.size());
  }
  for (const std::string& name : job.expired_names) {
    fuse_lowlevel_notify_expire_entry(session, inode.value, name.c_str(), name.size(),
                                      FUSE_LL_EXPIRE_ONLY);
  }
  for (const Promise<>& waiter : job.waiters) waiter.SetValue();

  lock.lock();
  if (jobs_.at(inode).waiters.empty()) {
    jobs_.erase(inode);
  } else {
    threads_.Post([this, session, inode] { RunJob(session, inode); });
  }
}

}  // namespace hivefs
