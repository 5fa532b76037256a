#pragma once

// The pages of an inode: their locks, filling, writeback and removal.

#include "simulation/kernel/kernel.h"

namespace hivefs::kernel_model {

// Returns null if the page is not cached.
std::shared_ptr<Page> FindPage(const Inode& inode, uint64_t index);
// Returns the cached page, or a new one, locked.
Task<std::shared_ptr<Page>> LockOrCreatePage(Inode& inode, uint64_t index);
void UnlockPage(Inode& inode, Page& page);

// Returns the page up to date and unlocked, after any readahead and READ that this needs.
Task<Result<std::shared_ptr<Page>>> ReadPage(const Process& process, File& file, uint64_t index);

// Queues a WRITE for each dirty page.
// Reads `page`, which was not up to date. If it is locked, this only waits, and returns false.
Task<Result<bool>> UpdatePage(const Process& process, File& file, std::shared_ptr<Page> page);
Task<> StartWriteback(Inode& inode, uint64_t first_index = 0, uint64_t last_index = UINT64_MAX);
Task<> WaitForWriteback(Inode& inode);
Task<> WaitForPageWriteback(Inode& inode, uint64_t index);

// These lock one page after the other, so other threads can add pages behind them.
// InvalidatePages writes dirty pages back, and TruncatePages discards them.
Task<> InvalidatePages(Inode& inode, uint64_t first_index = 0, uint64_t last_index = UINT64_MAX);
Task<> TruncatePages(Inode& inode, uint64_t size);
// Has no effect on a page that is locked, mapped or dirty, or that a thread has taken.
void EvictUnusedPage(Inode& inode, uint64_t index);

}  // namespace hivefs::kernel_model
