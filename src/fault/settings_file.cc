#include "fault/settings_file.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "io/blocking_disk.h"

namespace hivefs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LinkFault, peer_name, drop_outgoing, drop_incoming,
                                                delay_ms, bytes_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DiskFaults, path_substring, read_error_probability,
                                                write_error_probability, sync_error_probability,
                                                no_space_probability, bit_flip_probability,
                                                capacity_bytes, data_directory,
                                                written_bytes_per_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FaultSettings, links, disk, seed)

namespace {

std::string GetSettingsPath(const std::string& fault_directory) {
  return fault_directory + "/settings.json";
}

}  // namespace

Result<FaultSettings> ReadFaultSettings(const std::string& fault_directory) {
  const std::string path = GetSettingsPath(fault_directory);
  const Result<std::string> text = ReadFileContents(path);
  if (text.status().ToErrno() == ENOENT) return FaultSettings{};
  if (!text.ok()) return text.status();
  try {
    return nlohmann::json::parse(*text).get<FaultSettings>();
  } catch (const nlohmann::json::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}: {}", path, error.what());
  }
}

Status WriteFaultSettings(const std::string& fault_directory, const FaultSettings& settings) {
  const std::string path = GetSettingsPath(fault_directory);
  HIVEFS_TRY(BlockingDisk::CreateDirectories(fault_directory));
  HIVEFS_TRY(ReplaceFileContents(
      path,
      nlohmann::json(settings).dump(2, ' ', false, nlohmann::json::error_handler_t::replace)));
  // The kernel's own timestamps may be too coarse to tell two versions apart.
  std::error_code error;
  std::filesystem::last_write_time(path, std::chrono::file_clock::now(), error);
  return error ? Status::FromErrno(error.value(), "cannot set the time of " + path) : Status();
}

FaultSettingsFile::FaultSettingsFile(const std::string& fault_directory)
    : path_(GetSettingsPath(fault_directory)) {}

std::shared_ptr<const FaultSettings> FaultSettingsFile::GetSettings() {
  std::error_code error;
  const auto time = std::filesystem::last_write_time(path_, error);
  const MutexLock lock(mutex_);
  if (std::exchange(modification_time_, time) == time) return settings_;
  if (Result<FaultSettings> settings = ReadFaultSettings(path_.parent_path()); settings.ok()) {
    settings_ = std::make_shared<FaultSettings>(*std::move(settings));
  } else {
    spdlog::error("{}", settings.status().message());
  }
  return settings_;
}

}  // namespace hivefs
