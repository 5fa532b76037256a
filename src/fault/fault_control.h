#pragma once

// Injects faults into another process, which runs with an injector (fault/injector.h).
// Each process has a fault directory of its own, on the same filesystem as its data and outside its
// data directory. The process creates it.

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"

namespace hivefs {

// Conditions on the traffic between a process and the peers with one credential name. A rule in
// either process suffices.
struct LinkFault {
  std::string peer_name;  // "*" matches every peer.
  // A cut is silent: bytes and new connections are held, and no connection is reset.
  bool drop_outgoing = false;
  bool drop_incoming = false;
  uint32_t delay_ms = 0;          // Added in each direction.
  uint64_t bytes_per_second = 0;  // In each direction, for all matching peers. 0 is unlimited.
};

struct DiskFaults {
  // Restricts the probabilities and the rate below to the paths that contain this text.
  std::string path_substring;
  double read_error_probability = 0;   // EIO.
  double write_error_probability = 0;  // EIO.
  double sync_error_probability = 0;   // EIO.
  double no_space_probability = 0;     // ENOSPC from a write.
  double bit_flip_probability = 0;     // A write stores one inverted bit.
  // The size that the disk appears to have, for the files under `data_directory`. 0 is unlimited.
  uint64_t capacity_bytes = 0;
  std::string data_directory;
  uint64_t written_bytes_per_second = 0;  // For all matching paths together. 0 is unlimited.
};

struct FaultSettings {
  std::vector<LinkFault> links;  // The first matching rule applies.
  DiskFaults disk;
  uint64_t seed = 0;
};

// Returns no faults if none were written.
Result<FaultSettings> ReadFaultSettings(const std::string& fault_directory);
// The settings apply to operations that start after the call returns, and persist across restarts.
Status WriteFaultSettings(const std::string& fault_directory, const FaultSettings& settings);

struct PowerLossReport {
  uint64_t kept_sector_count = 0;
  uint64_t dropped_sector_count = 0;
  uint64_t torn_sector_count = 0;
  uint64_t undone_size_change_count = 0;
  uint64_t undone_directory_operation_count = 0;  // Creates, renames and removals.
};

// Keeps, drops or tears each unsynced sector of a process that has exited, and undoes some of its
// unsynced size changes and directory operations. Fails if the process still runs.
Result<PowerLossReport> ApplyPowerLoss(const std::string& fault_directory, uint64_t seed);

}  // namespace hivefs
