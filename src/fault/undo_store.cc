#include "fault/undo_store.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <set>

#include "base/codec.h"
#include "base/units.h"

namespace hivefs {
namespace {

// Beyond these limits the oldest directory operations count as written back.
constexpr size_t kMaxOperationCount = 256;
constexpr uint64_t kMaxUnlinkedByteCount = 256 * kMiB;

std::string GetAbsolutePath(const std::string& path) {
  return path.empty() ? path : std::filesystem::absolute(path).string();
}

std::string GetParentPath(const std::string& path) {
  return std::filesystem::absolute(path).parent_path();
}

// The operations of a directory reach the disk in order, as on ext4 and XFS. This class sees
// operations newest first, and tells which of them precede a durable one.
class DurableDirectorySet {
 public:
  void AddDirectories(const std::vector<std::string>& directories) {
    directories_.insert(directories.begin(), directories.end());
  }
  bool ContainsAny(const std::vector<std::string>& directories) const {
    return std::ranges::any_of(directories,
                               [this](const auto& name) { return directories_.contains(name); });
  }

 private:
  std::set<std::string> directories_;
};

bool RenameIfAbsent(const std::string& source, const std::string& destination) {
  return renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE) == 0;
}

}  // namespace

Result<std::unique_ptr<UndoStore>> UndoStore::Open(const std::string& fault_directory) {
  const std::string directory = GetAbsolutePath(fault_directory + "/undo");
  HIVEFS_TRY(BlockingDisk::CreateDirectories(directory));
  auto lock = BlockingDisk().OpenFile(fault_directory + "/lock", {.create = true, .lock = true});
  if (lock.status().ToErrno() == EWOULDBLOCK) {
    return MakeError(ErrorCode::kBusy, "a running process uses the fault directory {}",
                     fault_directory);
  }
  auto store = std::make_unique<UndoStore>(directory, HIVEFS_TRY(std::move(lock)));
  HIVEFS_TRY(store->LoadOperations());
  return store;
}

Result<std::shared_ptr<FileUndoLog>> UndoStore::OpenFileLog(const std::string& path) {
  const std::string identifier = GetFileIdentifier(path);
  if (auto log = open_logs_[identifier].lock()) return log;
  HIVEFS_TRY(RegisterParentDirectory(path));
  auto log = HIVEFS_TRY(FileUndoLog::Open(GetPath(identifier, ".log")));
  open_logs_[identifier] = log;
  return log;
}

Status UndoStore::RunDirectoryOperation(const std::string& old_path, const std::string& new_path,
                                        const std::function<Status()>& execute) {
  const std::string unlinked_path = old_path.empty() || new_path.empty() ? old_path : new_path;
  Operation operation{.old_path = GetAbsolutePath(old_path),
                      .new_path = GetAbsolutePath(new_path),
                      .moved_file = GetFileIdentifier(old_path.empty() ? new_path : old_path),
                      .unlinked_file = GetFileIdentifier(unlinked_path)};
  for (const std::string& path : {old_path, new_path}) {
    if (path.empty()) continue;
    HIVEFS_TRY(RegisterParentDirectory(path));
    operation.directories.push_back(GetFileIdentifier(GetParentPath(path)));
  }
  const uint64_t number = operations_.empty() ? 0 : operations_.rbegin()->first + 1;
  const std::string saved_path = GetPath(number, ".file");
  unlink(saved_path.c_str());  // A killed process may have left it.
  std::error_code link_error;
  if (!operation.unlinked_file.empty()) {
    operation.unlinked_byte_count = std::filesystem::file_size(unlinked_path, link_error);
    std::filesystem::create_hard_link(unlinked_path, saved_path, link_error);
  }
  const auto record =
      HIVEFS_TRY(BlockingDisk().OpenFile(GetPath(number, ".operation"), {.create = true}));
  Status status = record->Write(0, EncodeToBuffers(operation));
  if (status.ok()) status = execute();
  if (!status.ok()) operation.unlinked_file.clear();
  operations_.emplace(number, std::move(operation));
  if (!status.ok()) DiscardOperation(number);
  // A file on another filesystem cannot be saved, so its removal counts as written back.
  while (link_error && !operations_.empty()) DiscardOperation(operations_.begin()->first);
  DiscardExcessOperations();
  return status;
}

void UndoStore::MarkDirectorySynced(const std::string& directory) {
  DurableDirectorySet durable_directories;
  durable_directories.AddDirectories({GetFileIdentifier(directory)});
  std::set<uint64_t> durable_numbers;
  for (auto entry = operations_.rbegin(); entry != operations_.rend(); ++entry) {
    if (!durable_directories.ContainsAny(entry->second.directories)) continue;
    durable_directories.AddDirectories(entry->second.directories);
    durable_numbers.insert(entry->first);
  }
  for (const uint64_t number : durable_numbers) DiscardOperation(number);
}

