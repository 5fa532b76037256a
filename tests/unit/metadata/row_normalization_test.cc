#include "metadata/state/row_normalization.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/key.h"
#include "metadata/state/schema.h"

namespace hivefs::metadata {
namespace {

struct EarlierOwnershipGrant {
  uint64_t generation = 0;
};

TEST(RowNormalizationTest, IgnoresAppendedFieldsOnlyWhileTheyHaveTheirDefaults) {
  const auto normalize_grant = [](const auto& grant) {
    return *NormalizeRow(MakeKey(kOwnerTag, JournalId{1}, InodeId{2}), EncodeToString(grant));
  };
  EXPECT_EQ(normalize_grant(EarlierOwnershipGrant{7}), normalize_grant(OwnershipGrant{7, 0}));
  EXPECT_NE(normalize_grant(EarlierOwnershipGrant{7}), normalize_grant(OwnershipGrant{7, 1}));
}

}  // namespace
}  // namespace hivefs::metadata
