#include "node/whole_file.h"

namespace hivefs {

Task<Result<std::optional<Buffer>>> ReadWholeFile(Disk& disk, std::string path) {
  const auto file = co_await disk.OpenFile(path, {.read_only = true});
  if (!file.ok() && file.status().ToErrno() == ENOENT) co_return std::nullopt;
  HIVEFS_CO_TRY(file.status());
  const uint64_t size = HIVEFS_CO_TRY(co_await (*file)->GetSize());
  co_return HIVEFS_CO_TRY(co_await (*file)->Read(0, size));
}

Task<Status> ReplaceWholeFile(Disk& disk, std::string directory, std::string name,
                              std::string content) {
  const std::string temporary_path = directory + name + ".tmp";
  const auto file = HIVEFS_CO_TRY(co_await disk.OpenFile(temporary_path, {.create = true}));
  HIVEFS_CO_TRY(co_await file->Truncate(0));
  HIVEFS_CO_TRY(co_await file->Write(0, BufferList(1, Buffer::FromString(std::move(content)))));
  HIVEFS_CO_TRY(co_await file->Sync());
  HIVEFS_CO_TRY(co_await disk.RenameFile(temporary_path, directory + name));
  co_return co_await disk.SyncDirectory(directory);
}

}  // namespace hivefs
