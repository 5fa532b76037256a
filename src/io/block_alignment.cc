#include "io/block_alignment.h"

namespace hivefs {

bool IsBlockAligned(const Buffer& segment) {
  return segment.empty() ||
         (reinterpret_cast<uintptr_t>(segment.data()) | segment.size()) % kDiskBlockSize == 0;
}

MutableBuffer CopyToAlignedBuffer(const BufferList& data) {
  MutableBuffer copy(GetTotalSize(data), kDiskBlockSize);
  char* output = copy.data();
  for (const Buffer& segment : data) output += segment.view().copy(output, segment.size());
  return copy;
}

BufferList AlignSegments(const BufferList& data) {
  BufferList aligned;
  BufferList unaligned;
  size_t offset = 0;
  for (const Buffer& segment : data) {
    if (offset % kDiskBlockSize == 0 && IsBlockAligned(segment)) {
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
