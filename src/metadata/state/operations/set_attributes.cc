#include "metadata/state/operations/set_attributes.h"

#include "metadata/state/file_map.h"
#include "metadata/state/operations/write.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {

Status CheckAttributeStep(const Inode& inode, const SetAttributesOperation& change) {
  HIVEFS_TRY(ValidateOperation(change));
  return CheckSetAttributes(change, inode);
}

void ApplyAttributeStep(Tables& tables, Inode& inode, const SetAttributesOperation& change) {
  if (change.size) inode.ExposeUnfinishedAppend(tables.GetVersion());
  const uint64_t old_size = inode.attributes.size;
  // An earlier step of the same command can invalidate the check.
  if (!ApplySetAttributes(change, inode).ok()) return;
  const uint64_t size = inode.attributes.size;
  if (size == old_size) return;
  inode.RecordBytesChange(tables.GetVersion());
  if (size < old_size) TruncateExtents(tables, inode, size);
  if (inode.attributes.mapped_bytes == 0) {
    inode.rechunk_ranges.clear();
  } else {
    AddRechunkRange(inode, std::min(size, old_size), std::min(size, old_size));
  }
}

}  // namespace hivefs::metadata
