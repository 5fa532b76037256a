#include "admin/snapshot_diff_output.h"

#include "admin/formatting.h"

namespace hivefs {
namespace {

using ChangeKind = SnapshotChange::Kind;

// In the order of SnapshotChange::Kind, and of the bits of InodeDifference.
constexpr std::string_view kChangeSymbols = "-R+M";
constexpr std::array kChangeNames{"removed", "renamed", "added", "modified"};
constexpr std::array kDifferenceNames{"content", "mode", "owner", "times", "xattrs"};

std::vector<std::string_view> ListDifferenceNames(const SnapshotChange& change) {
  std::vector<std::string_view> names;
  for (size_t bit = 0; bit < kDifferenceNames.size(); ++bit) {
    if ((change.differences >> bit & 1) != 0) names.emplace_back(kDifferenceNames[bit]);
  }
  return names;
}

std::string FormatChangeLine(const SnapshotChange& change) {
  const std::string_view suffix = S_ISDIR(change.type) && change.path != "/" ? "/" : "";
  std::string line = fmt::format("{}\t", kChangeSymbols[static_cast<size_t>(change.kind)]);
  if (change.kind == ChangeKind::kRenamed)
    line += fmt::format("{}{}\t", EscapeName(change.old_path), suffix);
  line += change.path.empty() ? fmt::format("inode {}", change.inode) : EscapeName(change.path);
  line += suffix;
  if (change.kind == ChangeKind::kModified)
    line += fmt::format("\t{}", fmt::join(ListDifferenceNames(change), ","));
  return line + '\n';
}

JsonValue ConvertChangeToJson(const SnapshotChange& change) {
  JsonValue value;
  value["change"] = kChangeNames[static_cast<size_t>(change.kind)];
  value["path"] = change.path.empty() ? JsonValue() : JsonValue(EscapeName(change.path));
  if (change.kind == ChangeKind::kRenamed) value["old_path"] = EscapeName(change.old_path);
  static const std::map<uint32_t, const char*> kTypeNames{
      {S_IFREG, "file"}, {S_IFDIR, "directory"}, {S_IFLNK, "symlink"}};
  value["type"] = kTypeNames.contains(change.type) ? kTypeNames.at(change.type) : "special";
  value["inode"] = change.inode.value;
  if (change.kind == ChangeKind::kModified) {
    value["differences"] = ListDifferenceNames(change);
    value["link_count"] = change.link_count;
  }
  return value;
}

}  // namespace

Status WriteSnapshotChanges(std::FILE* output, std::span<const SnapshotChange> changes,
                            bool use_json) {
  const auto write_text = [&](std::string_view text) {
    std::ignore = std::fwrite(text.data(), 1, text.size(), output);  // ferror reports a failure.
  };
  if (use_json) write_text("{\"changes\": [\n");
  for (const SnapshotChange& change : changes) {
    write_text(use_json ? ConvertChangeToJson(change).dump() +
                              (&change == &changes.back() ? "\n" : ",\n")
                        : FormatChangeLine(change));
  }
  if (use_json) write_text("]}\n");
  if (std::fflush(output) == 0 && std::ferror(output) == 0) return {};
  return Status::FromErrno(errno, "cannot write the list of changes");
}

}  // namespace hivefs
