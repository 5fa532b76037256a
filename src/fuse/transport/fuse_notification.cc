#include "fuse/transport/fuse_notification.h"

#include <linux/fuse.h>

namespace hivefs {
namespace {

template <typename Arguments>
FuseNotification EncodeNotification(int32_t code, const Arguments& arguments,
                                    std::string_view suffix = {},
                                    size_t unreadable_byte_count = 0) {
  const size_t size =
      sizeof(fuse_out_header) + sizeof(arguments) + suffix.size() + unreadable_byte_count;
  const fuse_out_header header{.len = static_cast<uint32_t>(size), .error = code};
  std::string bytes(reinterpret_cast<const char*>(&header), sizeof(header));
  bytes.append(reinterpret_cast<const char*>(&arguments), sizeof(arguments)).append(suffix);
  return {std::move(bytes), unreadable_byte_count};
}

}  // namespace

FuseNotification EncodeAttributeInvalidation(uint64_t node_id) {
  return EncodeNotification(FUSE_NOTIFY_INVAL_INODE, fuse_notify_inval_inode_out{node_id, -1, 0});
}

FuseNotification EncodePageInvalidation(uint64_t node_id, uint64_t offset, uint64_t length) {
  return EncodeNotification(FUSE_NOTIFY_INVAL_INODE,
                            fuse_notify_inval_inode_out{node_id, static_cast<int64_t>(offset),
                                                        static_cast<int64_t>(length)});
}

FuseNotification EncodeEntryInvalidation(uint64_t parent_node_id, std::string_view name,
                                         bool expires_only) {
  const fuse_notify_inval_entry_out arguments{parent_node_id, static_cast<uint32_t>(name.size()),
                                              expires_only ? uint32_t{FUSE_EXPIRE_ONLY} : 0};
  return EncodeNotification(FUSE_NOTIFY_INVAL_ENTRY, arguments, std::string(name) + '\0');
}

FuseNotification EncodePrune(uint64_t node_id) {
  struct PruneArguments {  // A fuse_notify_prune_out, and its list of nodes.
    uint32_t count = 1;
    uint32_t padding = 0;
    uint64_t spare = 0;
    uint64_t node_id = 0;
  };
  return EncodeNotification(kNotifyPrune, PruneArguments{.node_id = node_id});
}

// The kernel raises its size for a store of the last byte before it copies that byte. The copy
// fails, so the store cannot overwrite a concurrent write or a dirty mapped page.
FuseNotification EncodeSizeStore(uint64_t node_id, uint64_t size) {
  return EncodeNotification(FUSE_NOTIFY_STORE,
                            fuse_notify_store_out{.nodeid = node_id, .offset = size - 1, .size = 1},
                            {}, /*unreadable_byte_count=*/1);
}

}  // namespace hivefs
