#include "client/content/file_view.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

Extent MakeExtent(uint64_t offset, uint32_t length, char label) {
  return {offset, length, {{static_cast<uint8_t>(label)}}, 0, length};
}

class FileViewTest : public testing::Test {
 protected:
  // One character for each byte: its chunk's label, '0' for a hole or '?' if it is unknown.
  std::string DescribeContent() const {
    std::string description;
    view_.VisitParts(0, view_.GetSize(), [&](const FilePart& part) {
      char label = static_cast<char>(part.extent.hash.bytes[0]);
      if (part.kind == FilePart::Kind::kHole) label = '0';
      if (part.kind == FilePart::Kind::kUnknown) label = '?';
      description.append(part.end - part.begin, label);
      return true;
    });
    return description;
  }

  ExtentBudget budget_{.max_count = 1000};
  const Inode inode_{.attributes = {.size = 8}, .content_version = 5, .has_extent_pages = true};
  FileView view_{inode_, budget_};
  const Operation write_ = WriteOperation{.ranges = {{2, 3, {MakeExtent(2, 2, 'n')}}}};
  const GetExtentsReply old_page_{5, 8, {MakeExtent(0, 8, 'a')}, kMaxFileSize};
};

TEST_F(FileViewTest, NeverMixesPagesOfTwoVersions) {
  const auto slow_fetch = view_.StartFetch(0);
  view_.InstallPage(view_.StartFetch(0), {5, 8, {MakeExtent(0, 4, 'a')}, 4});
  EXPECT_EQ(DescribeContent(), "aaaa????");
  view_.InstallPage(view_.StartFetch(4), {6, 7, {MakeExtent(3, 3, 'b')}, kMaxFileSize});
  EXPECT_EQ(DescribeContent(), "????bb0");
  view_.InstallPage(slow_fetch, old_page_);
  EXPECT_EQ(DescribeContent(), "????bb0");
}

TEST_F(FileViewTest, KeepsACommitThatOvertakesAPage) {
  view_.SetOwnedGeneration(1);
  const auto fetch = view_.StartFetch(0);
  view_.CommitRecord(1, write_);
  view_.InstallPage(fetch, old_page_);
  EXPECT_EQ(DescribeContent(), "aann0aaa");
}

TEST_F(FileViewTest, IgnoresAPageRequestedBeforeTheOwnership) {
  const auto fetch = view_.StartFetch(0);
  view_.SetOwnedGeneration(1);
  view_.InstallPage(fetch, old_page_);
  EXPECT_EQ(DescribeContent(), "????????");
}

TEST_F(FileViewTest, KeepsItsCommitsWhenRefreshedWithTheInodeFromBeforeThem) {
  view_.InstallPage(view_.StartFetch(0), old_page_);
  view_.SetOwnedGeneration(1);
  view_.CommitRecord(1, write_);
  view_.SetOwnedGeneration(0);
  view_.Refresh(inode_);
  EXPECT_EQ(DescribeContent(), "aann0aaa");
}

TEST_F(FileViewTest, StaysWithinTheExtentBudget) {
  view_.SetOwnedGeneration(1);
  for (uint64_t offset = 0; offset < 10000 * kMiB; offset += kMiB) {
    view_.CommitRecord(1, WriteOperation{.ranges = {{offset, 1, {MakeExtent(offset, 1, 'a')}}}});
    ASSERT_LE(budget_.count, budget_.max_count + 2);
  }
}

}  // namespace
}  // namespace hivefs
