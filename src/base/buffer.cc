#include "base/buffer.h"

#include <algorithm>
#include <new>

namespace hivefs {
namespace {

struct AllocationDeleter {
  void operator()(char* bytes) const { ::operator delete(bytes, std::align_val_t{alignment}); }

  size_t size;
  size_t alignment;
};

}  // namespace

Buffer Buffer::CopyFrom(std::string_view bytes) {
  // The bytes share one allocation with the reference count.
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): the size is not a constant.
  auto owner = std::make_shared_for_overwrite<char[]>(bytes.size());
  const std::string_view copy(owner.get(), bytes.copy(owner.get(), bytes.size()));
  return {std::move(owner), copy};
}

Buffer Buffer::FromString(std::string bytes) {
  auto owner = std::make_shared<const std::string>(std::move(bytes));
  const std::string_view view = *owner;
  return {std::move(owner), view};
}

Buffer Buffer::GetAllocation() const {
  const auto* deleter = std::get_deleter<AllocationDeleter>(owner_);
  if (deleter == nullptr) return *this;
  return {owner_, {static_cast<const char*>(owner_.get()), deleter->size}};
}

MutableBuffer::MutableBuffer(size_t size, size_t alignment)
    : bytes_(static_cast<char*>(::operator new(size, std::align_val_t{alignment})),
             AllocationDeleter{.size = size, .alignment = alignment}),
      size_(size) {}

size_t GetTotalSize(const BufferList& buffers) {
  size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  return size;
}

Buffer JoinBuffers(const BufferList& buffers) {
  if (buffers.size() == 1) return buffers.front();
  const MutableBuffer joined(GetTotalSize(buffers));
  char* output = joined.data();
  for (const Buffer& buffer : buffers) output = std::copy_n(buffer.data(), buffer.size(), output);
  return joined.Share();
}

}  // namespace hivefs
