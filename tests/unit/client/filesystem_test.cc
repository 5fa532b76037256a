// Directed executions of the ownership and caching rules, on production nodes and hosts.

#include <fcntl.h>

#include "simulation/cluster/simulated_cluster.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

class FilesystemTest : public SeededSimulationTest {
 protected:
  static constexpr Duration kReleaseTime = 3s;

  // A new leader delays changes by one lease duration.
  FilesystemTest() { simulator_.RunFor(5s); }

  Status RunOnHost(size_t index, SimulatedHost::Application application) {
    return Await(cluster_.hosts()[index].RunApplication(std::move(application)));
  }

  Status WriteFile(size_t host_index, const std::string& path, const std::string& content) {
    return RunOnHost(host_index,
                     [&](SimulatedMount& mount) { return mount.WriteFile(path, content); });
  }

  // Returns the message of an error instead of the content.
  std::string ReadFile(size_t host_index, const std::string& path) {
    std::string content;
    const Status status = RunOnHost(host_index, [&](SimulatedMount& mount) -> Task<Status> {
      content = HIVEFS_CO_TRY(co_await mount.ReadFile(path));
      co_return Status();
    });
    return status.ok() ? content : status.message();
  }

  FileHandleId OpenPath(size_t host_index, const std::string& path, int flags) {
    FileHandleId handle;
    EXPECT_OK(RunOnHost(host_index, [&](SimulatedMount& mount) -> Task<Status> {
      handle = HIVEFS_CO_TRY(co_await mount.Open(path, flags));
      co_return Status();
    }));
    return handle;
  }

  Status WriteDurably(size_t host_index, FileHandleId handle, std::string_view content) {
    return RunOnHost(host_index, [&](SimulatedMount& mount) {
      return mount.filesystem().Write(handle, 0, Buffer::CopyFrom(content), {O_SYNC});
    });
  }

  SimulatedNode& GetMetadataLeader() {
    const NodeId id = cluster_.router().GetShardMap()->metadata_shards.front().nodes.front();
    return cluster_.nodes()[id.value - 1];
  }

  void IsolateHost(size_t index) { simulator_.fabric().Isolate(cluster_.hosts()[index].name()); }

  SimulatedCluster cluster_{simulator_,
                            {.metadata_shard_count = 1,
                             .host = {.journal_path = "/journal",
                                      .journal_size = 2 * kMiB,
                                      .write_wait = 3s,
                                      .memory_bytes = 6 * kMiB}}};
};

TEST_P(FilesystemTest, CreateOpensAnExistingFileOnlyWithItsOwnersPermission) {
  ASSERT_OK(WriteFile(0, "/file", "content"));
  const auto truncate_by_create = [&](uint32_t uid, uint32_t permissions) {
    return RunOnHost(1, [&](SimulatedMount& mount) -> Task<Status> {
      Filesystem& filesystem = mount.filesystem();
      const AttributeReply file = HIVEFS_CO_TRY(co_await mount.ResolvePath("/file"));
      HIVEFS_CO_TRY(
          co_await filesystem.SetAttributes({}, file.inode, {.permissions = permissions}));
      const CreateReply reply = HIVEFS_CO_TRY(
          co_await filesystem.Create({.uid = uid}, kRootInode, "file", 0644, O_RDWR | O_TRUNC));
      co_return co_await mount.Close(reply.file.handle);
    });
  };
  EXPECT_EQ(truncate_by_create(1, 0600).ToErrno(), ESTALE);
  for (const uint32_t permissions : {0466, 0266, 04600, 02600}) {
    EXPECT_EQ(truncate_by_create(0, permissions).ToErrno(), ESTALE);
  }
  EXPECT_EQ(ReadFile(0, "/file"), "content");
  EXPECT_OK(truncate_by_create(0, 0600));
  EXPECT_EQ(ReadFile(0, "/file"), "");
}

// The seed moves the reopen across the moment of the idle release.
TEST_P(FilesystemTest, ReopenDuringAnUnansweredReleaseLosesNoWrite) {
  ASSERT_OK(WriteFile(0, "/file", "first"));
  InodeId inode;
  ASSERT_OK(RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    const AttributeReply reply = HIVEFS_CO_TRY(co_await mount.ResolvePath("/file"));
    inode = reply.inode;
    co_return Status();
  }));
  simulator_.RunFor(500ms);
  IsolateHost(0);
  simulator_.RunFor(GetParam() * 300ms);

  TaskScope scope;
  const Future<Status> write = scope.Submit([&] {
    return cluster_.hosts()[0].RunApplication([&](SimulatedMount& mount) -> Task<Status> {
      Filesystem& filesystem = mount.filesystem();
      const OpenReply file = HIVEFS_CO_TRY(co_await filesystem.Open({}, inode, O_WRONLY));
      co_return co_await filesystem.Write(file.handle, 0, Buffer::CopyFrom("second"), {O_SYNC});
    });
  });
  simulator_.RunFor(200ms);
  simulator_.fabric().HealAll();
  ASSERT_OK(Await(write));
  simulator_.RunFor(kReleaseTime);
  EXPECT_EQ(WriteFile(1, "/file", "refused").ToErrno(), EBUSY);
  EXPECT_EQ(ReadFile(1, "/file"), "second");
}

