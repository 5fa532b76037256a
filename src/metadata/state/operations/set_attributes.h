#pragma once

#include "metadata/state/tables.h"

namespace hivefs::metadata {

Status CheckAttributeStep(const Inode& inode, const SetAttributesOperation& change);
void ApplyAttributeStep(Tables& tables, Inode& inode, const SetAttributesOperation& change);

}  // namespace hivefs::metadata
