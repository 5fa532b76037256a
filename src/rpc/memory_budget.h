#pragma once

// Limits the memory that peers occupy with frames in transit, running handlers and unsent replies.

#include <algorithm>
#include <atomic>
#include <memory>

#include "base/status.h"
#include "base/units.h"

namespace hivefs {

// The limit that a set of connections shares.
struct RpcMemoryBudget {
  const size_t max_byte_count;
  std::atomic<size_t> byte_count = 0;
  std::atomic<size_t> account_count = 0;
};

// The memory of one connection. Thread-safe.
class RpcMemoryAccount {
 public:
  static constexpr size_t kMaxByteCount = 256 * kMiB;

  // With a null `budget`, only kMaxByteCount applies.
  explicit RpcMemoryAccount(std::shared_ptr<RpcMemoryBudget> budget) : budget_(std::move(budget)) {
    if (budget_) ++budget_->account_count;
  }
  ~RpcMemoryAccount() {
    if (budget_) --budget_->account_count;
  }

  // kUnavailable unless `added_byte_count` more bytes fit in `budget_multiple` times the budget.
  // Beyond that a connection may still use an equal share of one budget, so that none starves.
  Status CheckCapacity(size_t added_byte_count, size_t budget_multiple = 1) const {
    const bool is_exhausted = budget_ && budget_->byte_count + added_byte_count >
                                             budget_multiple * budget_->max_byte_count;
    const size_t limit =
        std::min(kMaxByteCount,
                 is_exhausted ? budget_->max_byte_count / budget_->account_count : kMaxByteCount);
    if (byte_count_ + added_byte_count <= limit) return {};
    return MakeError(ErrorCode::kUnavailable,
                     "the requests and replies of the connection exceed the limit of {} bytes",
                     limit);
  }

 private:
  friend class RpcMemoryCharge;

  void AddBytes(ptrdiff_t difference) {
    byte_count_ += difference;
    if (budget_) budget_->byte_count += difference;
  }

  const std::shared_ptr<RpcMemoryBudget> budget_;
  std::atomic<size_t> byte_count_ = 0;
};

// Adds bytes to an account for its lifetime.
class RpcMemoryCharge {
 public:
  RpcMemoryCharge(std::shared_ptr<RpcMemoryAccount> account, size_t byte_count)
      : account_(std::move(account)), byte_count_(static_cast<ptrdiff_t>(byte_count)) {
    account_->AddBytes(byte_count_);
  }
  RpcMemoryCharge(RpcMemoryCharge&&) noexcept = default;
  ~RpcMemoryCharge() {
    if (account_) account_->AddBytes(-byte_count_);
  }

 private:
  std::shared_ptr<RpcMemoryAccount> account_;
  ptrdiff_t byte_count_;
};

}  // namespace hivefs
