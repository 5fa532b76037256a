#include "fuse/names/create_retry.h"

#include <cerrno>

namespace hivefs {
namespace {

constexpr Duration kRetryLifetime = 10s;
constexpr int kMaxCreateAttemptCount = 16;

}  // namespace

Task<Result<EntryReply>> CreateRetryHandler::Lookup(pid_t thread_id, InodeId parent,
                                                    std::string name) {
  std::optional<ExistingFile> existing_file;
  if (const auto found = existing_files_.find(thread_id);
      found != existing_files_.end() && found->second.parent == parent &&
      found->second.name == name && GetTime() <= found->second.time + kRetryLifetime) {
    existing_file = std::move(existing_files_.extract(found).mapped());
  }
  const EntryReply reply = HIVEFS_CO_TRY(co_await filesystem_.Lookup(parent, name));
  if (!existing_file) co_return reply;
  // Another create could fail again. The file had this name during the call, so the call opens it.
  Result<AttributeReply> file = reply.target;
  if (!file->inode) file = co_await filesystem_.GetAttributes(existing_file->inode);
  if (!file.ok() || !S_ISREG(file->attributes.mode)) {
    co_return co_await filesystem_.Lookup(parent, name);
  }
  // If this reply invalidates an older entry, the kernel looks the name up once more.
  if (!existing_file->was_returned) {
    RecordExistingFile(
        thread_id, {.parent = parent, .name = name, .inode = file->inode, .was_returned = true});
  }
  co_return EntryReply{{file->inode, file->attributes}};
}

void CreateRetryHandler::RecordPermissionCheck(pid_t thread_id, InodeId inode) {
  const auto found = existing_files_.find(thread_id);
  if (found != existing_files_.end() && found->second.inode == inode) existing_files_.erase(found);
}

Task<Result<CreateReply>> CreateRetryHandler::Create(pid_t thread_id, Caller caller, InodeId parent,
                                                     std::string name, uint32_t mode, int flags) {
  for (int attempt = 0; attempt < kMaxCreateAttemptCount; ++attempt) {
    Result<CreateReply> reply = co_await filesystem_.Create(caller, parent, name, mode, flags);
    if (reply.status().ToErrno() != ESTALE) co_return reply;
    const EntryReply existing = HIVEFS_CO_TRY(co_await filesystem_.Lookup(parent, name));
    if (!existing.target.inode) continue;
    RecordExistingFile(thread_id, {parent, name, existing.target.inode});
    break;
  }
  co_return Status::FromErrno(ESTALE);
}

void CreateRetryHandler::RecordExistingFile(pid_t thread_id, ExistingFile file) {
  std::erase_if(existing_files_,
                [&](const auto& item) { return item.second.time + kRetryLifetime < file.time; });
  existing_files_[thread_id] = std::move(file);
}

}  // namespace hivefs
