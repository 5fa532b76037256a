#include "cli/options.h"

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "config/quantity.h"

namespace hivefs {
namespace {

template <typename Value>
CLI::Option* AddParsedOption(CLI::App& command, const std::string& name,
                             std::optional<Value>& output, const std::string& description,
                             Result<Value> (*parse)(std::string_view)) {
  const auto store_value = [name, &output, parse](const std::string& text) {
    const Result<Value> value = parse(text);
    if (!value.ok()) throw CLI::ValidationError(name, value.status().message());
    output = *value;
  };
  return command.add_option_function<std::string>(name, store_value, description);
}

}  // namespace

void AddConfigOption(CLI::App& command, std::string& path, const std::string& default_name) {
  // Not envname(): CLI11 would apply it for an unselected subcommand that shares `path`, after the
  // option of the selected one.
  const char* variable = secure_getenv("HIVEFS_CONFIG");
  path = variable != nullptr && *variable != '\0' ? variable : "/etc/hivefs/" + default_name;
  command.add_option("-c,--config", path, "Configuration file; HIVEFS_CONFIG sets the default")
      ->type_name("FILE")
      ->capture_default_str();
}

void AddDataDirectoryOption(CLI::App& command, std::vector<std::string>& paths) {
  paths = {"/var/lib/hivefs/{name}"};
  command
      .add_option("--data-directory", paths,
                  "Where a node stores data; repeat for each disk. {name} is the node's name")
      ->type_name("DIRECTORY")
      ->allow_extra_args(false)
      ->capture_default_str();
}

void AddErasureCodeOption(CLI::App& command, std::optional<std::string>& text) {
  command
      .add_option("--erasure-code", text,
                  "Store each chunk as K data and M parity fragments on K+M nodes, such as 4+2")
      ->type_name("K+M")
      ->excludes("--replicas");
}

void AddJsonFlag(CLI::App& command, bool& use_json) {
  command.add_flag("--json", use_json, "Print JSON");
}

CLI::Option* AddSizeOption(CLI::App& command, const std::string& name,
                           std::optional<uint64_t>& byte_count, const std::string& description) {
  return AddParsedOption(command, name, byte_count, description, ParseSize)->type_name("SIZE");
}

CLI::Option* AddDurationOption(CLI::App& command, const std::string& name,
                               std::optional<Duration>& duration, const std::string& description) {
  return AddParsedOption(command, name, duration, description, ParseDuration)
      ->type_name("DURATION");
}

}  // namespace hivefs
