#include "unit/pool/pool_fixture.h"

namespace hivefs {
namespace {

// The parameter is whether the pool has space for the incomplete file.
class IncompleteEntryTest : public MountedPoolTest, public testing::WithParamInterface<bool> {};

TEST_P(IncompleteEntryTest, OwnersRenameOverItEnds) {
  const bool has_space = GetParam();
  StartPoolAndHost({.capacity_bytes = has_space ? kGiB : 3 * kMiB});
  CloseAndDrain(CreateFile("previous").file.handle);
  const FileHandleId handle = CreateFile("temporary").file.handle;
  WriteBytes(handle, 0, random_.GenerateBytes(8 * kMiB));
  const auto rename_twice = [&]() -> Task<Status> {
    EXPECT_OK(co_await host_->Rename(kRootInode, "temporary", kRootInode, "output"));
    co_return co_await host_->Rename(kRootInode, "previous", kRootInode, "output");
  };
  const std::optional<Status> status =
      Await(host_process_->Submit([&] { return AwaitFor(10s, rename_twice()); }));
  EXPECT_EQ(status.value_or(Status::FromErrno(ETIMEDOUT)).ToErrno(), has_space ? 0 : ENOSPC);
}

INSTANTIATE_TEST_SUITE_P(Space, IncompleteEntryTest, testing::Bool());

}  // namespace
}  // namespace hivefs
