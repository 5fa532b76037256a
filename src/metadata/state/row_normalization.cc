#include "metadata/state/row_normalization.h"

#include "base/codec.h"
#include "metadata/state/row_versions.h"
#include "protocol/project.h"

namespace hivefs::metadata {
namespace {

// The wording of an error may change between versions.
void RemoveMessages(Outcome& outcome) {
  outcome.status = {outcome.status.code(), "", outcome.status.detail()};
}
void RemoveMessages(Transaction& transaction) { RemoveMessages(transaction.outcome); }
void RemoveMessages(auto& /*value*/) {}

bool IsValueValid(const ExtentPage& page) {
  return !page.empty() && std::ranges::count(page, 0U, &ExtentRun::count) == 0;
}
bool IsValueValid(const auto& /*value*/) { return true; }

// The key must have at least `part_count` parts of 8 bytes.
template <typename Value>
Result<std::string> ReencodeRow(std::string_view key, size_t part_count, std::string_view bytes) {
  if (key.size() < kFirstPartOffset + (part_count * sizeof(uint64_t))) {
    return MakeError(ErrorCode::kCorruption, "the key has fewer than {} parts", part_count);
  }
  if constexpr (std::is_void_v<Value>) {
    return std::string(bytes);
  } else {
    Value value = HIVEFS_TRY(Decode<Value>(bytes));
    if (!IsValueValid(value)) return MakeError(ErrorCode::kCorruption, "the value is invalid");
    RemoveMessages(value);
    return EncodeToString(value);
  }
}

// A version is found by its key's prefix, so the key of its row must have the exact length.
Status CheckVersionedKey(std::string_view key) {
  const size_t part_count = key.starts_with(kInodeTag) ? 1 : key.starts_with(kEntryTag) ? 2 : 3;
  if (IsVersionedKey(key) && key.size() == kFirstPartOffset + (part_count * sizeof(uint64_t)))
    return {};
  return MakeError(ErrorCode::kCorruption, "the key names no inode, entry or extent page");
}

Result<std::string> NormalizeSnapshotRow(std::string_view key, std::string_view value) {
  const size_t prefix_size = MakeChangePrefix({}).size();
  if (key.size() < prefix_size) return MakeError(ErrorCode::kCorruption, "the key is too short");
  if (key.front() == kSnapshotTag) return ReencodeRow<StoredSnapshot>(key, 1, value);
  const bool is_version = key.front() == kVersionTag;
  HIVEFS_TRY(CheckVersionedKey(is_version ? GetVersionedKey(key) : key.substr(prefix_size)));
  if (is_version && value.empty() && GetVersionedKey(key).front() == kInodeTag)
    return MakeError(ErrorCode::kCorruption, "the version of an inode is empty");
  if (is_version && !value.empty()) return NormalizeRow(GetVersionedKey(key), value);
  if (!is_version && !value.empty()) return ReencodeRow<ProjectId>(key, 2, value);
  return std::string(value);
}

}  // namespace

Result<std::string> NormalizeRow(std::string_view key, std::string_view value) {
  switch (key.empty() ? '\0' : key.front()) {
    case kSharingTag:
      return ReencodeRow<uint64_t>(key, 1, value);
    case kRechunkTag:
      return ReencodeRow<void>(key, 1, value);
    case kDeltaTag:
      return ReencodeRow<std::vector<ReferenceDelta>>(key, 1, value);
    case kEntryTag:
      return ReencodeRow<StoredEntry>(key, 2, value);
    case kFinishedTag:
      return ReencodeRow<FinishedTransactions>(key, 0, value);
    case kGarbageTag:
      return ReencodeRow<uint64_t>(key, 3, value);
    case kOvercountTag:
      return ReencodeRow<void>(key, 3, value);
    case kInodeTag:
      return ReencodeRow<Inode>(key, 1, value);
    case kDepartedTag:
    case kJournalTag:
      return ReencodeRow<JournalState>(key, 1, value);
    case kLockHolderTag:
      return ReencodeRow<void>(key, 2, value);
    case kLockTag:
      return ReencodeRow<std::vector<FileLock>>(key, 1, value);
    case kIntentTag:
      return ReencodeRow<Intent>(key, 1, value);
    case kOwnerTag:
      return ReencodeRow<OwnershipGrant>(key, 2, value);
    case kPrepareTag:
      return ReencodeRow<std::vector<ChunkHash>>(key, 3, value);
    case kRepairTag:
      return ReencodeRow<Steps>(key, 1, value);
    case kOutcomeTag:
      return ReencodeRow<Outcome>(key, 2, value);
    case kSummaryTag:
      return ReencodeRow<ShardSummary>(key, 0, value);
    case kTransactionTag:
      return ReencodeRow<Transaction>(key, 1, value);
    case kOrphanTag:
      return ReencodeRow<std::vector<JournalId>>(key, 1, value);
    case kRetainedTag:
      return ReencodeRow<InodeId>(key, 2, value);
    case kExtentTag:
      return ReencodeRow<ExtentPage>(key, 3, value);
    case kRemovedTag:
      return ReencodeRow<ProjectId>(key, 1, value);
    case kUsageTag:
      return ReencodeRow<ProjectUsage>(key, 1, value);
    case kRootPermissionsTag:
      return ReencodeRow<Inode>(key, 2, value);
    case kOmittedTag:
      return ReencodeRow<std::vector<ProjectId>>(key, 1, value);
    case kCutTag:
      return ReencodeRow<CutState>(key, 0, value);
    case kChangeTag:
    case kSnapshotTag:
    case kVersionTag:
      return NormalizeSnapshotRow(key, value);
    default:
      return std::string(value);
  }
}

}  // namespace hivefs::metadata
