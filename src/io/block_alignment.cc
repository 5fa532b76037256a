#include "io/block_alignment.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

namespace hivefs {

bool IsOnTmpfs(int descriptor) {
  struct statfs filesystem{};
  struct stat attributes{};
  return fstatfs(descriptor, &filesystem) == 0 && filesystem.f_type == TMPFS_MAGIC &&
         fstat(descriptor, &attributes) == 0 && S_ISREG(attributes.st_mode);
}

size_t GetSegmentAlignment(int descriptor) {
  struct statx attributes{};
  if (statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &attributes) == 0 &&
      (attributes.stx_mask & STATX_DIOALIGN) != 0) {
    const size_t required = std::max(attributes.stx_dio_mem_align, attributes.stx_dio_offset_align);
    return required <= kMinSegmentAlignment ? kMinSegmentAlignment : kDiskBlockSize;
  }
  // tmpfs reports no alignment, and needs none.
  return IsOnTmpfs(descriptor) ? kMinSegmentAlignment : kDiskBlockSize;
}

bool IsAligned(const Buffer& segment, size_t alignment) {
  return segment.empty() ||
         (reinterpret_cast<uintptr_t>(segment.data()) | segment.size()) % alignment == 0;
}

MutableBuffer CopyToAlignedBuffer(const BufferList& data) {
  MutableBuffer copy(GetTotalSize(data), kDiskBlockSize);
  char* output = copy.data();
  for (const Buffer& segment : data) output += segment.view().copy(output, segment.size());
  return copy;
}

BufferList AlignSegments(const BufferList& data, size_t alignment) {
  BufferList aligned;
  BufferList unaligned;
  size_t offset = 0;
  for (const Buffer& segment : data) {
    if (offset % alignment == 0 && IsAligned(segment, alignment)) {
      if (!unaligned.empty())
        aligned.push_back(CopyToAlignedBuffer(std::exchange(unaligned, {})).Share());
      aligned.push_back(segment);
    } else {
      unaligned.push_back(segment);
    }
    offset += segment.size();
  }
  if (!unaligned.empty()) aligned.push_back(CopyToAlignedBuffer(unaligned).Share());
  return aligned;
}

}  // namespace hivefs
