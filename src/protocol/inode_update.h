#pragma once

// The effect of operations on one inode. Hosts and metadata shards share these functions, so that a
// host's view of its uncommitted records equals what the shard later commits. A host validates an
// operation before it journals it.

#include "base/status.h"
#include "protocol/operations.h"

namespace hivefs {

size_t CountXattrBytes(const std::map<std::string, std::string>& xattrs);

// Checks names, sizes and extents against their limits, with the usual errno.
Status ValidateOperation(const Operation& operation);
// True for a new inode, link or extended attribute.
bool AddsMetadata(const Operation& operation);
Status ValidateWrite(const WriteOperation& write);

// Returns the new inode `id`. `journal` owns it if operation.acquire is set.
Inode MakeInode(const CreateOperation& operation, InodeId id, JournalId journal);

// Returns the permission bits without setuid and an effective setgid, or nullopt if that is no
// change.
std::optional<uint32_t> GetPermissionsWithoutSetId(uint32_t mode);

// A host has read `time` while it knew `observed_change_time`. Returns a later time if a later
// change of `inode` has intervened. Otherwise a wrong clock's time in the future is reset.
Timestamp AdjustOperationTime(Timestamp time, Timestamp observed_change_time, const Inode& inode);

// A request, such as the removal of another link, can overtake the records of an inode's owner.
// Returns true if the record `operation` then keeps the later change time of that request. A record
// that sets only the change time does not, because a host uses it to reset a time in the future.
bool KeepsLaterChangeTime(const Operation& operation);

// Returns `operation` with absolute values for `inode` in place of its derivation.
Result<SetAttributesOperation> ResolveDerivation(SetAttributesOperation operation,
                                                 const Inode& inode);

// Returns what ApplySetAttributes would.
Status CheckSetAttributes(const SetAttributesOperation& operation, const Inode& inode);

// These leave the file map and mapped_bytes to the caller. On an error, `inode` is unchanged.
Status ApplySetAttributes(const SetAttributesOperation& operation, Inode& inode);
void ApplyWriteAttributes(const WriteOperation& operation, Inode& inode);

}  // namespace hivefs
