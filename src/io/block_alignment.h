#pragma once

// The memory alignment that direct I/O requires.

#include "io/disk.h"

namespace hivefs {

// True if the address and the size of `segment` are multiples of kDiskBlockSize.
bool IsBlockAligned(const Buffer& segment);
MutableBuffer CopyToAlignedBuffer(const BufferList& data);
// Returns the bytes of `data`, whose total size is a multiple of kDiskBlockSize, in aligned
// segments. Aligned segments at aligned offsets are not copied.
BufferList AlignSegments(const BufferList& data);

}  // namespace hivefs
