#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace hivefs {

using JsonValue = nlohmann::ordered_json;
using TableRow = std::vector<std::string>;

// Bytes that are not UTF-8 become U+FFFD; use EscapeName first where they matter.
std::string FormatJson(const JsonValue& value);
// Aligns the columns. Each line ends with a newline.
std::string FormatTable(const std::vector<TableRow>& rows);
// Turns arbitrary bytes into printable UTF-8, with backslash escapes for the rest.
std::string EscapeName(std::string_view bytes);
// Joins the first few `names`, and counts the others: "a, b, c and 7 more".
std::string SummarizeNames(const std::vector<std::string>& names);

}  // namespace hivefs
