// Cancels operations at random points, as the FUSE dispatcher does for a killed caller.

#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// The inodes and the handle of a directory that has the file "file".
struct Target {
  InodeId directory;
  InodeId file;
  FileHandleId handle;
};

enum class Change : uint8_t {
  kCreate,
  kMakeDirectory,
  kLink,
  kUnlink,
  kRename,
  kTruncatingOpen,
  kChangeMode,
  kChangeDirectoryOwner,
  kWrite,
  kAllocate,
  kClone,
  kCount
};

Task<Status> ApplyChange(Filesystem& filesystem, Change change, Target target,
                         InterruptFlag interrupt) {
  const Caller caller{.interrupt = interrupt};
  const auto [directory, file, handle] = target;
  switch (change) {
    case Change::kCreate:
      co_return (co_await filesystem.Create(caller, directory, "new", 0644, O_RDWR)).status();
    case Change::kMakeDirectory:
      co_return (co_await filesystem.MakeNode(caller, directory, "new", S_IFDIR)).status();
    case Change::kLink:
      co_return (co_await filesystem.Link(file, directory, "new", interrupt)).status();
    case Change::kUnlink:
      co_return co_await filesystem.Unlink(directory, "file", interrupt);
    case Change::kRename:
      co_return co_await filesystem.Rename(directory, "file", directory, "new",
                                           RenameMode::kReplace, interrupt);
    case Change::kTruncatingOpen:
      co_return (co_await filesystem.Open(caller, file, O_WRONLY | O_TRUNC)).status();
    case Change::kChangeMode:
      co_return (co_await filesystem.SetAttributes(caller, file, {.permissions = 0600})).status();
    case Change::kChangeDirectoryOwner:
      co_return (co_await filesystem.SetAttributes(caller, directory, {.uid = 1})).status();
    case Change::kWrite:
      co_return co_await filesystem.Write(handle, 0, Buffer::CopyFrom("new"),
                                          {.interrupt = interrupt});
    case Change::kAllocate:
      co_return co_await filesystem.Allocate(handle, 0, 0, 100, interrupt);
    default:
      co_return (co_await filesystem.CopyFileRange({handle, 0, handle, 3, 3}, interrupt)).status();
  }
}

Task<Result<bool>> IsChanged(SimulatedMount& mount, std::string path) {
  const AttributeReply directory = HIVEFS_CO_TRY(co_await mount.ResolvePath(path));
  const auto names = HIVEFS_CO_TRY(co_await mount.ListDirectory(directory.inode));
  if (names != std::vector<std::string>{"file"} || directory.attributes.uid == 1) co_return true;
  const AttributeReply file = HIVEFS_CO_TRY(co_await mount.ResolvePath(path + "/file"));
  const std::string content = HIVEFS_CO_TRY(co_await mount.ReadFile(path + "/file"));
  co_return file.attributes.mode != (S_IFREG | 0644) || content != "old";
}

class CancellationTest : public OpenFileFixture<SeededSimulationTest> {
 protected:
  static constexpr Duration kReleaseTime = 3s;

  // The handle is on host 0. Unless `is_owned`, that host owns neither inode.
  Target CreateTarget(const std::string& path, bool is_owned) {
    const size_t creator = is_owned ? 0 : 1;
    RunOnHost(creator, [&](SimulatedMount& mount) { return mount.MakeDirectory(path); });
    const TestFile created = OpenPath(creator, path + "/file");
    WriteRange(created, 0, "old");
    const TestFile file = OpenPath(0, path + "/file");
    CloseFile(created);
    if (!is_owned) simulator_.RunFor(kReleaseTime);
    const auto resolve_path = [&](const std::string& name) {
      return RunOnHost(0, [&](SimulatedMount& mount) { return mount.ResolvePath(name); }).inode;
    };
    return {resolve_path(path), resolve_path(path + "/file"), file.handle};
  }

  Future<Status> StartOnHost(size_t host_index, SimulatedHost::Application application) {
    return scope_.Submit([this, host_index, application = std::move(application)] {
      return cluster_.hosts()[host_index].RunApplication(application);
    });
  }

  Future<Status> StartChange(Change change, Target target, const InterruptFlag& interrupt) {
    return StartOnHost(0, [=](SimulatedMount& mount) {
      return ApplyChange(mount.filesystem(), change, target, interrupt);
    });
  }

  Future<Status> StartLock(TestFile file, FileLock lock, const InterruptFlag& interrupt = nullptr) {
    return StartOnHost(file.host_index, [=](SimulatedMount& mount) {
      return mount.filesystem().SetLock({.interrupt = interrupt}, file.handle, lock, false);
    });
  }

  // Returns the lock of other holders on each of the first bytes: "-", "s" or "x".
  std::string DescribeLocks(TestFile file, uint64_t byte_count, bool is_flock = false) {
    std::string types;
    for (uint64_t offset = 0; offset < byte_count; ++offset) {
      const auto conflict = CallOnFile(file, &Filesystem::TestLock,
                                       FileLock{LockType::kExclusive, is_flock, offset, offset});
      types += "-sx"[static_cast<int>(conflict.value_or(FileLock{}).type)];
    }
    return types;
  }

  TaskScope scope_;
};

