#include "metadata/state/row_normalization.h"

#include "base/codec.h"
#include "metadata/state/schema.h"

namespace hivefs::metadata {
namespace {

// The wording of an error may change between versions.
void RemoveMessages(Outcome& outcome) {
  outcome.status = {outcome.status.code(), "", outcome.status.detail()};
}
void RemoveMessages(Transaction& transaction) { RemoveMessages(transaction.outcome); }
void RemoveMessages(auto& /*value*/) {}

template <typename Value>
std::string ReencodeValue(std::string_view bytes) {
  Result<Value> value = Decode<Value>(bytes);
  if (!value.ok()) return std::string(bytes);
  RemoveMessages(*value);
  return EncodeToString(*value);
}

}  // namespace

std::string NormalizeRow(std::string_view key, std::string_view value) {
  switch (key.empty() ? '\0' : key.front()) {
    case kEntryTag:
      return ReencodeValue<StoredEntry>(value);
    case kFinishedTag:
      return ReencodeValue<FinishedTransactions>(value);
    case kInodeTag:
      return ReencodeValue<Inode>(value);
    case kRepairTag:
      return ReencodeValue<Steps>(value);
    case kDepartedTag:
    case kJournalTag:
      return ReencodeValue<JournalState>(value);
    case kLockTag:
      return ReencodeValue<std::vector<FileLock>>(value);
    case kIntentTag:
      return ReencodeValue<Intent>(value);
    case kOwnerTag:
      return ReencodeValue<OwnershipGrant>(value);
    case kOutcomeTag:
      return ReencodeValue<Outcome>(value);
    case kSummaryTag:
      return ReencodeValue<ShardSummary>(value);
    case kTransactionTag:
      return ReencodeValue<Transaction>(value);
    case kDeltaTag:
      return ReencodeValue<std::vector<ReferenceDelta>>(value);
    case kExtentTag:
      return ReencodeValue<ExtentPage>(value);
    default:
      return std::string(value);
  }
}

}  // namespace hivefs::metadata
