#include "config/config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#define TOML_EXCEPTIONS 0
#include <toml++/toml.h>

#include <filesystem>
#include <regex>
#include <sstream>

#include "config/paths.h"
#include "config/quantity.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

constexpr uint32_t kMaxThreadCount = 256;

// The schema. A visitor reads or writes each key; these tags select a value's syntax.
struct AsPath {};
struct AsAddress {};
struct AsSize {
  uint64_t minimum = 0;
  uint64_t maximum = UINT64_MAX;
};
struct AsDuration {
  Duration minimum = 0s;
};
struct AsThreadCount {};
struct AsNodeId {};

template <typename Visitor>
void VisitTopLevelKeys(auto& config, Visitor& visitor) {
  visitor.VisitKey("nodes", config.node_addresses, AsAddress{}, true);
  visitor.VisitKey("credential", config.credential_path, AsPath{}, true);
  visitor.VisitKey("authority", config.authority_path, AsPath{});
  visitor.VisitKey("event_loops", config.event_loop_count, AsThreadCount{});
  visitor.VisitKey("worker_threads", config.worker_thread_count, AsThreadCount{});
  visitor.VisitKey("http_address", config.http_address, AsAddress{});
  visitor.VisitKey("fault_directory", config.fault_directory, AsPath{});
}

template <typename Visitor>
void VisitNodeKeys(auto& node, Visitor& visitor) {
  visitor.VisitKey("id", node.id, AsNodeId{}, true);
  visitor.VisitKey("listen_address", node.listen_address, AsAddress{});
  visitor.VisitKey("data_directories", node.data_directories, AsPath{}, true);
  visitor.VisitKey("shard_map", node.shard_map_path, AsPath{}, true);
  visitor.VisitKey("memory", node.memory_bytes, AsSize{64 * kMiB});
  visitor.VisitKey("capacity", node.capacity_bytes, AsSize{});
  visitor.VisitKey("repair_rate", node.repair_bytes_per_second, AsSize{kMiB});
  visitor.VisitKey("compaction_rate", node.compaction_bytes_per_second, AsSize{kMiB});
  visitor.VisitKey("scrub_period", node.scrub_period, AsDuration{1s});
  visitor.VisitKey("gc_interval", node.gc_interval, AsDuration{});
  visitor.VisitKey("dead_node_timeout", node.dead_node_timeout, AsDuration{});
  visitor.VisitKey("planned_stop_timeout", node.planned_stop_timeout, AsDuration{});
  visitor.VisitKey("shard_split_size", node.shard_split_bytes, AsSize{0});
}

template <typename Visitor>
void VisitMountKeys(auto& mount, Visitor& visitor) {
  visitor.VisitKey("journal", mount.journal_path, AsPath{});
  visitor.VisitKey("journal_size", mount.journal_bytes, AsSize{kMinJournalBytes, kMaxJournalBytes});
  visitor.VisitKey("memory", mount.memory_bytes, AsSize{kMinMountMemoryBytes});
  visitor.VisitKey("write_wait", mount.write_wait, AsDuration{});
  visitor.VisitKey("cache_directory", mount.cache_directory, AsPath{});
  visitor.VisitKey("cache_size", mount.cache_bytes, AsSize{kMinDiskCacheBytes, kMaxDiskCacheBytes});
}

// Reads the keys of one table, and keeps the first error.
class TableReader {
 public:
  TableReader(std::filesystem::path file_path, const toml::table& table, std::string key_prefix)
      : file_path_(std::move(file_path)), table_(table), key_prefix_(std::move(key_prefix)) {}

  template <typename Field, typename Syntax>
  void VisitKey(std::string_view key, Field& field, Syntax syntax, bool is_required = false) {
    valid_keys_.push_back(key);
    if (const toml::node* value = table_.get(key)) {
      RecordOutcome(key, *value, ReadField(*value, field, syntax));
    } else if (is_required) {
      RecordOutcome(key, table_, MakeError(ErrorCode::kInvalidArgument, "the key is required"));
    }
  }

  const toml::table* FindTable(std::string_view key) {
    valid_keys_.push_back(key);
    const toml::node* value = table_.get(key);
    if (value == nullptr) return nullptr;
    if (!value->is_table()) RecordOutcome(key, *value, MakeValueError("a table"));
    return value->as_table();
  }