TEST_P(FilesystemTest, DirectoryOwnerCannotUnlinkAFileThatAnotherHostOwns) {
  InodeId inode;
  TaskScope scope;
  bool is_other_host_down = false;
  const Future<Status> unlink = scope.Submit([&] {
    return cluster_.hosts()[0].RunApplication([&](SimulatedMount& mount) -> Task<Status> {
      HIVEFS_CO_TRY(co_await mount.MakeDirectory("/directory"));
      HIVEFS_CO_TRY(co_await mount.WriteFile("/directory/file", "old"));
      const AttributeReply reply = HIVEFS_CO_TRY(co_await mount.ResolvePath("/directory/file"));
      inode = reply.inode;
      while (!is_other_host_down) {
        HIVEFS_CO_TRY(co_await mount.MakeDirectory("/directory/activity"));
        HIVEFS_CO_TRY(co_await mount.Remove("/directory/activity"));
        co_await SleepFor(100ms);
      }
      co_return co_await mount.Remove("/directory/file");
    });
  });
  simulator_.RunFor(1s);
  // Opening by inode number leaves the directory with its owner.
  FileHandleId handle;
  ASSERT_OK(RunOnHost(1, [&](SimulatedMount& mount) -> Task<Status> {
    const OpenReply file = HIVEFS_CO_TRY(co_await mount.filesystem().Open({}, inode, O_WRONLY));
    handle = file.handle;
    co_return Status();
  }));
  IsolateHost(1);
  ASSERT_OK(WriteDurably(1, handle, "new"));
  cluster_.hosts()[1].process().CutPower();
  is_other_host_down = true;

  EXPECT_EQ(Await(unlink).ToErrno(), EBUSY);
  simulator_.fabric().HealAll();
  cluster_.hosts()[1].Start();
  EXPECT_EQ(ReadFile(1, "/directory/file"), "new");
  EXPECT_EQ(ReadFile(0, "/directory/file"), "new");
}

TEST_P(FilesystemTest, ReaderWaitsAgainForAnOwnerThatWasSilentEarlier) {
  const FileHandleId handle = OpenPath(0, "/file", O_WRONLY | O_CREAT);
  ASSERT_OK(WriteDurably(0, handle, "old"));
  ASSERT_EQ(ReadFile(1, "/file"), "old");
  IsolateHost(0);
  ASSERT_EQ(ReadFile(1, "/file"), "old");
  simulator_.fabric().HealAll();
  simulator_.RunFor(4s);

  IsolateHost(0);
  ASSERT_OK(WriteDurably(0, handle, "new"));
  TaskScope scope;
  std::ignore = scope.Submit([this]() -> Task<> {
    co_await SleepFor(800ms);
    simulator_.fabric().HealAll();
  });
  ASSERT_OK(WriteDurably(0, handle, "newest"));
  ASSERT_OK(RunOnHost(1, [](SimulatedMount& mount) -> Task<Status> {
    const AttributeReply reply = HIVEFS_CO_TRY(co_await mount.ResolvePath("/file"));
    EXPECT_EQ(reply.attributes.size, 6);
    co_return Status();
  }));
}

// Odd seeds interrupt the removal by a power loss, and even ones by another host's changes.
TEST_P(FilesystemTest, InterruptedTreeRemovalKeepsExactlyTheRemainingFiles) {
  const auto list_tree = [](SimulatedMount& mount) -> Task<Result<std::vector<ListedEntry>>> {
    const AttributeReply tree = HIVEFS_CO_TRY(co_await mount.ResolvePath("/tree"));
    co_return co_await mount.filesystem().ReadDirectory(tree.inode, /*cookie=*/2, 100, false);
  };
  ASSERT_OK(RunOnHost(0, [](SimulatedMount& mount) -> Task<Status> {
    HIVEFS_CO_TRY(co_await mount.MakeDirectory("/tree"));
    for (int index = 0; index < 30; ++index) {
      const std::string path = fmt::format("/tree/{}", index);
      HIVEFS_CO_TRY(
          co_await (index % 3 == 0 ? mount.MakeDirectory(path) : mount.WriteFile(path, "content")));
    }
    co_return Status();
  }));
  simulator_.RunFor(kReleaseTime);
  std::vector<ListedEntry> entries;
  ASSERT_OK(RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    entries = HIVEFS_CO_TRY(co_await list_tree(mount));
    for (; entries.size() > 10; entries.erase(entries.begin())) {
      HIVEFS_CO_TRY(co_await mount.Remove("/tree/" + entries.front().name));
      if (mount.filesystem().GetHostStatus().backlog_record_count > 0) co_return Status();
    }
    co_return MakeError(ErrorCode::kFailedPrecondition, "no removal was a journal record");
  }));
  if (GetParam() % 2 == 1) {
    cluster_.hosts()[0].process().CutPower();
    cluster_.hosts()[0].Start();
    simulator_.RunFor(kReleaseTime);
  }
  EXPECT_OK(RunOnHost(1, [&](SimulatedMount& mount) -> Task<Status> {
    const std::vector<ListedEntry> remaining = HIVEFS_CO_TRY(co_await list_tree(mount));
    EXPECT_EQ(remaining.size(), entries.size() - 1);
    co_return Status();
  }));
  for (const ListedEntry& entry : std::span(entries).subspan(1)) {
    if (S_ISDIR(entry.type)) continue;
    EXPECT_EQ(ReadFile(1, "/tree/" + entry.name), "content");
    EXPECT_OK(WriteFile(1, "/tree/" + entry.name, "new"));
    EXPECT_EQ(ReadFile(0, "/tree/" + entry.name), "new");
  }
}

