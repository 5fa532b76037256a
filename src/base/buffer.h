#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"

namespace hivefs {

// An immutable, reference-counted byte range. Copies and slices share the bytes, also across
// threads, and keep the whole allocation alive: use CopyFrom before caching a small slice.
class Buffer {
 public:
  Buffer() = default;
  // `owner` keeps `bytes` valid.
  Buffer(std::shared_ptr<const void> owner, std::string_view bytes)
      : owner_(std::move(owner)), bytes_(bytes) {}

  static Buffer CopyFrom(std::string_view bytes);
  static Buffer FromString(std::string bytes);

  const char* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }
  std::string_view view() const { return bytes_; }

  // `length` is clamped to the end of the buffer.
  Buffer Slice(size_t offset, size_t length = std::string_view::npos) const {
    HIVEFS_CHECK(offset <= size());
    return {owner_, bytes_.substr(offset, length)};
  }

  // Returns all of the MutableBuffer that this is a part of, or else this buffer.
  Buffer GetAllocation() const;

  friend bool operator==(const Buffer& left, const Buffer& right) {
    return left.bytes_ == right.bytes_;
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view bytes_;
};

// Uninitialized writable memory that is filled and then shared as Buffers.
class MutableBuffer {
 public:
  MutableBuffer() = default;
  explicit MutableBuffer(size_t size, size_t alignment = alignof(std::max_align_t));

  char* data() const { return bytes_.get(); }
  size_t size() const { return size_; }

  // The caller must not modify a range while it is shared.
  Buffer Share(size_t offset = 0, size_t length = std::string_view::npos) const {
    HIVEFS_CHECK(offset <= size_);
    return {bytes_, std::string_view(bytes_.get(), size_).substr(offset, length)};
  }

 private:
  std::shared_ptr<char> bytes_;
  size_t size_ = 0;
};

// A byte sequence in several segments, for scatter-gather I/O.
using BufferList = std::vector<Buffer>;

size_t GetTotalSize(const BufferList& buffers);
// Copies only if `buffers` has more than one segment.
Buffer JoinBuffers(const BufferList& buffers);

}  // namespace hivefs
