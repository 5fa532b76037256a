#include "client/journal/progress_attribute.h"

#include <sys/xattr.h>

#include <filesystem>

#include "unit/io/linux_test.h"

namespace hivefs {
namespace {

using ProgressAttributeTest = LinuxTest;

TEST_F(ProgressAttributeTest, OutlastsTheDirectoryOfASymbolicLink) {
  constexpr uint64_t kFileIdentity = 7;
  TakeValue(ReplaceFileContents(GetPath("journal"), ""));
  if (setxattr(GetPath("journal").c_str(), "user.test", "", 0, 0) != 0)
    GTEST_SKIP() << "the temporary directory has no extended attributes";
  const auto open_through_new_link = [&] {
    std::filesystem::remove_all(GetPath("run"));
    std::filesystem::create_directory(GetPath("run"));
    std::filesystem::create_symlink(GetPath("journal"), GetPath("run/link"));
    return TakeValue(ProgressAttribute::Open(GetPath("run/link"), kFileIdentity));
  };
  const Sequence progress{.mount_epoch = 1, .counter = 5};
  open_through_new_link()->Advance(progress);
  EXPECT_EQ(open_through_new_link()->Read(), progress);
}

}  // namespace
}  // namespace hivefs
