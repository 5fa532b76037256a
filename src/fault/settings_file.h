#pragma once

#include <filesystem>
#include <memory>

#include "base/mutex.h"
#include "fault/fault_control.h"

namespace hivefs {

// Follows the changes that WriteFaultSettings makes. Thread-safe.
class FaultSettingsFile {
 public:
  explicit FaultSettingsFile(const std::string& fault_directory);

  std::shared_ptr<const FaultSettings> GetSettings();

 private:
  const std::filesystem::path path_;
  Mutex mutex_;
  std::filesystem::file_time_type modification_time_ ABSL_GUARDED_BY(mutex_) =
      std::filesystem::file_time_type::min();
  std::shared_ptr<const FaultSettings> settings_ ABSL_GUARDED_BY(mutex_) =
      std::make_shared<FaultSettings>();
};

}  // namespace hivefs
