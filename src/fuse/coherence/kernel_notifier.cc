#include "fuse/coherence/kernel_notifier.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>

namespace hivefs {
namespace {

// The kernel raises its size for a store of the last byte before it copies that byte. A null source
// makes the copy fail, so the store cannot overwrite a concurrent write or a dirty mapped page.
void StoreSize(fuse_session* session, InodeId inode, uint64_t size) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out store;
  } message{{.len = sizeof(message) + 1, .error = FUSE_NOTIFY_STORE},
            {.nodeid = inode.value, .offset = size - 1, .size = 1}};
  const std::array<iovec, 2> segments{{{&message, sizeof(message)}, {nullptr, 1}}};
  std::ignore = writev(fuse_session_fd(session), segments.data(), segments.size());
}

}  // namespace

void KernelNotifier::InvalidateAttributes(InodeId inode) {
  if (session_ != nullptr) fuse_lowlevel_notify_inval_inode(session_, inode.value, -1, 0);
}

Future<> KernelNotifier::DropPages(InodeId inode, uint64_t offset, uint64_t length) {
  if (session_ == nullptr) return MakeReadyFuture(Unit{});
  return page_threads_.Submit([=, session = session_] {
    fuse_lowlevel_notify_inval_inode(session, inode.value, static_cast<off_t>(offset),
                                     static_cast<off_t>(length));
    return Unit{};
  });
}

Future<> KernelNotifier::AddJob(InodeId inode, Job addition) {
  if (session_ == nullptr) return MakeReadyFuture(Unit{});
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = jobs_.try_emplace(inode);
  Job& job = entry->second;
  job.begin = std::min(job.begin, addition.begin);
  job.end = std::max(job.end, addition.end);
  job.waits_for_readers |= addition.waits_for_readers;
  job.min_size = std::max(job.min_size, addition.min_size);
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
  if (job.begin < job.end) {
    fuse_lowlevel_notify_inval_inode(session, inode.value, static_cast<off_t>(job.begin),
                                     static_cast<off_t>(job.end - job.begin));
  }
  if (job.waits_for_readers) readers_.WaitForReaders(inode);
  if (job.min_size > 0) StoreSize(session, inode, job.min_size);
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
