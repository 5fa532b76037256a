#include "client/recovery/damage_analysis.h"

#include <gmock/gmock.h>

namespace hivefs {
namespace {

using testing::ElementsAre;

constexpr InodeId kDirectory{1};
constexpr InodeId kFirstFile{2};
constexpr InodeId kSecondFile{3};
constexpr InodeId kNewFile{4};

class DamageAnalysisTest : public testing::Test {
 protected:
  PendingRecord& AddRecord(Operation operation, std::vector<InodeId> targets = {}) {
    const Sequence predecessor = last_sequence_;
    ++last_sequence_.counter;
    return records_.emplace_back(
        RecordPayload{{last_sequence_, predecessor, std::move(operation)}, std::move(targets)});
  }

  void LoseUnidentifiedRecord() {
    const Sequence after = last_sequence_;
    ++last_sequence_.counter;
    damage_.push_back(
        {.has_unidentified_records = true, .after = after, .before = {1, after.counter + 2}});
  }

  std::set<InodeId> AnalyzeDamage() { return SkipDamagedRecords(records_, registration_, damage_); }

  // 's' for each skip record and 'a' for each other one.
  std::string DescribeChain() const {
    std::string description;
    Sequence predecessor = registration_.watermark;
    for (const PendingRecord& pending : records_) {
      const Record& record = pending.payload.record;
      if (record.sequence <= registration_.watermark) continue;
      EXPECT_EQ(record.predecessor, std::exchange(predecessor, record.sequence));
      description += std::holds_alternative<std::monostate>(record.operation) ? 's' : 'a';
    }
    return description;
  }

  RegisterReply registration_{.watermark = {1, 10},
                              .owned_inodes = {{kDirectory}, {kFirstFile}, {kSecondFile}}};
  Sequence last_sequence_ = registration_.watermark;
  std::vector<PendingRecord> records_;
  std::vector<JournalDamage> damage_;
};

TEST_F(DamageAnalysisTest, StopsAFileAtItsFirstLostChunk) {
  AddRecord(WriteOperation{kFirstFile});
  AddRecord(WriteOperation{kFirstFile}).chunks.emplace_back(MakePendingChunk({}))->state =
      PendingChunkState::kLost;
  AddRecord(WriteOperation{kSecondFile});
  AddRecord(WriteOperation{kFirstFile});
  EXPECT_THAT(AnalyzeDamage(), ElementsAre(kFirstFile));
  EXPECT_EQ(DescribeChain(), "asas");
}

TEST_F(DamageAnalysisTest, DoesNotRenameADamagedFileOverAnIntactOne) {
  AddRecord({}, {kFirstFile});
  AddRecord(RenameOperation{kDirectory, "first", kDirectory, "second"}, {kFirstFile, kSecondFile});
  AddRecord(CreateOperation{kDirectory, "new", kNewFile});
  EXPECT_THAT(AnalyzeDamage(), ElementsAre(kFirstFile, kSecondFile));
  EXPECT_EQ(DescribeChain(), "ssa");
}

TEST_F(DamageAnalysisTest, RemembersDamageWhoseSkipRecordHasCommitted) {
  AddRecord({}, {kFirstFile});
  AddRecord({}, {kNewFile});  // Released long ago.
  registration_.watermark = last_sequence_;
  AddRecord(WriteOperation{kFirstFile});
  EXPECT_THAT(AnalyzeDamage(), ElementsAre(kFirstFile));
  EXPECT_EQ(DescribeChain(), "s");
}

TEST_F(DamageAnalysisTest, UnidentifiedRecordsAffectEveryOwnedInode) {
  AddRecord(CreateOperation{kDirectory, "new", kNewFile});
  LoseUnidentifiedRecord();
  AddRecord(WriteOperation{kNewFile});
  EXPECT_THAT(AnalyzeDamage(), ElementsAre(kDirectory, kFirstFile, kSecondFile, kNewFile));
  EXPECT_EQ(DescribeChain(), "as");
}

TEST_F(DamageAnalysisTest, IgnoresUnidentifiedRecordsOfOtherShards) {
  LoseUnidentifiedRecord();
  AddRecord(WriteOperation{kFirstFile}).payload.record.predecessor = registration_.watermark;
  EXPECT_THAT(AnalyzeDamage(), ElementsAre());
  EXPECT_EQ(DescribeChain(), "a");
}

}  // namespace
}  // namespace hivefs
