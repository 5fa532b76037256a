#pragma once

#include <fuse_lowlevel.h>
#include <linux/fuse.h>

#include <string>

#include "base/buffer.h"
#include "base/ids.h"

namespace hivefs {

// Encodes the reply to a READDIR or, with attributes, to a READDIRPLUS.
class ListingReply {
 public:
  ListingReply(size_t capacity, bool with_attributes)
      : bytes_(capacity), capacity_(capacity), with_attributes_(with_attributes) {}

  static size_t GetMaxEntryCount(size_t capacity, bool with_attributes) {
    // The kernel discards entries beyond the caller's buffer, which is 32 KiB with glibc.
    constexpr size_t kMaxEntryCount = 1024;
    const size_t min_size = (with_attributes ? FUSE_NAME_OFFSET_DIRENTPLUS : FUSE_NAME_OFFSET) + 8;
    return std::min(kMaxEntryCount, capacity / min_size);
  }
  // Returns an entry that names no node, and so counts as no lookup.
  static fuse_entry_param MakeBareEntry(InodeId inode, uint32_t type) {
    fuse_entry_param entry{};
    entry.attr.st_ino = inode.value;
    entry.attr.st_mode = type;
    return entry;
  }

  // The kernel counts a lookup only for an entry that it receives, so this precedes the count.
  bool HasSpace(const std::string& name) const {
    return EncodeEntry(nullptr, 0, name, 0, {}) <= capacity_ - size_;
  }
  void AddEntry(const std::string& name, uint64_t cookie, const fuse_entry_param& entry) {
    size_ += EncodeEntry(bytes_.data() + size_, capacity_ - size_, name, cookie, entry);
  }

  const char* data() const { return bytes_.data(); }
  size_t size() const { return size_; }

 private:
  // Returns the size of the entry, and writes it if it fits in `capacity`.
  size_t EncodeEntry(char* output, size_t capacity, const std::string& name, uint64_t cookie,
                     const fuse_entry_param& entry) const {
    const auto offset = static_cast<off_t>(cookie);
    return with_attributes_
               ? fuse_add_direntry_plus(nullptr, output, capacity, name.c_str(), &entry, offset)
               : fuse_add_direntry(nullptr, output, capacity, name.c_str(), &entry.attr, offset);
  }

  const MutableBuffer bytes_;
  const size_t capacity_;
  const bool with_attributes_;
  size_t size_ = 0;
};

}  // namespace hivefs
