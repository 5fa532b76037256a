#include "config/quantity.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <map>

namespace hivefs {
namespace {

using UnitTable = std::map<std::string, double>;

constexpr double kMaxQuantity = 0x1p62;

// Returns the number that starts `text`, times the unit that follows it.
std::optional<double> ParseQuantity(std::string_view text, const UnitTable& units) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  double number = 0;
  const auto [number_end, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (error != std::errc()) return std::nullopt;
  const std::string suffix(number_end, text.end());
  const auto unit = units.find(absl::AsciiStrToLower(absl::StripAsciiWhitespace(suffix)));
  if (unit == units.end()) return std::nullopt;
  const double quantity = std::round(number * unit->second);
  if (std::isnan(quantity) || quantity < 0 || quantity > kMaxQuantity) return std::nullopt;
  return quantity;
}

UnitTable CreateSizeUnits() {
  UnitTable units{{"", 1}, {"b", 1}};
  int exponent = 0;
  for (const std::string prefix : {"k", "m", "g", "t", "p"}) {
    ++exponent;
    units[prefix] = units[prefix + "i"] = units[prefix + "ib"] = std::pow(1024, exponent);
    units[prefix + "b"] = std::pow(1000, exponent);
  }
  return units;
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) {
  const std::optional<double> byte_count = ParseQuantity(text, CreateSizeUnits());
  if (!byte_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} is not a size; expected a value such as 900MiB, 1G or 4096", text);
  }
  return static_cast<uint64_t>(*byte_count);
}

Result<Duration> ParseDuration(std::string_view text) {
  const UnitTable units{{"", 1e9},   {"ms", 1e6},   {"s", 1e9},    {"sec", 1e9},
                        {"m", 60e9}, {"min", 60e9}, {"h", 3600e9}, {"d", 86400e9}};
  const std::optional<double> nanoseconds = ParseQuantity(text, units);
  if (!nanoseconds) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} is not a duration; expected a value such as 250ms, 30s or 10m", text);
  }
  return Duration(static_cast<int64_t>(*nanoseconds));
}

std::string FormatSize(uint64_t byte_count) {
  if (byte_count < kKiB) return fmt::format("{} B", byte_count);
  constexpr std::string_view kPrefixes = "KMGTPE";
  size_t prefix_index = 0;
  double value = static_cast<double>(byte_count) / kKiB;
  while (value >= kKiB) {
    value /= kKiB;
    ++prefix_index;
  }
  return fmt::format("{:.2f} {}iB", value, kPrefixes[prefix_index]);
}

std::string FormatDuration(Duration duration) {
  const int64_t seconds = duration / 1s;
  if (duration < 1s) return fmt::format("{}ms", duration / 1ms);
  if (duration < 1min) return fmt::format("{}s", seconds);
  if (duration < 1h) return fmt::format("{}m {}s", seconds / 60, seconds % 60);
  return fmt::format("{}h {}m", seconds / 3600, seconds / 60 % 60);
}

}  // namespace hivefs
