#include "simulation/kernel/simulated_fuse_device.h"

#include <cerrno>

#include "simulation/kernel/notifications.h"
#include "simulation/kernel/page_cache.h"

namespace hivefs::kernel_model {
namespace {

constexpr uint32_t kRequiredCapabilities = FUSE_ASYNC_READ | FUSE_POSIX_LOCKS | FUSE_FLOCK_LOCKS |
                                           FUSE_BIG_WRITES | FUSE_POSIX_ACL | FUSE_PARALLEL_DIROPS |
                                           FUSE_HANDLE_KILLPRIV_V2;
constexpr uint32_t kOptionalCapabilities = FUSE_DONT_MASK | FUSE_AUTO_INVAL_DATA |
                                           FUSE_EXPLICIT_INVAL_DATA | FUSE_DO_READDIRPLUS |
                                           FUSE_READDIRPLUS_AUTO | FUSE_ASYNC_DIO | FUSE_MAX_PAGES |
                                           FUSE_CACHE_SYMLINKS | FUSE_SETXATTR_EXT | FUSE_INIT_EXT;
// These are offered too, so that the model fails if the mount starts to use one.
constexpr uint32_t kUnmodelledCapabilities = FUSE_ATOMIC_O_TRUNC | FUSE_WRITEBACK_CACHE;

ssize_t FailWithErrno(int error_number) {
  errno = error_number;
  return -1;
}

}  // namespace

SimulatedFuseDevice::SimulatedFuseDevice(Simulator& simulator, std::string host_name,
                                         const KernelOptions& options)
    : kernel_(simulator, std::move(host_name), options) {
  const SimulatedLoop::Activation activation(&kernel_.loop);
  SendInit();
  kernel_.tasks.Spawn(ReclaimPeriodically());
}

ssize_t SimulatedFuseDevice::ReadMessage(std::span<const iovec> segments) {
  const std::optional<std::string> message = kernel_.connection.TakeMessage();
  if (!message) return FailWithErrno(EAGAIN);
  size_t size = 0;
  for (const iovec& segment : segments) {
    size += message->copy(static_cast<char*>(segment.iov_base), segment.iov_len, size);
  }
  HIVEFS_CHECK(size == message->size());
  return std::ssize(*message);
}

Future<> SimulatedFuseDevice::RunOnReadThread(std::function<void()> read) {
  return kernel_.RunMountThread([this, read = std::move(read)]() -> Task<Unit> {
    co_await SleepFor(kernel_.random.GenerateDuration(0s, 50us));
    read();
    co_await SleepFor(kernel_.random.GenerateDuration(0s, 300us));
    co_return Unit();
  });
}

// The workloads rarely notice another order, so it is checked here.
void SimulatedFuseDevice::RecordRequest(uint64_t request_id, pid_t /*thread_id*/, size_t /*size*/) {
  HIVEFS_CHECK(request_id > last_request_id_, "request {} is dispatched after request {}",
               request_id, last_request_id_);
  last_request_id_ = request_id;
}

ssize_t SimulatedFuseDevice::WriteMessage(std::span<const iovec> segments) {
  std::string message;
  for (const iovec& segment : segments) {
    message.append(static_cast<const char*>(segment.iov_base), segment.iov_len);
  }
  const auto header = DecodeStruct<fuse_out_header>(message);
  HIVEFS_CHECK(header.len == message.size());
  int error_number = 0;
  if (header.unique == 0) {
    error_number = HandleNonBlockingNotification(kernel_, message);
  } else if (!kernel_.connection.ReceiveReply(header, message.substr(sizeof(header)))) {
    error_number = ENOENT;
  }
  return error_number == 0 ? std::ssize(message) : FailWithErrno(error_number);
}

Future<int> SimulatedFuseDevice::SendNotifications(std::vector<FuseNotification> notifications) {
  return kernel_.RunMountThread([this, notifications = std::move(notifications)]() -> Task<int> {
    int error_number = 0;
    for (const FuseNotification& notification : notifications) {
      co_await kernel_.scheduler.AllowPreemption();
      error_number = co_await HandleNotification(kernel_, notification.bytes);
    }
    co_return error_number;
  });
}

void SimulatedFuseDevice::SendInit() {
  // Rocky's 5.14 has a backport of FUSE_HAS_EXPIRE_ONLY.
  const fuse_init_in arguments{
      .major = FUSE_KERNEL_VERSION,
      .minor = kernel_.IsAtLeast({6, 12}) ? 41U : 38U,
      .max_readahead = 128 * kKiB,
      .flags = kRequiredCapabilities | kOptionalCapabilities | kUnmodelledCapabilities,
      .flags2 = FUSE_HAS_EXPIRE_ONLY >> 32};
  kernel_.connection.SendBackgroundRequest(
      {}, {FUSE_INIT, 0, EncodeStruct(arguments)}, [this](const Connection::Reply& reply) {
        const uint32_t flags = kernel_.capabilities = DecodeStruct<fuse_init_out>(*reply).flags;
        HIVEFS_CHECK(
            (flags & (kRequiredCapabilities | kUnmodelledCapabilities)) == kRequiredCapabilities,
            "the capabilities {:#x} are not modelled", flags);
      });
}

Task<> SimulatedFuseDevice::ReclaimPeriodically() {
  while (true) {
    co_await SleepFor(kernel_.random.GenerateDuration(0s, kernel_.options.reclaim_interval));
    std::erase_if(kernel_.dentries, [this](const auto& entry) {
      return entry.second.use_count() == 1 && kernel_.random.GenerateBool();
    });
    const auto inode = kernel_.random.PickElement(kernel_.inodes).second->shared_from_this();
    if (!inode->pages.empty())
      EvictUnusedPage(*inode, kernel_.random.PickElement(inode->pages).first);
    co_await StartWriteback(*inode);
  }
}

}  // namespace hivefs::kernel_model
