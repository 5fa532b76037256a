#include "client/recovery/journal_files.h"

#include <climits>

#include "base/overloaded.h"
#include "protocol/shard_map.h"

namespace hivefs {
namespace {

using EntryName = std::pair<InodeId, std::string>;

void TruncateFile(JournaledFile& file, uint64_t size) {
  file.is_regular_file = true;
  file.size = size;
  file.content.AssignRange(size, kMaxFileSize, std::nullopt);
}

void ApplyWrite(JournaledFile& file, const WriteOperation& write) {
  file.is_regular_file = true;
  file.size = std::max(file.size, write.min_size);
  for (const RangeUpdate& range : write.ranges) {
    file.content.AssignRange(range.offset, range.offset + range.length, std::nullopt);
    for (const Extent& extent : range.extents) {
      file.content.AssignRange(extent.file_offset, extent.GetEnd(), extent);
    }
  }
}

void ApplyRecord(const RecordPayload& payload, std::map<InodeId, JournaledFile>& files,
                 std::map<EntryName, InodeId>& entries) {
  std::visit(
      Overloaded{
          [&](const CreateOperation& create) {
            entries[{create.parent, create.name}] = create.inode;
            if (S_ISREG(create.mode)) TruncateFile(files[create.inode], 0);
          },
          [&](const LinkOperation& link) { entries[{link.parent, link.name}] = link.inode; },
          [&](const UnlinkOperation& unlink) { entries.erase({unlink.parent, unlink.name}); },
          [&](const RenameOperation& rename) {
            entries.erase({rename.parent, rename.name});
            if (payload.targets.empty()) return;
            entries[{rename.new_parent, rename.new_name}] = payload.targets.front();
            if (rename.mode == RenameMode::kExchange) {
              entries[{rename.parent, rename.name}] = payload.targets.back();
            }
          },
          [&](const SetAttributesOperation& change) {
            if (change.size) TruncateFile(files[change.inode], *change.size);
          },
          [&](const WriteOperation& write) { ApplyWrite(files[write.inode], write); },
          [](const auto&) {}},
      payload.record.operation);
}

bool IsPathComponent(const std::string& name) {
  return !name.empty() && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string::npos;
}

std::string BuildPath(InodeId inode, const std::map<InodeId, EntryName>& names) {
  std::string path;
  while (names.contains(inode) && path.size() < PATH_MAX / 2) {
    const auto& [parent, name] = names.at(inode);
    path.insert(0, "/" + name);
    inode = parent;
  }
  if (inode != kRootInode) return fmt::format("inode-{}{}", inode, path);
  return path.empty() ? "/" : path;
}

}  // namespace

Result<std::map<InodeId, JournaledFile>> ListJournaledFiles(const JournalRecovery& recovery) {
  std::map<InodeId, JournaledFile> files;
  std::map<EntryName, InodeId> entries;
  for (const RecoveredRecord& record : recovery.records) {
    if (record.is_damaged) {
      files[record.inode].has_damaged_record = true;
      ++files[record.inode].record_count;
      continue;
    }
    const RecordPayload payload = HIVEFS_TRY(DecodeRecordPayload(record.payload));
    for (const InodeId inode : ListSubjectInodes(payload)) ++files[inode].record_count;
    ApplyRecord(payload, files, entries);
  }
  std::map<InodeId, EntryName> names;
  for (const auto& [entry, inode] : entries) {
    if (IsPathComponent(entry.second)) names.emplace(inode, entry);
  }
  for (auto& [inode, file] : files) file.path = BuildPath(inode, names);
  return files;
}

}  // namespace hivefs
