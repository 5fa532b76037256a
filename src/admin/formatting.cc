#include "admin/formatting.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <span>

namespace hivefs {

std::string FormatJson(const JsonValue& value) {
  return value.dump(2, ' ', false, JsonValue::error_handler_t::replace) + "\n";
}

std::string FormatTable(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}", row[column], widths[column] + 2);
    }
    absl::StripTrailingAsciiWhitespace(&line);
    text += line + "\n";
  }
  return text;
}

std::string EscapeName(std::string_view bytes) {
  const std::string quoted = fmt::format("{:?}", bytes);
  return quoted.substr(1, quoted.size() - 2);
}

std::string SummarizeNames(const std::vector<std::string>& names) {
  constexpr size_t kMaxNameCount = 4;
  if (names.size() <= kMaxNameCount) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(std::span(names).first(kMaxNameCount), ", "),
                     names.size() - kMaxNameCount);
}

}  // namespace hivefs
