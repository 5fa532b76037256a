#pragma once

// The payload of a metadata record in the journal (docs/development/formats/record-payload.md).

#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "protocol/operations.h"

namespace hivefs {

struct RecordPayload {
  Record record;
  std::vector<InodeId> targets;  // Changed by the operation, which does not name them.
};

// An upper bound for the encoded size of a payload with `operation`.
size_t GetMaxPayloadSize(const Operation& operation);
Buffer EncodeRecordPayload(const RecordPayload& payload);
Result<RecordPayload> DecodeRecordPayload(const Buffer& bytes);

// The inodes that the record creates, changes, links, moves or unlinks.
std::vector<InodeId> ListSubjectInodes(const RecordPayload& payload);
// The subjects, followed by the directories whose entries change.
std::vector<InodeId> ListChangedInodes(const RecordPayload& payload);
// All extents of a WriteOperation.
std::vector<Extent> ListWrittenExtents(const Operation& operation);

}  // namespace hivefs
