#include "client/recovery/lost_and_found.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "base/overloaded.h"
#include "chunking/hash.h"
#include "client/push/record_entries.h"
#include "client/recovery/uncommitted_paths.h"
#include "protocol/inode_update.h"
#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

constexpr uint64_t kConcurrentFileCount = 64;
constexpr size_t kMaxCommitBytes = 256 * kKiB;

struct ExportedFile {
  InodeId inode;
  InodeId base_inode;  // Holds the committed content, or is 0.
  std::optional<CreateOperation> create;
  std::vector<const PendingRecord*> changes;
  bool is_incomplete = false;
  std::string path;
  bool is_removed = false;   // Another file may have had `path` last.
  bool is_unlinked = false;  // The hive has removed its last name, for this host or another.
};

// An ownership ends only after its records have committed. So a restore has undone those of the
// earlier one, together with any change that another host made before the later one.
bool SpansOwnerships(const ExportedFile& file) {
  if (file.changes.empty()) return false;
  const uint64_t generation = file.create ? 1 : file.changes.front()->payload.record.generation;
  return file.changes.back()->payload.record.generation != generation;
}

std::map<InodeId, ExportedFile> GroupRecordsByFile(const UnappliedRecords& unapplied) {
  std::map<InodeId, ExportedFile> files;
  for (const PendingRecord& record : unapplied.records) {
    const Operation& operation = record.payload.record.operation;
    if (const auto* create = std::get_if<CreateOperation>(&operation)) {
      files[create->inode].create = *create;
    } else if (const auto* write = std::get_if<WriteOperation>(&operation)) {
      files[write->inode].changes.push_back(&record);
    } else if (const auto* change = std::get_if<SetAttributesOperation>(&operation)) {
      files[change->inode].changes.push_back(&record);
    }
    for (const EntryChange& change : ListEntryChanges(record.payload)) {
      if (change.inode) files.try_emplace(change.inode);
    }
  }
  std::erase_if(files, [&](const auto& entry) { return !unapplied.IsSelected(entry.first); });
  for (auto& [inode, file] : files) {
    file.inode = inode;
    file.is_incomplete = unapplied.follows_gap || unapplied.incomplete_inodes.contains(inode) ||
                         SpansOwnerships(file);
    if (!unapplied.retained_files && !file.create) file.base_inode = inode;
  }
  for (const auto [inode, copy] : unapplied.retained_files.value_or(std::vector<RetainedFile>())) {
    if (files.contains(inode)) files[inode].base_inode = copy;
  }
  return files;
}

// An unlink that is a request leaves no record, but another file with the same path reveals it.
void MarkReplacedFiles(std::map<InodeId, ExportedFile>& files) {
  std::map<std::string_view, size_t> path_counts;
  for (const auto& [inode, file] : files) ++path_counts[file.path];
  for (auto& [inode, file] : files) {
    if (file.is_unlinked && path_counts[file.path] > 1) file.is_removed = true;
  }
}

// Returns the state of `file` before its changes, and marks it incomplete if that is gone.
Task<Result<Inode>> LoadBaseInode(ShardRouter& router, ExportedFile& file) {
  if (file.create) co_return MakeInode(*file.create, {}, {});
  const ShardId shard = router.GetShardMap()->GetMetadataShard(file.inode).id;
  const InspectInodesRequest request{{file.base_inode ? file.base_inode : file.inode}};
  const InspectInodesReply reply = HIVEFS_CO_TRY(co_await router.Call(shard, request));
  // An eviction retains only regular files, since other types have no content that can change.
  if (!reply.inodes.empty() && (file.base_inode || !reply.inodes.front().IsRegularFile()))
    co_return reply.inodes.front();
  file.is_incomplete = true;
  co_return Inode{.attributes = {.mode = S_IFREG | S_IRUSR | S_IWUSR}};
}

