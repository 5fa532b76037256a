#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "io/posix_file.h"

namespace hivefs {

// An extended attribute with a mount epoch and a record counter that a journal's content has
// durably reached. A copy that overwrites the content in place leaves it unchanged. The methods
// make blocking system calls, and have no effect on a filesystem without extended attributes.
class ProgressAttribute {
 public:
  // `file_identity` is JournalOrigin::file.
  static Result<std::shared_ptr<ProgressAttribute>> Open(const std::string& journal_path,
                                                         uint64_t file_identity);

  // Returns {0, 0} if the attribute is absent.
  Sequence Read() const;
  // For a mount. If `progress` is below the stored value, it is durable at the return.
  Status Reset(Sequence progress) const;
  // Does not sync.
  void Advance(Sequence progress) const;

 private:
  // Returns false if the directory cannot hold the attribute.
  bool WriteToDirectory(Sequence progress) const;
  void WriteToFile(Sequence progress) const;

  FileDescriptor file_;
  // A change of the file's own inode would add a flush to the journal's next sync, as on XFS. So
  // the file has the value of the last mount, and its directory the later ones.
  FileDescriptor directory_;
  std::string directory_attribute_name_;
  uint64_t file_identity_ = 0;
};

}  // namespace hivefs
