#include "admin/file_report.h"
#include "admin/formatting.h"
#include "cli/pool_command.h"
#include "cli/pool_path.h"
#include "config/quantity.h"

namespace hivefs {
namespace {

struct InfoArguments {
  std::string config_path;
  std::string path;
  std::optional<uint64_t> offset;
  uint32_t max_extent_count = 1000;
  bool use_json = false;
};

JsonValue ConvertReportToJson(const std::string& path, const FileReport& report) {
  JsonValue extents = JsonValue::array();
  for (const Extent& extent : report.extents) {
    const ChunkReport& chunk = report.chunks.at(extent.hash);
    JsonValue replicas = JsonValue::array();
    for (const auto& [node, copy] : chunk.copies) {
      replicas.push_back({{"node", node},
                          {"path", EscapeName(copy.path)},
                          {"offset", copy.offset},
                          {"stored_size", copy.stored_size}});
      if (copy.fragment) replicas.back()["fragment_index"] = copy.fragment->index;
    }
    extents.push_back({{"file_offset", extent.file_offset},
                       {"length", extent.length},
                       {"hash", extent.hash.ToHex()},
                       {"chunk_offset", extent.chunk_offset},
                       {"chunk_size", extent.chunk_size},
                       {"reference_count", chunk.index_entry.reference_count},
                       {"replicas", replicas}});
  }
  return {{"path", EscapeName(path)},
          {"inode", report.inode.id.value},
          {"size", report.inode.attributes.size},
          {"mapped_bytes", report.inode.attributes.mapped_bytes},
          {"owner", report.inode.owner.journal ? JsonValue(report.owner_name) : JsonValue()},
          {"unavailable_nodes", report.unavailable_nodes},
          {"has_more_extents", report.has_more_extents},
          {"extents", extents}};
}

std::string FormatReport(const std::string& path, const FileReport& report) {
  const Inode& inode = report.inode;
  std::string text =
      FormatTable({{"Path:", EscapeName(path)},
                   {"Inode:", std::to_string(inode.id.value)},
                   {"Size:", fmt::format("{} bytes ({} without holes)", inode.attributes.size,
                                         FormatSize(inode.attributes.mapped_bytes))},
                   {"Owner:", inode.owner.journal ? report.owner_name : "none"}});
  if (report.extents.empty()) return text;
  if (!report.unavailable_nodes.empty()) {
    text += fmt::format("The replicas on these nodes are unknown, since they did not answer: {}\n",
                        fmt::join(report.unavailable_nodes, ", "));
  }
  constexpr size_t kHashDigitCount = 16;
  std::vector<TableRow> rows{{"OFFSET", "LENGTH", "CHUNK", "REFERENCES", "REPLICAS"}};
  for (const Extent& extent : report.extents) {
    const ChunkReport& chunk = report.chunks.at(extent.hash);
    std::string nodes;
    for (const auto& [node, copy] : chunk.copies)
      nodes += copy.fragment ? fmt::format("{}[{}] ", node, copy.fragment->index) : node + " ";
    rows.push_back({std::to_string(extent.file_offset), std::to_string(extent.length),
                    extent.hash.ToHex().substr(0, kHashDigitCount),
                    std::to_string(chunk.index_entry.reference_count), nodes});
  }
  text += "\n" + FormatTable(rows) + "\nReference counts are as of the last GC epoch.\n";
  if (std::ranges::any_of(report.chunks, [](const auto& chunk) {
        return chunk.second.index_entry.layout.has_value();
      }))
    text += "NODE[N] has fragment N of the chunk, and any other node a whole copy.\n";
  if (report.has_more_extents) {
    text += fmt::format("More extents follow; continue with --offset {}.\n",
                        report.extents.back().GetEnd());
  }
  return text;
}

Task<Status> PrintFileReport(ShardRouter& router, const InfoArguments& arguments) {
  const std::string path = HIVEFS_CO_TRY(co_await ResolvePoolPath(router, arguments.path));
  const Result<FileReport> report =
      co_await CollectFileReport(router, path, arguments.offset.value_or(0),
                                 arguments.max_extent_count, GetTime() + kCommandTimeout);
  if (report.status().ToErrno() == ENOENT && path.starts_with("/.snapshots/")) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{}: `info` shows only live files",
                        EscapeName(path));
  }
  HIVEFS_CO_TRY(report.status().WithContext(EscapeName(path)));
  fmt::print("{}", arguments.use_json ? FormatJson(ConvertReportToJson(path, *report))
                                      : FormatReport(path, *report));
  co_return Status();
}

void AddInfoCommand(CLI::App& program) {
  CLI::App& command =
      AddCommand(program, "info", "Show a file's owner, extents, reference counts and replicas",
                 "/mnt/hive/images/base.img");
  InfoArguments& arguments = SetPoolAction(command, PrintFileReport);
  command.add_option("PATH", arguments.path, "A path in a local mount, or from the pool's root")
      ->required();
  AddSizeOption(command, "--offset", arguments.offset, "List extents from this file offset");
  command.add_option("--max-extents", arguments.max_extent_count, "Extents to list")
      ->check(CLI::Range(0, 100'000))
      ->capture_default_str();
  AddJsonFlag(command, arguments.use_json);
}

const CommandRegistration kInfoRegistration(AddInfoCommand);

}  // namespace
}  // namespace hivefs