// Returns false if a chunk of `base` is lost.
Task<Result<bool>> CopyBaseContent(ExportSession& session, InodeId base, InodeId copy) {
  ShardRouter& router = session.GetRouter();
  const ShardId shard = router.GetShardMap()->GetMetadataShard(base).id;
  bool is_complete = true;
  for (GetExtentsRequest request{base}; request.offset < kMaxFileSize;) {
    const GetExtentsReply page = HIVEFS_CO_TRY(co_await router.Call(shard, request));
    // The extents of an unfinished append are beyond the size.
    const uint64_t mapped_end = page.extents.empty() ? 0 : page.extents.back().GetEnd();
    PendingRecord record;
    record.payload.record.operation =
        WriteOperation{.ranges = {{request.offset, page.end_offset - request.offset, page.extents}},
                       .min_size = std::max(page.size, mapped_end)};
    for (const Extent& extent : page.extents) {
      record.chunks.push_back(MakePendingChunk({extent.hash, extent.chunk_size}));
    }
    if (!HIVEFS_CO_TRY(co_await session.ApplyRecords(copy, {&record}))) is_complete = false;
    request.offset = page.end_offset;
  }
  co_return is_complete;
}

Task<Status> WriteContent(ExportSession& session, InodeId base, InodeId copy, ExportedFile& file) {
  if (base) {
    const bool is_complete = HIVEFS_CO_TRY(co_await CopyBaseContent(session, base, copy));
    file.is_incomplete = file.is_incomplete || !is_complete;
  }
  for (size_t index = 0; index < file.changes.size();) {
    std::vector<const PendingRecord*> batch;
    for (size_t byte_count = 0; index < file.changes.size() && byte_count < kMaxCommitBytes;) {
      byte_count += batch.emplace_back(file.changes[index++])->payload_size;
    }
    const bool is_complete = HIVEFS_CO_TRY(co_await session.ApplyRecords(copy, std::move(batch)));
    file.is_incomplete = file.is_incomplete || !is_complete;
  }
  co_return Status();
}

// The changes apply to the version that the host owned. Other hosts can change the base once that
// ownership has ended, and an ownership never resumes, so a check after the copy covers the copy.
Task<Result<bool>> IsBaseUnchanged(ShardRouter& router, const UnappliedRecords& unapplied,
                                   const ExportedFile& file) {
  const ShardId shard = router.GetShardMap()->GetMetadataShard(file.inode).id;
  const InspectInodesRequest request{{file.base_inode, file.inode}};
  const std::vector<Inode> inodes = HIVEFS_CO_TRY(co_await router.Call(shard, request)).inodes;
  const auto base = std::ranges::find(inodes, file.base_inode, &Inode::id);
  if (base == inodes.end() || base->owner.journal != unapplied.journal || base->is_discarded) {
    co_return false;
  }
  if (file.changes.empty()) co_return !unapplied.is_outdated;
  // After a restore of the pool, the eviction may have broken an earlier ownership of this journal.
  const uint64_t generation = file.changes.front()->payload.record.generation;
  if (base->evicted_generation.value_or(generation) != generation) co_return false;
  const auto current = std::ranges::find(inodes, file.inode, &Inode::id);
  // Only another copy of the journal can have acquired the file again before the eviction.
  const bool is_retained_copy = file.base_inode != file.inode;
  if (!unapplied.is_outdated && is_retained_copy) {
    co_return current == inodes.end() || current->owner.generation >= generation;
  }
  co_return current != inodes.end() && current->owner.generation == generation;
}

// For a file without content, whose copy is created in its final state.
void ApplyAttributeChanges(ExportedFile& file, Inode& inode) {
  for (const PendingRecord* record : file.changes) {
    const auto* change = std::get_if<SetAttributesOperation>(&record->payload.record.operation);
    if (change == nullptr || !ApplySetAttributes(*change, inode).ok()) file.is_incomplete = true;
  }
}