  // An unknown key takes precedence, because a mistyped key is also a missing one.
  Status CheckKeys() {
    for (const auto& [key, value] : table_) {
      if (std::ranges::count(valid_keys_, key.str()) != 0) continue;
      first_error_ = Status();
      RecordOutcome(key.str(), value,
                    MakeError(ErrorCode::kInvalidArgument, "unknown key; the valid keys are {}",
                              fmt::join(valid_keys_, ", ")));
      break;
    }
    return first_error_;
  }

 private:
  static Status MakeValueError(std::string_view expected) {
    return MakeError(ErrorCode::kInvalidArgument, "expected {}", expected);
  }

  void RecordOutcome(std::string_view key, const toml::node& value, const Status& outcome) {
    if (!first_error_.ok()) return;
    first_error_ = outcome.WithContext(fmt::format("{}:{}: {}{}", file_path_.string(),
                                                   value.source().begin.line, key_prefix_, key));
  }

  template <typename Field, typename Syntax>
  Status ReadField(const toml::node& value, Field& field, Syntax syntax) const {
    field = HIVEFS_TRY(ParseValue(value, syntax));
    return {};
  }

  template <typename Syntax>
  Status ReadField(const toml::node& value, std::vector<std::string>& field, Syntax syntax) const {
    const toml::array* elements = value.as_array();
    if (elements == nullptr || elements->empty()) return MakeValueError("a non-empty array");
    for (const toml::node& element : *elements) {
      field.push_back(HIVEFS_TRY(ParseValue(element, syntax)));
    }
    return {};
  }

  static Result<std::string> GetString(const toml::node& value) {
    std::string text = value.value_or(std::string());
    if (text.empty()) return MakeValueError("a non-empty quoted string");
    return text;
  }

  static Result<std::string> GetQuantityText(const toml::node& value) {
    if (value.is_integer()) return fmt::to_string(value.value_or(int64_t{0}));
    if (value.is_floating_point()) return fmt::format("{:f}", value.value_or(0.0));
    return GetString(value);
  }

  static Result<uint32_t> GetPositiveInteger(const toml::node& value, uint32_t maximum) {
    const int64_t integer = value.value_exact<int64_t>().value_or(0);
    if (integer < 1 || integer > maximum) {
      return MakeValueError(fmt::format("an integer from 1 to {}", maximum));
    }
    return static_cast<uint32_t>(integer);
  }

  Result<std::string> ParseValue(const toml::node& value, AsPath /*syntax*/) const {
    const std::string path = HIVEFS_TRY(GetString(value));
    return (file_path_.parent_path() / path).lexically_normal().string();
  }
  static Result<std::string> ParseValue(const toml::node& value, AsAddress /*syntax*/) {
    std::string address = HIVEFS_TRY(GetString(value));
    HIVEFS_TRY(CheckAddress(address));
    return address;
  }
  static Result<uint64_t> ParseValue(const toml::node& value, AsSize syntax) {
    const uint64_t size = HIVEFS_TRY(ParseSize(HIVEFS_TRY(GetQuantityText(value))));
    if (size < syntax.minimum) return MakeValueError("at least " + FormatSize(syntax.minimum));
    if (size > syntax.maximum) return MakeValueError("at most " + FormatSize(syntax.maximum));
    return size;
  }
  static Result<Duration> ParseValue(const toml::node& value, AsDuration syntax) {
    const Duration duration = HIVEFS_TRY(ParseDuration(HIVEFS_TRY(GetQuantityText(value))));
    if (duration < syntax.minimum)
      return MakeValueError("at least " + FormatDuration(syntax.minimum));
    return duration;
  }
  static Result<uint32_t> ParseValue(const toml::node& value, AsThreadCount /*syntax*/) {
    return GetPositiveInteger(value, kMaxThreadCount);
  }
  static Result<NodeId> ParseValue(const toml::node& value, AsNodeId /*syntax*/) {
    return NodeId{HIVEFS_TRY(GetPositiveInteger(value, std::numeric_limits<uint32_t>::max()))};
  }

  std::filesystem::path file_path_;
  const toml::table& table_;
  std::string key_prefix_;
  std::vector<std::string_view> valid_keys_;
  Status first_error_;
};

// Formats the keys that are set, in the order of the schema.
class TableWriter {
 public:
  TableWriter(std::string directory, const std::string& root_directory)
      : directory_(std::move(directory)), root_prefix_(root_directory + "/") {}

  template <typename Field, typename Syntax>
  void VisitKey(std::string_view key, const Field& field, Syntax syntax,
                bool /*is_required*/ = false) {
    if (field != Field{}) text_ += fmt::format("{} = {}\n", key, FormatValue(field, syntax));
  }
  void StartTable(std::string_view name) { text_ += fmt::format("\n[{}]\n", name); }
  const std::string& text() const { return text_; }