TEST_P(FilesystemTest, NewLeaderWaitsForTheLeasesOfTheOldOne) {
  ASSERT_OK(WriteFile(0, "/file", "old"));
  simulator_.RunFor(kReleaseTime);
  ASSERT_EQ(ReadFile(1, "/file"), "old");
  GetMetadataLeader().process().Kill();
  ASSERT_OK(WriteFile(0, "/file", "new"));
  EXPECT_EQ(ReadFile(1, "/file"), "new");
}

TEST_P(FilesystemTest, MissedInvalidationArrivesWithTheNextLease) {
  ASSERT_OK(WriteFile(0, "/file", "old"));
  simulator_.RunFor(kReleaseTime);
  ASSERT_EQ(ReadFile(1, "/file"), "old");
  IsolateHost(1);
  ASSERT_OK(WriteFile(0, "/file", "new"));
  simulator_.fabric().HealAll();
  EXPECT_EQ(ReadFile(1, "/file"), "new");
}

TEST_P(FilesystemTest, ReapingOfAnotherFileDoesNotFailTheOpenOfARemovedFile) {
  ASSERT_OK(WriteFile(0, "/file", "content"));
  ASSERT_OK(WriteFile(0, "/other", "content"));
  simulator_.RunFor(kReleaseTime);
  InodeId inode;
  ASSERT_OK(RunOnHost(1, [&](SimulatedMount& mount) -> Task<Status> {
    inode = HIVEFS_CO_TRY(co_await mount.ResolvePath("/file")).inode;
    co_return co_await mount.Remove("/other");
  }));
  simulator_.RunFor(8s);
  ASSERT_OK(RunOnHost(0, [](SimulatedMount& mount) { return mount.Remove("/file"); }));
  ASSERT_OK(RunOnHost(1, [&](SimulatedMount& mount) -> Task<Status> {
    co_return (co_await mount.filesystem().Open({}, inode, O_RDONLY)).status();
  }));
}

TEST_P(FilesystemTest, LockIsRefusedWhileASilentOwnerHasUncommittedWrites) {
  const FileHandleId writer = OpenPath(0, "/file", O_RDWR | O_CREAT);
  const FileHandleId reader = OpenPath(1, "/file", O_RDONLY);
  const auto try_lock = [&](SimulatedMount& mount) {
    return mount.filesystem().SetLock({}, reader, {.type = LockType::kShared}, /*wait=*/false);
  };
  IsolateHost(0);
  ASSERT_OK(WriteDurably(0, writer, "unsent"));
  EXPECT_EQ(RunOnHost(1, try_lock).ToErrno(), EAGAIN);
  simulator_.fabric().HealAll();
  simulator_.RunFor(kReleaseTime);
  EXPECT_OK(RunOnHost(1, try_lock));
}

class LargeDirectoryTest : public FilesystemTest {};

// With 6 MiB of memory, an owned directory holds 4,800 such names, and the cache a third of that.
TEST_P(LargeDirectoryTest, StaysCorrectBeyondTheCacheLimits) {
  std::vector<std::string> names(5000);
  for (size_t index = 0; index < names.size(); ++index)
    names[index] = fmt::format("{:0255}", index);
  ASSERT_OK(RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
    HIVEFS_CO_TRY(co_await mount.MakeDirectory("/large"));
    for (const std::string& name : names) {
      HIVEFS_CO_TRY(co_await mount.WriteFile("/large/" + name, ""));
    }
    co_return Status();
  }));
  EXPECT_OK(RunOnHost(1, [&](SimulatedMount& mount) -> Task<Status> {
    const AttributeReply directory = HIVEFS_CO_TRY(co_await mount.ResolvePath("/large"));
    for (const std::string& name : names)
      HIVEFS_CO_TRY(co_await mount.ResolvePath("/large/" + name));
    const auto listed = HIVEFS_CO_TRY(co_await mount.ListDirectory(directory.inode));
    EXPECT_TRUE(listed == names);
    co_return Status();
  }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FilesystemTest, testing::Range<uint64_t>(0, 8));
INSTANTIATE_TEST_SUITE_P(Seeds, LargeDirectoryTest, testing::Values(0));

}  // namespace
}  // namespace hivefs
