#pragma once

// Command-line options that several commands share. Each output variable must outlive parsing.

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace hivefs {

// Adds --config, which defaults to $HIVEFS_CONFIG and then to /etc/hivefs/`default_name`.
void AddConfigOption(CLI::App& command, std::string& path,
                     const std::string& default_name = "admin.toml");
void AddDataDirectoryOption(CLI::App& command, std::vector<std::string>& paths);
// Adds --erasure-code, which excludes the --replicas option of `command`.
void AddErasureCodeOption(CLI::App& command, std::optional<std::string>& text);
void AddJsonFlag(CLI::App& command, bool& use_json);
// These accept what ParseSize and ParseDuration accept.
CLI::Option* AddSizeOption(CLI::App& command, const std::string& name,
                           std::optional<uint64_t>& byte_count, const std::string& description);
CLI::Option* AddDurationOption(CLI::App& command, const std::string& name,
                               std::optional<Duration>& duration, const std::string& description);

}  // namespace hivefs
