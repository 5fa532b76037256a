#include "metadata/leader/lease_table.h"

#include "protocol/host_callbacks.h"
#include "simulation/simulation_test.h"

namespace hivefs::metadata {
namespace {

constexpr JournalId kReader{1};
constexpr JournalId kWriter{2};
constexpr InodeId kGroup{5};

// No host is connected, so no invalidation is acknowledged.
class LeaseTableTest : public SimulationTest {
 protected:
  LeaseTableTest() { table_.EnableGrants(1); }

  Duration TimeChange(JournalId writer) {
    const TimePoint start = GetTime();
    LeaseTable::Change change(table_, writer, {kGroup});
    Await(change.AwaitRevocations());
    return GetTime() - start;
  }

  void CacheGroup() {
    simulator_.RunFor(2 * kLeaseDuration);
    table_.GrantLease(kReader);
    ASSERT_TRUE(table_.AddInterest(kReader, kGroup));
  }

  std::unique_ptr<RpcEndpoint> endpoint_ = RpcEndpoint::Create(environment_);
  LeaseTable table_{*endpoint_, ShardId{2}};
};

TEST_F(LeaseTableTest, NewLeaderWaitsForEarlierLeases) {
  EXPECT_GE(TimeChange(kWriter), kLeaseDuration);
  EXPECT_EQ(TimeChange(kWriter), 0s);
}

TEST_F(LeaseTableTest, HandoverListsInterestsAndUnacknowledgedInvalidations) {
  EXPECT_GE(table_.MakeHandover(1)->unknown_remaining_us * 1us, kLeaseDuration);
  CacheGroup();
  constexpr InodeId kRevokedGroup{6};
  const InodeId narrow_group = GetNarrowGroup(InodeId{7});
  ASSERT_TRUE(table_.AddInterest(kReader, kRevokedGroup));
  ASSERT_TRUE(table_.AddInterest(kReader, narrow_group));
  const LeaseTable::Change change(table_, kWriter, {kRevokedGroup});
  simulator_.RunFor(100ms);
  const HandOverLeasesRequest handover = *table_.MakeHandover(1);
  EXPECT_EQ(handover.unknown_remaining_us, 0);
  EXPECT_EQ(handover.leases.at(kReader).groups, (std::vector{kGroup, kRevokedGroup, narrow_group}));
  EXPECT_GE(handover.leases.at(kReader).remaining_us * 1us, kLeaseDuration - 100ms);
  simulator_.RunFor(kLeaseDuration);
  EXPECT_TRUE(table_.MakeHandover(1)->leases.empty());
}

TEST_F(LeaseTableTest, HostDoesNotWaitForItself) {
  CacheGroup();
  EXPECT_EQ(TimeChange(kReader), 0s);
}

TEST_F(LeaseTableTest, SecondChangeWaitsForTheRevocationOfTheFirst) {
  CacheGroup();
  const LeaseTable::Change first(table_, kWriter, {kGroup});
  EXPECT_GE(TimeChange(kWriter), kLeaseDuration);
  EXPECT_FALSE(table_.AddInterest(kReader, kGroup));
}

TEST_F(LeaseTableTest, EveryRenewalCarriesAnUnacknowledgedInvalidation) {
  CacheGroup();
  simulator_.RunFor(2 * kLeaseDuration);
  EXPECT_EQ(TimeChange(kWriter), 0s);
  for (int renewal = 0; renewal < 2; ++renewal) {
    EXPECT_EQ(table_.GrantLease(kReader).invalidated_groups, std::vector{kGroup});
    simulator_.RunFor(1s);
  }
}

TEST_F(LeaseTableTest, TooManyPendingInvalidationsStartANewGeneration) {
  const uint64_t generation = table_.GrantLease(kReader).generation;
  std::vector<InodeId> groups;
  for (uint64_t number = 1; number <= 2000; ++number) {
    ASSERT_TRUE(table_.AddInterest(kReader, groups.emplace_back(number)));
  }
  simulator_.RunFor(2 * kLeaseDuration);
  const LeaseTable::Change change(table_, kWriter, groups);
  const LeaseGrant grant = table_.GrantLease(kReader);
  EXPECT_GT(grant.generation, generation);
  EXPECT_TRUE(grant.invalidated_groups.empty());
}

TEST_F(LeaseTableTest, NoGrantListsTooManyInvalidationsOfAnUnexpiredLease) {
  const uint64_t generation = table_.GrantLease(kReader).generation;
  std::vector<InodeId> groups;
  for (uint64_t number = 1; number <= 2000; ++number) {
    ASSERT_TRUE(table_.AddInterest(kReader, groups.emplace_back(number)));
  }
  const LeaseTable::Change change(table_, kWriter, groups);
  EXPECT_EQ(table_.GrantLease(kReader).generation, 0);
  simulator_.RunFor(2 * kLeaseDuration);
  const LeaseGrant grant = table_.GrantLease(kReader);
  EXPECT_GT(grant.generation, generation);
  EXPECT_TRUE(grant.invalidated_groups.empty());
}

}  // namespace
}  // namespace hivefs::metadata