TEST_P(CancellationTest, ChangeTakesEffectExactlyIfItIsNotCancelled) {
  std::set<bool> outcomes;
  for (int index = 0; index < 4 * static_cast<int>(Change::kCount); ++index) {
    const std::string path = fmt::format("/{}", index);
    SCOPED_TRACE(path);
    const Target target = CreateTarget(path, /*is_owned=*/index % 2 == 0);
    if (index % 4 < 2) simulator_.fabric().Isolate(GetProcess(0).name());
    const auto interrupt = std::make_shared<InterruptState>();
    const Future<Status> result = StartChange(static_cast<Change>(index / 4), target, interrupt);
    if (random_.GenerateBool(0.7)) {
      simulator_.RunFor(random_.GenerateDuration({}, random_.GenerateBool() ? 2ms : 3s));
    }
    interrupt->RequestCancellation();
    const bool is_cancelled = interrupt->IsCancelled();
    simulator_.fabric().HealAll();
    const Status status = Await(result);
    EXPECT_TRUE(status.ok() ? !is_cancelled : status.ToErrno() == EINTR) << status.message();
    simulator_.RunFor(kReleaseTime);
    for (const size_t host_index : {1, 0}) {
      EXPECT_EQ(RunOnHost(host_index, [&](auto& mount) { return IsChanged(mount, path); }),
                status.ok());
    }
    outcomes.insert(status.ok());
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_P(CancellationTest, RequestThatReachesNoNodeIsCancelledWithoutTheHive) {
  const Target target = CreateTarget("/directory", /*is_owned=*/false);
  for (SimulatedNode& node : cluster_.nodes()) node.process().Kill();
  simulator_.RunFor(200ms);
  const auto interrupt = std::make_shared<InterruptState>();
  const Future<Status> result = StartChange(Change::kUnlink, target, interrupt);
  simulator_.RunFor(1s);
  interrupt->RequestCancellation();
  EXPECT_EQ(Await(result, 2s).ToErrno(), EINTR);
}

TEST_P(CancellationTest, DowngradeThatReachesNoNodeIsCancelledWithoutTheHive) {
  const TestFile file = OpenPath(0, "/file");
  ASSERT_OK(Await(StartLock(file, {.type = LockType::kExclusive})));
  simulator_.fabric().Isolate(GetProcess(0).name());
  simulator_.RunFor(10s);
  const auto interrupt = std::make_shared<InterruptState>();
  const Future<Status> result = StartLock(file, {.type = LockType::kShared}, interrupt);
  simulator_.RunFor(1s);
  interrupt->RequestCancellation();
  simulator_.RunFor(2s);
  EXPECT_TRUE(interrupt->IsCancelled());
  simulator_.fabric().HealAll();
  EXPECT_EQ(Await(result).ToErrno(), EINTR);
  EXPECT_EQ(DescribeLocks(OpenPath(1, "/file"), 1), "x");
}

TEST_P(CancellationTest, CancelledLockRestoresThePreviousRanges) {
  const TestFile file = OpenPath(0, "/file");
  const TestFile observer = OpenPath(1, "/file");
  ASSERT_OK(Await(StartLock(file, {.type = LockType::kShared, .start = 1, .last = 1})));
  ASSERT_OK(Await(StartLock(file, {.type = LockType::kExclusive, .start = 3, .last = 3})));
  for (const LockType type : {LockType::kExclusive, LockType::kShared}) {
    simulator_.fabric().Isolate(GetProcess(0).name());
    const auto interrupt = std::make_shared<InterruptState>();
    const Future<Status> result = StartLock(file, {.type = type}, interrupt);
    simulator_.RunFor(100ms);
    interrupt->RequestCancellation();
    EXPECT_TRUE(interrupt->IsCancelled());
    simulator_.fabric().HealAll();
    EXPECT_EQ(Await(result).ToErrno(), EINTR);
    EXPECT_EQ(DescribeLocks(observer, 5), "-s-x-");
  }
  ASSERT_OK(Await(StartLock(observer, {.type = LockType::kExclusive, .start = 4, .last = 4})));
  EXPECT_EQ(Await(StartLock(file, {.type = LockType::kShared})).ToErrno(), EAGAIN);
  EXPECT_EQ(DescribeLocks(observer, 5), "-s-x-");
  ASSERT_OK(Await(StartLock(file, {.type = LockType::kShared, .last = 3})));
  EXPECT_EQ(DescribeLocks(observer, 5), "ssss-");
}

TEST_P(CancellationTest, LateReleaseKeepsTheLockOfAReusedOwner) {
  const TestFile observer = OpenPath(1, "/file");
  for (const bool is_flock : {false, true}) {
    const TestFile old_file = OpenPath(0, "/file");
    const TestFile new_file = OpenPath(0, "/file");
    const FileLock lock{.type = LockType::kExclusive, .is_flock = is_flock, .lock_owner = 7};
    for (const TestFile file : {old_file, new_file}) ASSERT_OK(Await(StartLock(file, lock)));
    CloseFile(old_file);
    EXPECT_EQ(DescribeLocks(observer, 1, is_flock), "x");
    CloseFile(new_file);
    EXPECT_EQ(DescribeLocks(observer, 1, is_flock), "-");
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CancellationTest, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace hivefs
