#pragma once

#include "base/mutex.h"
#include "io/disk.h"
#include "io/key_value_store.h"

namespace hivefs {

// Containers leave this much of each disk free, because the Raft log and the key-value store may
// share it.
inline uint64_t GetReservedBytes(const DiskSpace& space) {
  return std::min(space.total_bytes / 8, 256 * kMiB);
}

// The budget of the writers that share a node's first disk with its key-value store. Freeing any
// space needs a flush of that store, so all of them leave the space of a flush free. Thread-safe.
class TemporarySpace {
 public:
  TemporarySpace(Disk& disk, std::string directory)
      : disk_(disk), directory_(std::move(directory)) {}

  Disk& GetDisk() const { return disk_; }
  // Call it before the first reservation. `get_workspace` is thread-safe.
  void SetWorkspaceSource(std::function<KeyValueWorkspace()> get_workspace) {
    get_workspace_ = std::move(get_workspace);
  }
  // The bytes that the holders of all reservations have written.
  uint64_t GetWrittenBytes() const;
  // Changes whenever the budget refuses a request.
  uint64_t GetRefusalCount() const;

 private:
  friend class SpaceReservation;

  Disk& disk_;
  const std::string directory_;
  std::function<KeyValueWorkspace()> get_workspace_ = [] { return KeyValueWorkspace(); };
  mutable Mutex mutex_;
  uint64_t reserved_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // Includes written_bytes_.
  uint64_t written_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t refusal_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

// Each kind leaves more space free than the previous one.
enum class ReservationKind : uint8_t {
  // A write that freeing space needs: the flush of a chunk table, or a container's live copies.
  kReclamation,
  // The output of a merge, or a staged snapshot. It ends without waiting for a compaction of the
  // store, and then frees what it replaces. So it may use the space of those compactions.
  kReplacement,
  kOptional,  // A spill file, or a further segment of the Raft log.
};

// One writer's part of a TemporarySpace, which the destructor returns. Calls must not overlap.
class SpaceReservation {
 public:
  SpaceReservation(std::shared_ptr<TemporarySpace> space, ReservationKind kind)
      : space_(std::move(space)), kind_(kind) {}
  SpaceReservation(const SpaceReservation&) = delete;
  SpaceReservation& operator=(const SpaceReservation&) = delete;
  ~SpaceReservation();

  // Ensures that `byte_count` further bytes can be written, or fails with ENOSPC.
  Task<Status> ReserveBytes(uint64_t byte_count);
  // Call it before each write. It extends the reservation as needed, and also fails with ENOSPC if
  // other writers have taken the reserved space.
  Task<Status> ChargeWrite(uint64_t byte_count);

 private:
  const std::shared_ptr<TemporarySpace> space_;
  const ReservationKind kind_;
  uint64_t reserved_bytes_ = 0;  // Includes written_bytes_.
  uint64_t written_bytes_ = 0;
  uint64_t next_check_bytes_ = 0;  // The value of written_bytes_ that needs a new measurement.
};

}  // namespace hivefs
