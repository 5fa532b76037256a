#include "io/io_ring.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

namespace hivefs {
namespace {

constexpr unsigned kMaxOperationCount = 1024;
// The kernel threads for operations that block, such as a sync.
constexpr unsigned kMaxKernelWorkerCount = 8;

}  // namespace

std::unique_ptr<IoRing> IoRing::Create(LinuxEventLoop& loop) {
  auto ring = std::make_unique<io_uring>();
  if (const int result = io_uring_queue_init(kMaxOperationCount, ring.get(), 0); result < 0) {
    spdlog::info("{}; disk I/O uses threads", Status::FromErrno(-result, "io_uring").message());
    return nullptr;
  }
  std::array<unsigned, 2> worker_limits = {kMaxKernelWorkerCount, kMaxKernelWorkerCount};
  io_uring_register_iowq_max_workers(ring.get(), worker_limits.data());
  return std::make_unique<IoRing>(loop, std::move(ring));
}

IoRing::IoRing(LinuxEventLoop& loop, std::unique_ptr<io_uring> ring)
    : loop_(loop), ring_(std::move(ring)) {
  loop_.AddListener(ring_->ring_fd, EPOLLIN, this);
}

IoRing::~IoRing() {
  while (operation_count_ > 0) {
    io_uring_submit_and_wait(ring_.get(), 1);
    HandleEvents(EPOLLIN);
  }
  loop_.RemoveListener(ring_->ring_fd);
  io_uring_queue_exit(ring_.get());
}

bool IoRing::HasCapacity() const { return operation_count_ < kMaxOperationCount; }

void IoRing::StartRead(int descriptor, uint64_t offset, std::span<char> destination,
                       Completion completion) {
  io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
  io_uring_prep_read(entry, descriptor, destination.data(), destination.size(), offset);
  EnqueueEntry(entry, std::move(completion));
}

void IoRing::StartWrite(int descriptor, uint64_t offset, std::span<const iovec> segments, bool sync,
                        Completion completion) {
  io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
  io_uring_prep_writev2(entry, descriptor, segments.data(), segments.size(), offset,
                        sync ? RWF_DSYNC : 0);
  EnqueueEntry(entry, std::move(completion));
}

void IoRing::StartDataSync(int descriptor, Completion completion) {
  io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
  io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
  EnqueueEntry(entry, std::move(completion));
}

void IoRing::HandleEvents(uint32_t /*events*/) {
  io_uring_cqe* entry = nullptr;
  while (io_uring_peek_cqe(ring_.get(), &entry) == 0) {
    std::unique_ptr<Completion> completion(static_cast<Completion*>(io_uring_cqe_get_data(entry)));
    loop_.Post(
        [completion = std::move(completion), result = entry->res] { (*completion)(result); });
    io_uring_cqe_seen(ring_.get(), entry);
    --operation_count_;
  }
}

void IoRing::EnqueueEntry(io_uring_sqe* entry, Completion completion) {
  io_uring_sqe_set_data(entry, std::make_unique<Completion>(std::move(completion)).release());
  ++operation_count_;
  if (io_uring_sq_ready(ring_.get()) == 1) loop_.Post([this] { SubmitEntries(); });
}

void IoRing::SubmitEntries() {
  const int result = io_uring_submit(ring_.get());
  HIVEFS_CHECK(result >= 0 || result == -EAGAIN || result == -EINTR || result == -ENOMEM, "{}",
               Status::FromErrno(-result, "io_uring_submit").message());
  if (io_uring_sq_ready(ring_.get()) > 0) loop_.Post([this] { SubmitEntries(); });
}

}  // namespace hivefs
