#include "client/push/record_payload.h"

#include "base/codec.h"

namespace hivefs {
namespace {

constexpr uint8_t kPayloadVersion = 1;

}  // namespace

size_t GetMaxPayloadSize(const Operation& operation) {
  constexpr size_t kMaxOtherFieldBytes = 256;
  return EncodeToString(operation).size() + kMaxOtherFieldBytes;
}

Buffer EncodeRecordPayload(const RecordPayload& payload) {
  Encoder encoder;
  encoder.Write(kPayloadVersion);
  encoder.Write(payload);
  return Buffer::FromString(std::move(encoder).TakeString());
}

Result<RecordPayload> DecodeRecordPayload(const Buffer& bytes) {
  const int version = bytes.empty() ? 0 : static_cast<uint8_t>(bytes.view().front());
  if (version != kPayloadVersion) {
    return MakeError(ErrorCode::kUnsupportedVersion,
                     "record payload has format version {}; this program reads version {}", version,
                     kPayloadVersion);
  }
  return Decode<RecordPayload>(bytes.view().substr(1));
}

std::vector<InodeId> ListSubjectInodes(const RecordPayload& payload) {
  std::vector<InodeId> inodes = payload.targets;
  std::visit(
      [&](const auto& operation) {
        if constexpr (requires { operation.inode; }) inodes.push_back(operation.inode);
      },
      payload.record.operation);
  return inodes;
}

std::vector<InodeId> ListChangedInodes(const RecordPayload& payload) {
  std::vector<InodeId> inodes = ListSubjectInodes(payload);
  std::visit(
      [&](const auto& operation) {
        if constexpr (requires { operation.parent; }) inodes.push_back(operation.parent);
        if constexpr (requires { operation.new_parent; }) inodes.push_back(operation.new_parent);
      },
      payload.record.operation);
  return inodes;
}

std::vector<Extent> ListWrittenExtents(const Operation& operation) {
  std::vector<Extent> extents;
  if (const auto* write = std::get_if<WriteOperation>(&operation)) {
    for (const RangeUpdate& range : write->ranges) {
      extents.insert(extents.end(), range.extents.begin(), range.extents.end());
    }
  }
  return extents;
}

}  // namespace hivefs
