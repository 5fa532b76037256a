#pragma once

// The memory alignment that direct I/O requires.

#include "io/disk.h"

namespace hivefs {

// Most devices accept segments with this alignment within a write of whole blocks.
inline constexpr size_t kMinSegmentAlignment = 512;

// False for a block device, although its node is usually on devtmpfs.
bool IsOnTmpfs(int descriptor);
// Returns kMinSegmentAlignment if the open file accepts that alignment, and otherwise
// kDiskBlockSize.
size_t GetSegmentAlignment(int descriptor);
// True if the address and the size of `segment` are multiples of `alignment`.
bool IsAligned(const Buffer& segment, size_t alignment);
MutableBuffer CopyToAlignedBuffer(const BufferList& data);
// Returns the bytes of `data`, whose total size is a multiple of kDiskBlockSize, in aligned
// segments. Aligned segments at aligned offsets are not copied.
BufferList AlignSegments(const BufferList& data, size_t alignment = kDiskBlockSize);

}  // namespace hivefs
