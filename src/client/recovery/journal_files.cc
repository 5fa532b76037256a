#include "client/recovery/journal_files.h"

#include <climits>

#include "base/overloaded.h"
#include "client/push/record_entries.h"
#include "protocol/shard_map.h"

namespace hivefs {
namespace {

// Other hosts may have changed anything between two ownerships, and all that preceded is committed.
JournaledFile& ContinueOwnership(JournaledFile& file, uint64_t generation) {
  if (std::exchange(file.generation, generation) != generation) {
    file.size = 0;
    file.content = {};
  }
  return file;
}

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

void ApplyRecord(const Record& record, std::map<InodeId, JournaledFile>& files) {
  std::visit(
      Overloaded{[&](const CreateOperation& create) {
                   if (S_ISREG(create.mode))
                     TruncateFile(ContinueOwnership(files[create.inode], 1), 0);
                 },
                 [&](const SetAttributesOperation& change) {
                   JournaledFile& file = ContinueOwnership(files[change.inode], record.generation);
                   if (change.size) TruncateFile(file, *change.size);
                 },
                 [&](const WriteOperation& write) {
                   ApplyWrite(ContinueOwnership(files[write.inode], record.generation), write);
                 },
                 [](const auto&) {}},
      record.operation);
}

bool IsPathComponent(const std::string& name) {
  return !name.empty() && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string::npos;
}

std::string BuildPath(InodeId inode, const std::map<InodeId, EntryKey>& names) {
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
  EntryTargets entries;
  for (const RecoveredRecord& record : recovery.records) {
    if (record.is_damaged) {
      files[record.inode].has_damaged_record = true;
      ++files[record.inode].record_count;
      if (record.second_inode) files[record.second_inode].has_damaged_record = true;
      continue;
    }
    const RecordPayload payload = HIVEFS_TRY(DecodeRecordPayload(record.payload));
    for (const InodeId inode : ListSubjectInodes(payload)) ++files[inode].record_count;
    ApplyRecord(payload.record, files);
    for (const EntryChange& change : ListEntryChanges(payload))
      entries[change.GetKey()] = change.inode;
  }
  std::map<InodeId, EntryKey> names;
  for (const auto& [entry, inode] : entries) {
    if (inode && IsPathComponent(entry.second)) names.emplace(inode, entry);
  }
  for (auto& [inode, file] : files) file.path = BuildPath(inode, names);
  return files;
}

}  // namespace hivefs
