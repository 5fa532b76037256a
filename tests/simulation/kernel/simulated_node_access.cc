#include "simulation/kernel/simulated_node_access.h"

#include <fcntl.h>

#include "simulation/kernel/file_calls.h"
#include "simulation/kernel/name_calls.h"
#include "simulation/kernel/page_cache.h"
#include "simulation/kernel/path_walk.h"

namespace hivefs::kernel_model {
namespace {

std::string GetNodePath(KernelNodeId node, uint32_t mark_count = 0) {
  return fmt::format("/{}/{}", NodeAccess::GetDirectoryName(),
                     NodeAccess::FormatNodeName(node, mark_count));
}

Task<DentryResult> ResolvePath(const Process& process, std::string path) {
  return RetryStaleWalk(process, [path = std::move(path)](PathWalk walk) -> Task<DentryResult> {
    co_return co_await walk.ResolvePath(path);
  });
}

Attributes GetCachedAttributes(const Inode& inode) {
  const fuse_attr& cached = inode.attributes;
  Attributes attributes{.mode = cached.mode, .uid = cached.uid, .gid = cached.gid};
  attributes.size = cached.size;
  attributes.link_count = cached.nlink;
  return attributes;
}

std::shared_ptr<Inode> OpenByHandle(Kernel& kernel, KernelNodeId node) {
  const auto found = kernel.inodes.find(node.value);
  if (found == kernel.inodes.end()) return nullptr;
  return found->second->shared_from_this();
}

Task<Unit> RemoveXattr(std::string path, std::string_view name, const Process& process) {
  std::ignore = co_await RetryStaleWalk(process, [&](PathWalk walk) -> Task<Connection::Reply> {
    const auto dentry = HIVEFS_CO_TRY(co_await walk.ResolvePath(path));
    const Semaphore::Permit lock = co_await dentry->inode->lock.Acquire(kExclusiveLock);
    co_return co_await CallMount(process, FUSE_REMOVEXATTR, *dentry->inode,
                                 std::string(name) + '\0');
  });
  co_return Unit{};
}

}  // namespace

template <typename Calls>
auto SimulatedNodeAccess::RunThread(Calls calls) {
  return kernel_.RunMountThread(
      [calls, process = Process{{.id = next_thread_id_++}, kernel_}] { return calls(process); });
}

Future<std::optional<Attributes>> SimulatedNodeAccess::GetAttributes(KernelNodeId node,
                                                                     uint32_t mark_count) {
  return RunThread([=](const Process& process) -> Task<std::optional<Attributes>> {
    const DentryResult dentry = co_await ResolvePath(process, GetNodePath(node, mark_count));
    if (!dentry.ok()) co_return std::nullopt;
    co_return GetCachedAttributes(*(*dentry)->inode);
  });
}

Future<std::optional<uint64_t>> SimulatedNodeAccess::GetCachedSize(KernelNodeId node) {
  return RunThread([node](const Process& process) -> Task<std::optional<uint64_t>> {
    const std::shared_ptr<Inode> inode = OpenByHandle(process.kernel, node);
    if (!inode) co_return std::nullopt;
    const uint64_t size = inode->attributes.size;
    co_await process.kernel.scheduler.AllowPreemption();
    co_return size;
  });
}

Future<> SimulatedNodeAccess::LockNode(KernelNodeId node) {
  return RunThread(std::bind_front(RemoveXattr, GetNodePath(node), kLockXattrName));
}

Future<NodeAccess::PathTarget> SimulatedNodeAccess::RefreshPath(const NodePath& path) {
  return RunThread([path](const Process& process) -> Task<PathTarget> {
    std::shared_ptr<Inode> inode = OpenByHandle(process.kernel, path.node);
    DentryResult dentry = process.kernel.root;
    if (!inode) {
      dentry = co_await ResolvePath(process, "/" + path.text);
      inode = (dentry.ok() ? *dentry : process.kernel.root)->inode;
    }
    if (!(co_await RefreshAttributes(process, *inode)).ok() || !dentry.ok()) co_return PathTarget{};
    co_await process.kernel.scheduler.AllowPreemption();
    co_return PathTarget{InodeId{inode->attributes.ino}, GetCachedAttributes(*inode),
                         inode->attributes.blksize};
  });
}

Future<InodeId> SimulatedNodeAccess::GetParent(KernelNodeId directory) {
  return RunThread([directory](const Process& process) -> Task<InodeId> {
    const auto found = process.kernel.inodes.find(directory.value);
    if (found == process.kernel.inodes.end()) co_return InodeId{};
    const auto alias = found->second->directory_alias.lock();
    const InodeId parent{alias && alias->parent ? alias->parent->inode->attributes.ino : 0};
    co_await process.kernel.scheduler.AllowPreemption();
    co_return parent;
  });
}

Future<> SimulatedNodeAccess::LockPath(const NodePath& path) {
  return RunThread([path](const Process& process) -> Task<Unit> {
    const std::shared_ptr<Inode> inode = OpenByHandle(process.kernel, path.node);
    if (!path.node) co_return co_await RemoveXattr("/" + path.text, kProbeXattrName, process);
    if (!inode) co_return Unit{};
    const Semaphore::Permit lock = co_await inode->lock.Acquire(kExclusiveLock);
    std::ignore =
        co_await CallMount(process, FUSE_REMOVEXATTR, *inode, std::string(kProbeXattrName) + '\0');
    co_return Unit{};
  });
}

Future<NodeAccess::PageState> SimulatedNodeAccess::EvictPage(KernelNodeId node, FileRange page,
                                                             bool awaits_lock) {
  return RunThread([=](const Process& process) -> Task<PageState> {
    const auto opened =
        co_await OpenPath(process, GetNodePath(node), O_RDONLY | O_NONBLOCK | kProbeFlag);
    if (!opened.ok()) co_return PageState::kUnknown;
    File& file = **opened;
    const uint64_t index = page.begin / kPageSize;
    file.readahead_page_count = 1;
    const auto evict_page = [&]() -> Task<PageState> {
      using enum PageState;
      co_await process.kernel.scheduler.AllowPreemption();
      co_await kernel_model::StartWriteback(file.inode, index, index);
      EvictUnusedPage(file.inode, index);
      co_await process.kernel.scheduler.AllowPreemption();
      if (awaits_lock) {
        const Result<std::string> bytes = co_await ReadFile(process, file, page.begin, 1);
        if (bytes.ok() && !bytes->empty()) co_return kUpToDate;
        co_return bytes.status().ToErrno() == EBADF ? kNotUpToDate : kUnknown;
      }
      const std::shared_ptr<Page> cached = FindPage(file.inode, index);
      co_return cached != nullptr && cached->is_up_to_date ? kUpToDate : kNotUpToDate;
    };
    PageState state = co_await evict_page();
    if (awaits_lock && state == PageState::kUpToDate) state = co_await evict_page();
    std::ignore = co_await FlushFile(process, file);
    co_return state;
  });
}

Future<bool> SimulatedNodeAccess::SyncNode(KernelNodeId node) {
  return RunThread([=](const Process& process) -> Task<bool> {
    const auto file = co_await OpenPath(process, GetNodePath(node), O_RDONLY | O_NONBLOCK);
    if (file.ok()) std::ignore = co_await SyncFile(process, **file);
    co_return file.ok();
  });
}

Future<NodeAccess::WritebackResult> SimulatedNodeAccess::WriteBackRange(
    KernelNodeId node, FileRange range, std::optional<pid_t> /*lease_holder*/) {
  return RunThread([=](const Process& process) -> Task<WritebackResult> {
    const auto file =
        co_await OpenPath(process, GetNodePath(node), O_RDONLY | O_NONBLOCK | kBarrierFlag);
    if (!file.ok()) co_return WritebackResult::kFailed;
    co_await kernel_model::StartWriteback((*file)->inode, range.begin / kPageSize,
                                          (range.end - 1) / kPageSize);
    co_return WritebackResult::kQueued;
  });
}

Future<bool> SimulatedNodeAccess::FillPage(KernelNodeId node, uint64_t offset,
                                           const std::shared_ptr<RevocableBuffer>& bytes) {
  const std::string copy(bytes->data(), bytes->size());
  return RunThread([=](Process process) -> Task<bool> {
    const auto file = co_await OpenPath(process, GetNodePath(node), O_WRONLY | O_NONBLOCK);
    if (!file.ok()) co_return false;
    process.is_buffer_unreadable = [&] { return bytes->is_revoked(); };
    const Result<size_t> count = co_await WriteFile(process, **file, offset, copy);
    co_return count.ok();
  });
}

}  // namespace hivefs::kernel_model
