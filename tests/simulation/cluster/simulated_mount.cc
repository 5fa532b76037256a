#include "simulation/cluster/simulated_mount.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>

#include "protocol/shard_map.h"

namespace hivefs {
namespace {

constexpr size_t kListingPageSize = 5;
constexpr size_t kMaxFileBytes = 64 * kMiB;

}  // namespace

Task<Result<AttributeReply>> SimulatedMount::ResolvePath(std::string path) {
  AttributeReply found = HIVEFS_CO_TRY(co_await WalkPath(std::move(path)));
  if (!S_ISDIR(found.attributes.mode)) co_return found;
  // As in stat(2), except that the mode is the one that a permission check would have used.
  AttributeReply current = HIVEFS_CO_TRY(co_await filesystem_->GetAttributes(found.inode));
  current.attributes.mode = found.attributes.mode;
  co_return current;
}

Task<Result<AttributeReply>> SimulatedMount::WalkPath(std::string path) {
  if (path.size() <= 1) co_return co_await filesystem_->GetAttributes(kRootInode);
  const EntryName entry = HIVEFS_CO_TRY(co_await ResolveParent(path));
  const EntryReply reply = HIVEFS_CO_TRY(co_await filesystem_->Lookup(entry.parent, entry.name));
  if (!reply.target.inode) co_return Status::FromErrno(ENOENT, path);
  co_return reply.target;
}

Task<Result<SimulatedMount::EntryName>> SimulatedMount::ResolveParent(std::string path) {
  const size_t separator = path.rfind('/');
  const AttributeReply parent = HIVEFS_CO_TRY(co_await WalkPath(path.substr(0, separator)));
  co_return EntryName{parent.inode, path.substr(separator + 1)};
}

Task<Result<std::vector<std::string>>> SimulatedMount::ListDirectory(InodeId directory) {
  std::vector<std::string> names;
  for (uint64_t cookie = 0;;) {
    const auto entries = HIVEFS_CO_TRY(co_await filesystem_->ReadDirectory(
        directory, cookie, kListingPageSize, /*with_attributes=*/GenerateRandom() % 2 == 0));
    if (entries.empty()) break;
    for (const ListedEntry& entry : entries) {
      if (entry.name != "." && entry.name != "..") names.push_back(entry.name);
    }
    cookie = entries.back().cookie;
  }
  std::ranges::sort(names);
  co_return names;
}

Task<Status> SimulatedMount::MakeDirectory(std::string path) {
  const EntryName entry = HIVEFS_CO_TRY(co_await ResolveParent(path));
  co_return (co_await filesystem_->MakeNode({}, entry.parent, entry.name, S_IFDIR | 0755)).status();
}

Task<Status> SimulatedMount::Remove(std::string path) {
  const EntryName entry = HIVEFS_CO_TRY(co_await ResolveParent(path));
  const AttributeReply target = HIVEFS_CO_TRY(co_await ResolvePath(path));
  if (S_ISDIR(target.attributes.mode)) {
    co_return co_await filesystem_->RemoveDirectory(entry.parent, entry.name);
  }
  co_return co_await filesystem_->Unlink(entry.parent, entry.name);
}

Task<Status> SimulatedMount::RemoveChildren(std::string path) {
  const AttributeReply target = HIVEFS_CO_TRY(co_await ResolvePath(path));
  if (!S_ISDIR(target.attributes.mode)) co_return Status();
  const auto names = HIVEFS_CO_TRY(co_await ListDirectory(target.inode));
  for (const std::string& name : names) {
    const std::string child = fmt::format("{}/{}", path == "/" ? "" : path, name);
    HIVEFS_CO_TRY(co_await RemoveChildren(child));
    HIVEFS_CO_TRY((co_await Remove(child)).WithContext(child));
  }
  co_return Status();
}

Task<Status> SimulatedMount::Rename(std::string path, std::string new_path, RenameMode mode) {
  const EntryName source = HIVEFS_CO_TRY(co_await ResolveParent(path));
  const EntryName target = HIVEFS_CO_TRY(co_await ResolveParent(new_path));
  const auto rename = [&] {
    return filesystem_->Rename(source.parent, source.name, target.parent, target.name, mode);
  };
  const Status status = co_await rename();
  if (status.ToErrno() != ESTALE) co_return status;
  co_return co_await rename();  // The kernel retries once.
}

Task<Result<FileHandleId>> SimulatedMount::Open(std::string path, int flags) {
  const Result<AttributeReply> target = co_await ResolvePath(path);
  if (target.ok()) {
    const OpenReply reply =
        HIVEFS_CO_TRY(co_await filesystem_->Open({}, target->inode, flags & ~O_CREAT));
    co_return reply.handle;
  }
  if (target.status().ToErrno() != ENOENT || (flags & O_CREAT) == 0) co_return target.status();
  const EntryName entry = HIVEFS_CO_TRY(co_await ResolveParent(path));
  const CreateReply reply =
      HIVEFS_CO_TRY(co_await filesystem_->Create({}, entry.parent, entry.name, 0644, flags));
  co_return reply.file.handle;
}

Task<Status> SimulatedMount::Close(FileHandleId handle) {
  const Status status = co_await filesystem_->Flush(handle);
  co_await filesystem_->Release(handle);
  co_return status;
}

Task<Result<std::string>> SimulatedMount::ReadAll(FileHandleId handle) {
  const BufferList segments = HIVEFS_CO_TRY(co_await filesystem_->Read(handle, 0, kMaxFileBytes));
  std::string content;
  for (const Buffer& segment : segments) content.append(segment.view());
  co_return content;
}

Task<Result<std::string>> SimulatedMount::ReadFile(std::string path) {
  const FileHandleId handle = HIVEFS_CO_TRY(co_await Open(path, O_RDONLY));
  Result<std::string> content = co_await ReadAll(handle);
  HIVEFS_CO_TRY(co_await Close(handle));
  co_return content;
}

Task<Status> SimulatedMount::WriteFile(std::string path, std::string content) {
  const FileHandleId handle = HIVEFS_CO_TRY(co_await Open(path, O_WRONLY | O_CREAT | O_TRUNC));
  const Status status =
      co_await filesystem_->Write(handle, 0, Buffer::FromString(std::move(content)));
  HIVEFS_CO_TRY(co_await Close(handle));
  co_return status;
}

}  // namespace hivefs
