#include "protocol/permission_check.h"

#include <gtest/gtest.h>

#include <cerrno>

namespace hivefs {
namespace {

constexpr uint32_t kCallerUid = 1000;
constexpr InodeId kCheckedDirectory{10};
constexpr InodeId kOtherDirectory{11};
constexpr InodeId kCheckedChild{12};

Inode MakeCheckedInode(InodeId id, uint32_t mode, uint32_t uid = 0, uint32_t gid = 0) {
  return {.id = id, .attributes = {.mode = mode, .uid = uid, .gid = gid}};
}

Inode MakeCheckedDirectory(uint32_t permissions, uint32_t uid = 0, uint32_t gid = 0) {
  return MakeCheckedInode(kCheckedDirectory, S_IFDIR | permissions, uid, gid);
}

PermissionCheck MakeCheckOf(const Inode& inode) {
  return {.uid = kCallerUid, .inodes = {{inode.id, GetInodePermissions(inode)}}};
}

TEST(PermissionCheckTest, OnlyAChangeThatCanRevokeAccessRestartsTheCall) {
  const PermissionCheck check = MakeCheckOf(MakeCheckedDirectory(0770));
  for (const Inode& current :
       {MakeCheckedDirectory(0770), MakeCheckedDirectory(0775), MakeCheckedDirectory(0777, 5, 5),
        MakeCheckedDirectory(0700, kCallerUid), MakeCheckedDirectory(01770)}) {
    EXPECT_TRUE(RecheckDirectory(check, current, /*removes_entry=*/false).ok());
  }
  for (const Inode& current : {MakeCheckedDirectory(0750), MakeCheckedDirectory(0770, 0, 5),
                               MakeCheckedDirectory(0577, kCallerUid)}) {
    EXPECT_EQ(RecheckDirectory(check, current, /*removes_entry=*/false).ToErrno(), ESTALE);
  }
}

TEST(PermissionCheckTest, ASetGroupIdFileGetsNoUncheckedGroup) {
  PermissionCheck check = MakeCheckOf(MakeCheckedDirectory(0777));
  check.creates_set_group_id_file = true;
  EXPECT_TRUE(RecheckDirectory(check, MakeCheckedDirectory(0777, 0, 5), false).ok());
  EXPECT_EQ(RecheckDirectory(check, MakeCheckedDirectory(02777), false).ToErrno(), ESTALE);
}

TEST(PermissionCheckTest, ADirectoryNeedsWritePermissionOnlyForAnotherParent) {
  const PermissionCheck check = MakeCheckOf(MakeCheckedDirectory(0777));
  const Inode child = MakeCheckedInode(kCheckedChild, S_IFDIR | 0755);
  EXPECT_TRUE(RecheckLink(check, child, kCheckedDirectory, kCheckedDirectory).ok());
  EXPECT_EQ(RecheckLink(check, child, kCheckedDirectory, kOtherDirectory).ToErrno(), ESTALE);
  EXPECT_TRUE(RecheckLink(MakeCheckOf(child), child, kCheckedDirectory, kOtherDirectory).ok());
}

}  // namespace
}  // namespace hivefs
