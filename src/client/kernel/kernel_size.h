#pragma once

#include <cstdint>
#include <optional>

namespace hivefs {

// The part of a KernelFile that bounds the kernel's size. A calling thread applies its reply at an
// unknown later time, so the bounds cover the size both before and after each unconfirmed reply.
class KernelSize {
 public:
  explicit KernelSize(uint64_t size) : min_(size), max_(size) {}

  uint64_t min() const { return min_; }
  uint64_t max() const { return max_; }
  // Changes whenever the size may change. An observation is valid only within one epoch.
  uint32_t epoch() const { return epoch_; }
  bool Equals(uint64_t size) const { return min_ == size && max_ == size; }
  bool Contains(uint64_t size) const { return min_ <= size && size <= max_; }
  bool HasUnconfirmedAssignment() const { return is_assignment_unconfirmed_; }
  bool HasUnconfirmedReply() const {
    return unconfirmed_write_end_ > 0 || is_assignment_unconfirmed_;
  }
  // True if the size may reach its upper bound only when a write call in progress returns.
  bool MayAwaitWrite() const { return max_ > 0 && unconfirmed_write_end_ == max_; }
  // True if an unconfirmed reply could undo a change to `size`.
  bool MayRevertFrom(uint64_t size) const;
  // The size that the last reply assigns, if nothing else can have changed the size since.
  std::optional<uint64_t> GetAwaitedSize() const;

  // The size may change to `size`.
  void Include(uint64_t size);
  // The size is at least `size`, or will be when a write call in progress returns.
  void RaiseMin(uint64_t size);
  void RecordObservation(uint64_t size);

  // A reply that the kernel applies under the inode lock. It raises the size to at least `end`.
  void RecordWriteReply(uint64_t end);
  // A reply that the kernel applies under the inode lock, and that assigns `size`.
  void RecordAssignment(uint64_t size);
  // The kernel has applied the replies to all writes, or the assignment.
  void ConfirmWrites() { unconfirmed_write_end_ = 0; }
  void ConfirmAssignment();

 private:
  uint64_t min_;
  uint64_t max_;
  uint64_t unconfirmed_write_end_ = 0;
  uint64_t assigned_size_ = 0;
  uint32_t epoch_ = 0;
  bool is_assignment_unconfirmed_ = false;
  // The kernel has set `assigned_size_`, but may still be dropping pages.
  bool is_assignment_observed_ = false;
  bool is_assignment_awaited_ = false;  // Nothing else can have changed the size since its reply.
};

}  // namespace hivefs
