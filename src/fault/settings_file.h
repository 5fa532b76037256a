#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "fault/fault_control.h"

namespace hivefs {

// Follows the changes that WriteFaultSettings makes. Thread-safe.
class FaultSettingsFile {
 public:
  explicit FaultSettingsFile(const std::string& fault_directory);

  std::shared_ptr<const FaultSettings> GetSettings();

 private:
  const std::filesystem::path path_;
  std::mutex mutex_;
  std::filesystem::file_time_type modification_time_ = std::filesystem::file_time_type::min();
  std::shared_ptr<const FaultSettings> settings_ = std::make_shared<FaultSettings>();
};

}  // namespace hivefs
