#pragma once

#include "io/blocking_disk.h"
#include "io/thread_pool.h"

namespace hivefs {

// Runs the operations of `disk` on `threads`. With `use_io_ring`, reads, writes and syncs go to the
// calling loop's io_uring instead, where the kernel permits that.
std::unique_ptr<Disk> CreateLinuxDisk(BlockingDisk& disk, ThreadPool& threads, bool use_io_ring);

}  // namespace hivefs