Result<PowerLossReport> UndoStore::ApplyPowerLoss(uint64_t seed) {
  std::mt19937_64 random(seed);
  PowerLossReport report;
  HIVEFS_TRY(DamageFiles(random, report));
  DurableDirectorySet durable_directories;
  for (auto entry = operations_.rbegin(); entry != operations_.rend(); ++entry) {
    const auto& [number, operation] = *entry;
    if (durable_directories.ContainsAny(operation.directories) || random() % 3 == 0) {
      durable_directories.AddDirectories(operation.directories);
    } else if (UndoOperation(number, operation)) {
      ++report.undone_directory_operation_count;
    }
  }
  operations_.clear();
  for (const std::string& name : HIVEFS_TRY(BlockingDisk::ListDirectory(directory_))) {
    HIVEFS_TRY(BlockingDisk().RemoveFile(GetPath(name, "")));
  }
  return report;
}

Status UndoStore::LoadOperations() {
  for (const std::filesystem::path name : HIVEFS_TRY(BlockingDisk::ListDirectory(directory_))) {
    uint64_t number = 0;
    if (name.extension() != ".operation" || !absl::SimpleAtoi(name.stem().string(), &number))
      continue;
    const std::string bytes = HIVEFS_TRY(ReadFileContents(GetPath(number, ".operation")));
    // An incomplete record belongs to an operation that never started.
    const Result<Operation> operation = Decode<Operation>(std::string_view(bytes));
    operations_[number] = operation.ok() ? *operation : Operation{};
    if (!operation.ok()) DiscardOperation(number);
  }
  return {};
}

Status UndoStore::RegisterParentDirectory(const std::string& path) const {
  const std::string parent = GetParentPath(path);
  const std::string link_path = GetPath(GetFileIdentifier(parent), ".link");
  if (symlink(parent.c_str(), link_path.c_str()) == 0 || errno == EEXIST) return {};
  return Status::FromErrno(errno, "cannot create " + link_path);
}

void UndoStore::DiscardOperation(uint64_t number) {
  const Operation operation = std::move(operations_.extract(number).mapped());
  unlink(GetPath(number, ".operation").c_str());
  unlink(GetPath(number, ".file").c_str());
  if (operation.unlinked_file.empty()) return;
  unlink(GetPath(operation.unlinked_file, ".log").c_str());
  open_logs_.erase(operation.unlinked_file);
}

void UndoStore::DiscardExcessOperations() {
  uint64_t byte_count = 0;
  for (const auto& [number, operation] : operations_) byte_count += operation.unlinked_byte_count;
  while (operations_.size() > kMaxOperationCount || byte_count > kMaxUnlinkedByteCount) {
    byte_count -= operations_.begin()->second.unlinked_byte_count;
    DiscardOperation(operations_.begin()->first);
  }
}

Status UndoStore::DamageFiles(std::mt19937_64& random, PowerLossReport& report) const {
  // Sorted by path, so that the outcome does not depend on inode numbers.
  std::set<std::filesystem::path> directories = {directory_};
  for (const std::string& name : HIVEFS_TRY(BlockingDisk::ListDirectory(directory_))) {
    std::error_code error;
    if (!name.ends_with(".link")) continue;
    const auto directory = std::filesystem::canonical(GetPath(name, ""), error);
    if (!error) directories.insert(directory);
  }
  for (const std::filesystem::path& directory : directories) {
    for (const std::string& name : HIVEFS_TRY(BlockingDisk::ListDirectory(directory))) {
      const std::string log_path = GetPath(GetFileIdentifier(directory / name), ".log");
      if (access(log_path.c_str(), F_OK) != 0) continue;
      const auto file = HIVEFS_TRY(BlockingDisk().OpenFile(directory / name, {}));
      const auto log = HIVEFS_TRY(FileUndoLog::Open(log_path));
      HIVEFS_TRY(log->ApplyPowerLoss(*file, random, report));
    }
  }
  return {};
}

bool UndoStore::UndoOperation(uint64_t number, const Operation& operation) const {
  const std::string saved_path = GetPath(number, ".file");
  if (operation.new_path.empty()) {
    return GetFileIdentifier(GetParentPath(operation.old_path)) == operation.directories.front() &&
           RenameIfAbsent(saved_path, operation.old_path);
  }
  if (GetFileIdentifier(operation.new_path) != operation.moved_file) return false;
  if (operation.old_path.empty()) return unlink(operation.new_path.c_str()) == 0;
  if (!RenameIfAbsent(operation.new_path, operation.old_path)) return false;
  RenameIfAbsent(saved_path, operation.new_path);
  return true;
}

Result<PowerLossReport> ApplyPowerLoss(const std::string& fault_directory, uint64_t seed) {
  return HIVEFS_TRY(UndoStore::Open(fault_directory))->ApplyPowerLoss(seed);
}

}  // namespace hivefs
