#include <CLI/CLI.hpp>
#include <filesystem>

#include "admin/formatting.h"
#include "cli/command.h"
#include "cli/options.h"
#include "cli/process.h"
#include "client/journal/journal_recovery.h"
#include "client/recovery/journal_files.h"
#include "config/quantity.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

struct JournalArguments {
  std::string journal_path;
  std::string output_directory;  // Empty for `inspect`.
  bool use_json = false;
};

// The parts of one file that the journal holds, and those that it lacks.
struct FileCoverage {
  std::vector<std::pair<Extent, JournalChunkLocation>> extents;
  uint64_t journaled_bytes = 0;
  std::vector<std::pair<uint64_t, uint64_t>> missing_ranges;  // [begin, end)
};

using ChunkLocations = std::map<ChunkHash, JournalChunkLocation>;

FileCoverage ComputeCoverage(const JournaledFile& file, const ChunkLocations& chunks) {
  FileCoverage coverage;
  auto& missing = coverage.missing_ranges;
  file.content.VisitRange(0, kMaxFileSize, [&](uint64_t begin, uint64_t end, const auto* value) {
    const std::optional<Extent> extent = value != nullptr ? *value : std::nullopt;
    if (value != nullptr && !extent) return true;
    if (extent && chunks.contains(extent->hash)) {
      coverage.extents.emplace_back(extent->Clip(begin, end), chunks.at(extent->hash));
      coverage.journaled_bytes += end - begin;
    } else if (!missing.empty() && missing.back().second == begin) {
      missing.back().second = end;
    } else {
      missing.emplace_back(begin, end);
    }
    return true;
  });
  return coverage;
}

Task<Status> ExportFile(Disk& disk, const JournalFile& journal, std::filesystem::path path,
                        uint64_t size, const FileCoverage& coverage) {
  HIVEFS_CO_TRY(co_await disk.CreateDirectories(path.parent_path()));
  const auto output = HIVEFS_CO_TRY(co_await disk.OpenFile(path, {.create = true}));
  for (const auto& [extent, location] : coverage.extents) {
    const Buffer chunk = HIVEFS_CO_TRY(co_await ReadJournalChunk(journal, location));
    HIVEFS_CO_TRY(co_await output->Write(extent.file_offset,
                                         {chunk.Slice(extent.chunk_offset, extent.length)}));
  }
  HIVEFS_CO_TRY(co_await output->Truncate(size));
  HIVEFS_CO_TRY(co_await output->Sync());
  co_return co_await disk.SyncDirectory(path.parent_path());
}

JsonValue DescribeJournal(const JournalSuperblock& superblock, const JournalScan& scan) {
  JsonValue damage = JsonValue::array();
  for (const JournalDamage& range : scan.recovery.damage) {
    damage.push_back({{"file_offset", kJournalRingOffset + range.position % superblock.capacity},
                      {"size", range.size},
                      {"has_unidentified_records", range.has_unidentified_records}});
  }
  return {{"pool_id", fmt::format("{:016x}", superblock.pool)},
          {"journal_id", fmt::format("{:016x}", superblock.id)},
          {"mount_epoch", superblock.mount_epoch},
          {"capacity_bytes", superblock.capacity},
          {"used_bytes", scan.end_position - superblock.tail_position},
          {"record_count", scan.recovery.records.size()},
          {"chunk_count", scan.recovery.chunks.size()},
          {"torn_bytes", scan.recovery.torn_bytes},
          {"damage", damage},
          {"files", JsonValue::array()}};
}

// A missing range that ends in null extends to the unknown end of the file.
JsonValue DescribeFile(InodeId inode, const JournaledFile& file, const FileCoverage& coverage,
                       bool has_unidentified_damage) {
  JsonValue missing = JsonValue::array();
  for (const auto& [begin, end] : coverage.missing_ranges) {
    missing.push_back({begin, end == kMaxFileSize ? JsonValue() : JsonValue(end)});
  }
  std::string state = missing.empty() ? "complete" : "partial";
  if (file.has_damaged_record || has_unidentified_damage) state = "damaged";
  if (!file.is_regular_file && state != "damaged") state = "metadata";
  return {{"inode", inode.value},
          {"path", EscapeName(file.path)},
          {"state", state},
          {"record_count", file.record_count},
          {"journaled_bytes", coverage.journaled_bytes},
          {"missing_ranges", missing}};
}

