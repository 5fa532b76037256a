#include "client/kernel/kernel_links.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

constexpr KernelNodeId kParent{10};
constexpr KernelNodeId kFirst{20};
constexpr KernelNodeId kSecond{21};

TEST(KernelLinksTest, EntryKeepsEachNodeUntilItIsForgotten) {
  KernelLinks links;
  links.AddEntry({kParent, "name"}, kFirst);
  links.AddEntry({kParent, "name"}, kSecond);
  EXPECT_EQ(links.ListNodes({kParent, "name"}), (std::vector{kFirst, kSecond}));
  links.ForgetNode(kFirst);
  EXPECT_EQ(links.ListNodes({kParent, "name"}), std::vector{kSecond});
}

TEST(KernelLinksTest, LookupExcludesOtherNodesOnlyForItsThread) {
  KernelLinks links;
  links.AddEntry({kParent, "name"}, kFirst);
  links.RecordLookup(7, {kParent, "name"}, {});
  EXPECT_TRUE(links.ListNodes({kParent, "name"}, 7).empty());
  EXPECT_EQ(links.ListNodes({kParent, "name"}, 8), std::vector{kFirst});
  links.AddEntry({kParent, "name"}, kFirst);
  EXPECT_EQ(links.ListNodes({kParent, "name"}, 7), std::vector{kFirst});
}

TEST(KernelLinksTest, NodesFollowARename) {
  for (const bool is_exchange : {false, true}) {
    KernelLinks links;
    links.AddEntry({kParent, "source"}, kFirst);
    links.AddEntry({kParent, "target"}, kSecond);
    links.MoveEntry({kParent, "source"}, {kParent, "target"}, is_exchange);
    EXPECT_EQ(links.ListNodes({kParent, "target"}), std::vector{kFirst});
    EXPECT_EQ(links.ListNodes({kParent, "source"}), std::vector(is_exchange ? 1 : 0, kSecond));
  }
}

TEST(KernelLinksTest, RemovalLastsUntilItsReplyIsApplied) {
  using enum KernelLinks::RemovalState;
  KernelLinks links;
  const auto removal = std::make_shared<KernelLinks::Removal>();
  links.AddRemoval(kFirst, removal);
  EXPECT_EQ(links.GetRemovalState(kFirst), kRunning);
  const auto reply = std::make_shared<SentReply>();
  removal->reply = reply;
  EXPECT_EQ(links.GetRemovalState(kFirst), kAnswered);
  reply->Confirm({});
  EXPECT_EQ(links.GetRemovalState(kFirst), kNone);
}

}  // namespace
}  // namespace hivefs
