#include "client/journal/progress_attribute.h"

#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <filesystem>

#include "base/checksum.h"

namespace hivefs {
namespace {

constexpr const char* kAttributeName = "user.hivefs.progress";

// Another journal can have had the same name.
struct DirectoryAttribute {
  uint64_t file_identity = 0;
  Sequence progress;
};

template <typename Value>
Value ReadAttribute(const FileDescriptor& file, const char* name) {
  Value value;
  return fgetxattr(file.get(), name, &value, sizeof(value)) == sizeof(value) ? value : Value{};
}

}  // namespace

Result<std::shared_ptr<ProgressAttribute>> ProgressAttribute::Open(const std::string& journal_path,
                                                                   uint64_t file_identity) {
  // The directory of a symbolic link, such as /run, may not outlast a reboot.
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(journal_path, error);
  if (error) return Status::FromErrno(error.value(), journal_path);
  auto attribute = std::make_shared<ProgressAttribute>();
  attribute->file_ = HIVEFS_TRY(OpenDescriptor(path, O_RDONLY));
  attribute->directory_ = HIVEFS_TRY(OpenDescriptor(path.parent_path(), O_RDONLY | O_DIRECTORY));
  attribute->directory_attribute_name_ =
      fmt::format("{}.{:08x}", kAttributeName, ComputeCrc32c(path.filename().string()));
  attribute->file_identity_ = file_identity;
  return attribute;
}

Sequence ProgressAttribute::Read() const {
  const auto stored =
      ReadAttribute<DirectoryAttribute>(directory_, directory_attribute_name_.c_str());
  return std::max(ReadAttribute<Sequence>(file_, kAttributeName),
                  stored.file_identity == file_identity_ ? stored.progress : Sequence{});
}

Status ProgressAttribute::Reset(Sequence progress) const {
  const bool is_lower = progress < Read();
  WriteToFile(progress);
  WriteToDirectory(progress);
  // A power cut must not bring the higher value back.
  if (is_lower && (fsync(file_.get()) != 0 || fsync(directory_.get()) != 0))
    return Status::FromErrno(errno, "fsync");
  return {};
}

void ProgressAttribute::Advance(Sequence progress) const {
  if (!WriteToDirectory(progress)) WriteToFile(progress);
}

bool ProgressAttribute::WriteToDirectory(Sequence progress) const {
  const DirectoryAttribute value{file_identity_, progress};
  return file_identity_ != 0 && fsetxattr(directory_.get(), directory_attribute_name_.c_str(),
                                          &value, sizeof(value), 0) == 0;
}

void ProgressAttribute::WriteToFile(Sequence progress) const {
  fsetxattr(file_.get(), kAttributeName, &progress, sizeof(progress), 0);
}

}  // namespace hivefs