std::string FormatReport(const JsonValue& report) {
  std::vector<TableRow> rows{
      {"Pool:", report["pool_id"]},
      {"Journal id:", report["journal_id"]},
      {"Mount epoch:", report["mount_epoch"].dump()},
      {"Used:", FormatSize(report["used_bytes"]) + " of " + FormatSize(report["capacity_bytes"])},
      {"Records:", report["record_count"].dump()},
      {"Chunks:", report["chunk_count"].dump()},
      {"Torn tail:", FormatSize(report["torn_bytes"])}};
  for (const JsonValue& damage : report["damage"]) {
    rows.push_back(
        {"Damage:", damage["size"].dump() + " bytes at offset " + damage["file_offset"].dump()});
  }
  std::string summary = FormatTable(rows);
  if (report["files"].empty()) return summary;
  rows = {{"INODE", "RECORDS", "DATA", "STATE", "PATH"}};
  for (const JsonValue& file : report["files"]) {
    rows.push_back({file["inode"].dump(), file["record_count"].dump(),
                    FormatSize(file["journaled_bytes"]), file["state"], file["path"]});
  }
  return summary + "\n" + FormatTable(rows);
}

Task<Status> CreateEmptyDirectory(Disk& disk, std::string path) {
  HIVEFS_CO_TRY(co_await disk.CreateDirectories(path));
  const std::vector<std::string> names = HIVEFS_CO_TRY(co_await disk.ListDirectory(path));
  if (names.empty()) co_return Status();
  co_return MakeError(ErrorCode::kAlreadyExists, "{} is not empty; choose a new directory", path);
}

Task<Status> ReportJournal(Disk& disk, const JournalArguments& arguments) {
  const auto journal = co_await JournalFile::OpenReadOnly(disk, arguments.journal_path);
  HIVEFS_CO_TRY(journal.status().WithContext("journal " + arguments.journal_path));
  const JournalScan scan = HIVEFS_CO_TRY(co_await ScanJournal(*journal));
  const auto files = HIVEFS_CO_TRY(ListJournaledFiles(scan.recovery));
  const bool has_unidentified_damage =
      std::ranges::any_of(scan.recovery.damage, &JournalDamage::has_unidentified_records);
  ChunkLocations chunks;
  for (const RecoveredChunk& chunk : scan.recovery.chunks) chunks[chunk.hash] = chunk.location;

  const std::string& directory = arguments.output_directory;
  if (!directory.empty()) HIVEFS_CO_TRY(co_await CreateEmptyDirectory(disk, directory));
  JsonValue report = DescribeJournal(journal->superblock(), scan);
  size_t failure_count = 0;
  for (const auto& [inode, file] : files) {
    const FileCoverage coverage = ComputeCoverage(file, chunks);
    JsonValue& entry =
        report["files"].emplace_back(DescribeFile(inode, file, coverage, has_unidentified_damage));
    if (directory.empty() || !file.is_regular_file) continue;
    const auto path = std::filesystem::path(directory) / entry["state"].get<std::string>() /
                      std::filesystem::path(file.path).relative_path();
    const Status status = co_await ExportFile(disk, *journal, path, file.size, coverage);
    if (status.ok()) {
      entry["exported_path"] = EscapeName(path.string());
      continue;
    }
    std::ignore = co_await disk.RemoveFile(path);  // Its directory would label it wrongly.
    entry["export_error"] = EscapeName(status.message());
    fmt::print(stderr, "cannot export inode {}: {}\n", inode, EscapeName(status.message()));
    ++failure_count;
  }
  if (!directory.empty())
    HIVEFS_CO_TRY(ReplaceFileContents(directory + "/manifest.json", FormatJson(report)));
  fmt::print("{}", arguments.use_json ? FormatJson(report) : FormatReport(report));
  if (failure_count > 0) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "{} files could not be written to {}; the others are exported",
                        failure_count, directory);
  }
  if (scan.recovery.damage.empty()) co_return Status();
  co_return Status(ErrorCode::kCorruption,
                   "the journal is damaged; mount it to commit the unaffected files");
}

JournalArguments& AddJournalAction(CLI::App& command) {
  const auto arguments = std::make_shared<JournalArguments>();
  command.add_option("JOURNAL", arguments->journal_path, "A journal file that is not mounted")
      ->required();
  AddJsonFlag(command, arguments->use_json);
  SetAction(command, [arguments] {
    return RunInEnvironment({}, [&](Environment& environment) {
      return ReportJournal(environment.GetDisk(), *arguments);
    });
  });
  return *arguments;
}

const CommandRegistration kJournalCommand([](CLI::App& program) {
  CLI::App& journal =
      AddCommand(program, "journal", "Read a host journal offline", "inspect /cache/journal");
  journal.require_subcommand(1);
  AddJournalAction(AddCommand(journal, "inspect",
                              "List the files that a journal changes, and any damage",
                              "/cache/journal"));
  CLI::App& command =
      AddCommand(journal, "export",
                 "Copy the file data of a journal to DIRECTORY/complete, partial and damaged",
                 "/cache/journal /tmp/rescued");
  JournalArguments& arguments = AddJournalAction(command);
  command.add_option("DIRECTORY", arguments.output_directory, "A new or empty directory")
      ->required();
});

}  // namespace
}  // namespace hivefs