 private:
  static std::string QuoteString(const std::string& text) {
    std::ostringstream stream;
    stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
    return stream.str();
  }

  template <typename Value, typename Syntax>
  std::string FormatValue(const std::optional<Value>& value, Syntax syntax) const {
    return FormatValue(value.value_or(Value{}), syntax);
  }
  template <typename Syntax>
  std::string FormatValue(std::vector<std::string> elements, Syntax syntax) const {
    for (std::string& element : elements) element = FormatValue(element, syntax);
    return fmt::format("[{}]", fmt::join(elements, ", "));
  }
  std::string FormatValue(const std::string& path, AsPath /*syntax*/) const {
    if (!path.starts_with(root_prefix_)) return QuoteString(path);
    return QuoteString(std::filesystem::path(path).lexically_relative(directory_));
  }
  static std::string FormatValue(const std::string& address, AsAddress /*syntax*/) {
    return QuoteString(address);
  }
  static std::string FormatValue(uint64_t byte_count, AsSize /*syntax*/) {
    if (byte_count % kMiB != 0) return fmt::to_string(byte_count);
    return fmt::format("\"{}MiB\"", byte_count / kMiB);
  }
  static std::string FormatValue(Duration duration, AsDuration /*syntax*/) {
    return fmt::format("\"{}s\"", static_cast<double>(duration / 1ms) / 1000);
  }
  static std::string FormatValue(uint32_t count, AsThreadCount /*syntax*/) {
    return fmt::to_string(count);
  }
  static std::string FormatValue(NodeId id, AsNodeId /*syntax*/) {
    return fmt::to_string(id.value);
  }

  std::string directory_;
  std::string root_prefix_;
  std::string text_;
};

}  // namespace

Result<Config> LoadConfig(const std::string& path) {
  Config config{.path = GetAbsolutePath(path)};
  const Result<std::string> text = ReadFileContents(config.path);
  if (!text.ok()) {
    return MakeError(text.status().code(),
                     "{}; name a configuration file with --config or $HIVEFS_CONFIG",
                     text.status().message());
  }
  const toml::parse_result document = toml::parse(*text);
  if (!document) {
    const uint32_t line_number = document.error().source().begin.line;
    const std::vector<std::string> lines = absl::StrSplit(*text, '\n');
    std::string line = lines.at(std::clamp<size_t>(line_number, 1, lines.size()) - 1).substr(0, 80);
    absl::StripAsciiWhitespace(&line);
    return MakeError(ErrorCode::kInvalidArgument,
                     "{}:{}: {:?}: {}; a path, an address or a value with a unit needs quotes",
                     config.path, line_number, line, document.error().description());
  }

  TableReader reader(config.path, document.table(), "");
  VisitTopLevelKeys(config, reader);
  const toml::table* node_table = reader.FindTable("node");
  const toml::table* mount_table = reader.FindTable("mount");
  HIVEFS_TRY(reader.CheckKeys());
  if (node_table != nullptr) {
    TableReader node_reader(config.path, *node_table, "node.");
    VisitNodeKeys(config.node.emplace(), node_reader);
    HIVEFS_TRY(node_reader.CheckKeys());
  }
  if (mount_table != nullptr) {
    TableReader mount_reader(config.path, *mount_table, "mount.");
    VisitMountKeys(config.mount, mount_reader);
    HIVEFS_TRY(mount_reader.CheckKeys());
  }
  return config;
}

std::string FormatConfig(const Config& config, const std::string& root_directory) {
  TableWriter writer(GetParentPath(config.path), root_directory);
  VisitTopLevelKeys(config, writer);
  if (config.node) {
    writer.StartTable("node");
    VisitNodeKeys(*config.node, writer);
  }
  if (config.mount != MountConfig{}) {
    writer.StartTable("mount");
    VisitMountKeys(config.mount, writer);
  }
  return writer.text();
}

Status CheckAddress(std::string_view address) {
  static const std::regex kPattern(R"(([\w.-]+|\[[\w:.%]+\]):(\d{1,5}))");
  constexpr size_t kMaxAddressLength = 260;
  std::cmatch match;
  if (address.size() <= kMaxAddressLength &&
      std::regex_match(address.begin(), address.end(), match, kPattern)) {
    const int port = std::stoi(match[2]);
    if (port >= 1 && port <= 65535) return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "{:?} is not an address; expected HOST:PORT with a port from 1 to 65535",
                   address);
}

}  // namespace hivefs
