#pragma once

#include <map>
#include <string>

#include "io/disk.h"
#include "node/node.h"

namespace hivefs {

// Keeps the pool's revocations in the state directory, which a restore of the data disks leaves.
class RevocationRecord {
 public:
  // The arguments outlive this object.
  RevocationRecord(Disk& disk, const NodeOptions& options) : disk_(disk), options_(options) {}

  // An unreadable record counts as empty.
  Task<> LoadRevocations();
  // Adds those of `map`. Calls must not overlap.
  Task<> SaveRevocations(std::shared_ptr<const ShardMap> map);
  // Returns once the control group has committed all that the router's map lacks.
  Task<> RepeatMissingRevocations(ShardRouter& router) const;

  // See ShardMap::revocation_times.
  const std::map<std::string, Timestamp>& revocation_times() const { return times_; }

 private:
  std::string GetFileName() const;

  Disk& disk_;
  const NodeOptions& options_;
  std::map<std::string, Timestamp> times_;
  bool has_unsaved_times_ = false;
};

}  // namespace hivefs