// The name marks the file as partial until its export has ended, also after a crash.
Task<Status> ExportFile(ExportSession& session, Semaphore& concurrency, InodeId directory,
                        const UnappliedRecords& unapplied, ExportedFile& file) {
  const Semaphore::Permit permit = co_await concurrency.Acquire();
  Inode base = HIVEFS_CO_TRY(co_await LoadBaseInode(session.GetRouter(), file));
  if (base.IsDirectory()) co_return Status();
  if (!base.IsRegularFile()) ApplyAttributeChanges(file, base);
  const std::string name = file.path.substr(file.path.rfind('/') + 1);
  const std::string inode_suffix = fmt::format(".inode-{}", file.inode);
  CreateOperation create{.parent = directory,
                         .name = AppendNameSuffix(name, inode_suffix + ".partial"),
                         .mode = base.attributes.mode,
                         .uid = base.attributes.uid,
                         .gid = base.attributes.gid,
                         .device = base.attributes.device,
                         .symlink_target = base.symlink_target,
                         .xattrs = base.xattrs,
                         .time = base.attributes.modify_time,
                         .acquire = base.IsRegularFile()};
  const InodeId copy = HIVEFS_CO_TRY(co_await session.CreateInode(create));
  if (base.IsRegularFile()) {
    HIVEFS_CO_TRY(co_await WriteContent(session, base.id, copy, file));
    if (base.id && !file.is_incomplete) {
      file.is_incomplete =
          !HIVEFS_CO_TRY(co_await IsBaseUnchanged(session.GetRouter(), unapplied, file));
    }
    HIVEFS_CO_TRY(co_await session.ReleaseInode(copy));
  }
  const std::string suffix = file.is_incomplete ? ".incomplete" : "";
  Status status = Status::FromErrno(EEXIST);
  if (!file.is_removed) {
    status = co_await session.RenameEntry(directory, create.name, AppendNameSuffix(name, suffix));
  }
  if (status.ToErrno() == EEXIST) {
    status = co_await session.RenameEntry(directory, create.name,
                                          AppendNameSuffix(name, inode_suffix + suffix));
  }
  co_return status.ToErrno() == EEXIST ? Status() : status;
}

// An action, and the (directory, name) of each of its paths. An empty name is the inode itself.
struct NameChange {
  const char* action = nullptr;
  std::vector<std::pair<InodeId, std::string>> entries;
};

NameChange DescribeNameChange(const Operation& operation) {
  return std::visit(
      Overloaded{[](const LinkOperation& link) -> NameChange {
                   return {"link", {{link.parent, link.name}}};
                 },
                 [](const UnlinkOperation& unlink) -> NameChange {
                   return {"remove", {{unlink.parent, unlink.name}}};
                 },
                 [](const RenameOperation& rename) -> NameChange {
                   return {rename.mode == RenameMode::kExchange ? "exchange" : "rename",
                           {{rename.parent, rename.name}, {rename.new_parent, rename.new_name}}};
                 },
                 [](const CreateOperation& create) -> NameChange {
                   return {"create", {{create.parent, create.name}}};
                 },
                 [](const SetAttributesOperation& change) -> NameChange {
                   return {"set-attributes", {{change.inode, ""}}};
                 },
                 [](const auto& /*other*/) { return NameChange{}; }},
      operation);
}

Task<Status> WriteTextFile(ExportSession& session, std::string path, std::string text) {
  const size_t separator = path.rfind('/');
  const InodeId directory =
      HIVEFS_CO_TRY(co_await session.CreateDirectories(path.substr(0, separator)));
  CreateOperation create{.parent = directory,
                         .name = path.substr(separator + 1),
                         .mode = S_IFREG | S_IRUSR | S_IWUSR,
                         .time = session.GetWallTime(),
                         .acquire = true};
  const InodeId inode = HIVEFS_CO_TRY(co_await session.CreateInode(create));
  const Buffer content = Buffer::FromString(std::move(text));
  const size_t chunk_size = session.GetRouter().GetShardMap()->chunking.max_size;
  for (uint64_t offset = 0; offset < content.size(); offset += chunk_size) {
    const Buffer bytes = content.Slice(offset, chunk_size);
    const auto size = static_cast<uint32_t>(bytes.size());
    const Extent extent{offset, size, ComputeChunkHash(bytes.view()), 0, size};
    PendingRecord record{.chunks = {MakePendingChunk({extent.hash, size}, {bytes})}};
    record.payload.record.operation =
        WriteOperation{.ranges = {{offset, size, {extent}}}, .min_size = extent.GetEnd()};
    HIVEFS_CO_TRY(co_await session.ApplyRecords(inode, {&record}));
  }
  co_return co_await session.ReleaseInode(inode);
}

