#pragma once

// The notifications that take kernel locks, for FuseDevice::SendNotifications. Each fails with
// ENOENT if the kernel has not cached its target.

#include <cstdint>
#include <string>
#include <string_view>

namespace hivefs {

inline constexpr int32_t kNotifyPrune = 9;  // FUSE_NOTIFY_PRUNE, which Debian 12's headers lack.

struct FuseNotification {
  std::string bytes;
  // The number of bytes that follow `bytes`, at an address that the kernel cannot read.
  size_t unreadable_byte_count = 0;
};

// Expires the attributes. It takes no lock, so it may go to FuseDevice::WriteMessage.
FuseNotification EncodeAttributeInvalidation(uint64_t node_id);

// Expires the attributes, and writes back and drops the pages of a byte range. A `length` of 0
// means all later pages. It waits for the lock of each page.
FuseNotification EncodePageInvalidation(uint64_t node_id, uint64_t offset, uint64_t length);

// Expires the entry `name`, and detaches it unless `expires_only`. It waits for the inode lock of
// the parent.
FuseNotification EncodeEntryInvalidation(uint64_t parent_node_id, std::string_view name,
                                         bool expires_only);

// Removes the entries of a node that nothing uses. Fails with EINVAL before Linux 6.18, and never
// with ENOENT.
FuseNotification EncodePrune(uint64_t node_id);

// Raises the kernel's size of a file to at least `size`, which is positive.
FuseNotification EncodeSizeStore(uint64_t node_id, uint64_t size);

}  // namespace hivefs
