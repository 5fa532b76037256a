// The projects of inodes, and their usage, on one shard.

#include <cerrno>

#include "unit/metadata/shard_state_fixture.h"

namespace hivefs::metadata {
namespace {

class ProjectStateTest : public ShardStateTest {
 protected:
  ProjectUsage GetStoredUsage(ProjectId project) {
    return tables_.Find<ProjectUsage>(MakeKey(kUsageTag, project)).value_or(ProjectUsage{});
  }

  const ProjectId project_ = CreateProject("project");
  const ProjectId other_project_ = CreateProject("other");
  const InodeId directory_ = CreateInode("directory", S_IFDIR, GetProjectRoot(project_));
};

TEST_F(ProjectStateTest, RecordsAndRequestsInheritTheProjectWhateverTheHostClaims) {
  const InodeId plain_directory = CreateInode("plain", S_IFDIR);
  for (const InodeId parent : {directory_, plain_directory}) {
    for (const bool is_record : {false, true}) {
      const InodeId id = MakeInodeId(*Apply(AllocateSerialsRequest{1}), GetSlot(parent));
      CreateOperation create{parent, std::to_string(id.value), id, S_IFDIR | 0755};
      create.project = is_record ? other_project_ : ProjectId{id.value};
      TakeValue(is_record ? Apply(MakeCommit(create)).status() : Execute(kMountA, create));
      EXPECT_EQ(GetInode(id).GetProject(), GetInode(parent).GetProject());
    }
  }
  EXPECT_EQ(GetStoredUsage(project_).inode_count, 4);
  EXPECT_EQ(GetStoredUsage(other_project_).inode_count, 1);
}

TEST_F(ProjectStateTest, RecordsCannotCrossProjectsOrRemoveARoot) {
  const InodeId file = CreateInode("file", S_IFREG, directory_);
  for (const InodeId parent : {kRootInode, GetProjectRoot(other_project_)}) {
    const InodeId target = CreateInode("target", S_IFDIR, parent);
    EXPECT_EQ(Apply(MakeCommit(LinkOperation{target, "link", file})).status().ToErrno(), EXDEV);
    const RenameOperation rename{directory_, "file", target, "file"};
    EXPECT_EQ(Apply(MakeCommit(rename)).status().ToErrno(), EXDEV);
  }
  CreateProject("empty");
  const UnlinkOperation removal{kRootInode, "empty", /*is_directory=*/true};
  EXPECT_EQ(Execute(kMountA, removal).ToErrno(), EBUSY);
  EXPECT_TRUE(Execute(kProjectMount, removal).ok());
}

TEST_F(ProjectStateTest, OrphanCountsUntilItsReleaseAndAnEvictionsCopyNever) {
  const InodeId removed = CreateInode("removed", S_IFREG, directory_);
  const InodeId kept = CreateInode("kept", S_IFREG, directory_);
  TakeValue(Apply(MakeCommit(MakeWrite(removed, 1000, 100, 10, 0))));
  TakeValue(Apply(MakeCommit(MakeWrite(kept, 0, 7, 10, 0))));
  TakeValue(Execute(kMountA, UnlinkOperation{directory_, "removed"}));
  EXPECT_EQ(GetStoredUsage(project_), (ProjectUsage{1070, 4}));
  const uint64_t change_count = tables_.usage().change_count();
  ReleaseInode(removed);
  const std::vector expected{std::pair(project_, ProjectUsage{70, 3})};
  EXPECT_EQ(tables_.usage().ListChanges(change_count), expected);

  tables_.Reload();
  ASSERT_TRUE(*Apply(EvictCommand{kMountA.journal}));
  const InodeId copy = *tables_.Find<InodeId>(MakeKey(kRetainedTag, kMountA.journal, kept));
  EXPECT_EQ(GetInode(copy).GetProject(), project_);
  EXPECT_EQ(GetStoredUsage(project_), (ProjectUsage{70, 3}));
}

}  // namespace
}  // namespace hivefs::metadata