// Lists the changes other than writes in a text file, since exported files cannot show them all.
Task<Status> ExportNameChanges(ExportSession& session, std::string output_directory,
                               const UnappliedRecords& unapplied) {
  std::vector<NameChange> changes;
  std::set<InodeId> inodes;
  for (const PendingRecord& record : unapplied.records) {
    NameChange change = DescribeNameChange(record.payload.record.operation);
    if (change.entries.empty() || !unapplied.IsSelected(record) ||
        unapplied.replayed_sequences.contains(record.GetSequence()))
      continue;
    for (const auto& [inode, name] : change.entries) inodes.insert(inode);
    changes.push_back(std::move(change));
  }
  if (changes.empty()) co_return Status();
  ShardRouter& router = session.GetRouter();
  const auto paths =
      co_await FindUncommittedPaths(router, unapplied.records, {inodes.begin(), inodes.end()});
  std::string text;
  for (const NameChange& change : changes) {
    text += change.action;
    for (const auto& [inode, name] : change.entries) {
      text += fmt::format(" \"{}\"",
                          absl::CEscape(paths.at(inode).path + (name.empty() ? "" : "/") + name));
    }
    text += '\n';
  }
  // The random name of the directory keeps this name apart from those of exported files.
  const std::string path = fmt::format("{}{}.unapplied-{}", output_directory,
                                       output_directory.substr(output_directory.rfind('/')),
                                       router.GetShardMap()->GetMetadataShard(*inodes.begin()).id);
  spdlog::warn("{} changes of names and attributes are not applied; {} lists them", changes.size(),
               path);
  co_return co_await WriteTextFile(session, path, std::move(text));
}

}  // namespace

std::string GenerateExportName(JournalId journal) {
  return fmt::format("{:016x}-{:08x}", journal, static_cast<uint32_t>(GenerateRandom()));
}

Task<Status> ExportFiles(ExportSession& session, std::string directory_name,
                         UnappliedRecords unapplied) {
  std::set<InodeId> reverted_inodes;
  for (const PendingRecord& record : unapplied.records) {
    if (!unapplied.IsSelected(record)) continue;
    for (const InodeId inode : ListChangedInodes(record.payload)) reverted_inodes.insert(inode);
  }
  if (reverted_inodes.empty()) co_return Status();
  co_await session.RecordLostChanges(std::move(reverted_inodes));
  const std::string output_directory =
      HIVEFS_CO_TRY(co_await session.CreateOutputDirectory(directory_name));
  HIVEFS_CO_TRY(co_await ExportNameChanges(session, output_directory, unapplied));
  std::map<InodeId, ExportedFile> files = GroupRecordsByFile(unapplied);
  if (files.empty()) co_return Status();
  std::vector<InodeId> inodes;
  inodes.reserve(files.size());
  for (const auto& [inode, file] : files) {
    inodes.push_back(inode);
    if (file.base_inode && file.base_inode != inode) inodes.push_back(file.base_inode);
  }
  const auto paths = co_await FindUncommittedPaths(session.GetRouter(), unapplied.records, inodes);
  for (auto& [inode, file] : files) {
    // A retained copy keeps the path of a file that has been removed.
    const bool has_lost_path = file.base_inode && paths.at(inode).path.starts_with("/<inode ");
    file.path = output_directory + paths.at(has_lost_path ? file.base_inode : inode).path;
    file.is_removed = paths.at(inode).is_removed;
    file.is_unlinked = has_lost_path || paths.at(inode).is_orphan;
  }
  MarkReplacedFiles(files);

  // Directories come first, so that no file takes the name of one.
  Semaphore concurrency(kConcurrentFileCount);
  std::vector<Task<Status>> exports;
  for (auto& [inode, file] : files) {
    const bool is_directory = file.create && S_ISDIR(file.create->mode) && !file.is_removed;
    const std::string path = is_directory ? file.path : file.path.substr(0, file.path.rfind('/'));
    const InodeId directory = HIVEFS_CO_TRY(co_await session.CreateDirectories(path));
    exports.push_back(ExportFile(session, concurrency, directory, unapplied, file));
  }
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(exports)));
  spdlog::warn("exported {} files with uncommitted changes to {}", files.size(), output_directory);
  co_return Status();
}

}  // namespace hivefs
