// An export has each file under the name that it last had on the host.

#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

class ExportedNamesTest : public RecoveryFixture {
 protected:
  ExportedNamesTest() {
    MakeDirectory(0, "/job");
    WritePath("/job/scene", "committed");
    directory_ = GetInodeId("/job");
    DrainHost(0);
    IsolateHost();
  }

  void ExportFiles() {
    StopHost();
    EvictHost();
    StartHost();
  }
  std::string GetRemovedPath(const std::string& path) {
    return fmt::format("{}.inode-{}", path, GetInodeId(path));
  }
  void RemovePath(const std::string& path) {
    RunOnHost(0, [&](auto& mount) { return mount.Remove(path); });
  }
  void LinkPath(const std::string& path, const std::string& name) {
    const InodeId inode = GetInodeId(path);
    RunOnHost(0, [&](auto& mount) { return mount.filesystem().Link(inode, directory_, name); });
  }

  InodeId directory_;
};

TEST_F(ExportedNamesTest, ThePathHasTheLastOfSeveralSaves) {
  WritePath("/job/scene", "version 0");
  ContentsByPath expected{{"/job/scene", "version 0"}};
  for (const std::string version : {"version 1", "version 2", "version 3"}) {
    expected[GetRemovedPath("/job/scene")] = std::exchange(expected["/job/scene"], version);
    WritePath("/job/scene.tmp", version);
    ASSERT_EQ(TryRename("/job/scene.tmp", "/job/scene"), 0);
  }
  ExportFiles();
  EXPECT_EQ(ReadExports(), expected);
}

TEST_F(ExportedNamesTest, ANewEmptyFileAndAnEmptiedOneAreExported) {
  WritePath("/job/scene", "");
  WritePath("/job/done", "");
  ExportFiles();
  EXPECT_EQ(ReadExports(), (ContentsByPath{{"/job/done", ""}, {"/job/scene", ""}}));
  EXPECT_EQ(ReadPath(1, "/job/scene"), "committed");
}

TEST_F(ExportedNamesTest, ARemovedLinkDoesNotNameTheFile) {
  WritePath("/job/frame", "frame");
  WritePath("/job/scene", "changed");
  for (const std::string path : {"/job/frame", "/job/scene"}) {
    LinkPath(path, "backup");
    RemovePath("/job/backup");
  }
  WritePath("/job/removed", "removed");
  const std::string removed_path = GetRemovedPath("/job/removed");
  RemovePath("/job/removed");
  ExportFiles();
  EXPECT_EQ(ReadExports(),
            (ContentsByPath{
                {"/job/frame", "frame"}, {"/job/scene", "changed"}, {removed_path, "removed"}}));
}

TEST_F(ExportedNamesTest, ASpecialFileHasItsLastAttributes) {
  const InodeId inode =
      RunOnHost(0, [&](auto& mount) {
        return mount.filesystem().MakeNode({}, directory_, "fifo", S_IFIFO | 0644);
      }).target.inode;
  RunOnHost(0, [&](SimulatedMount& mount) {
    return mount.filesystem().SetAttributes({}, inode, {.permissions = 0600, .uid = 1000});
  });
  ExportFiles();
  const InodeId exports = GetInodeId("/lost+found");
  const auto names = RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(exports); });
  const Attributes attributes = RunOnHost(1, [&](auto& mount) {
                                  return mount.ResolvePath("/lost+found/" + names[0] + "/job/fifo");
                                }).attributes;
  EXPECT_EQ(attributes.mode, S_IFIFO | 0600);
  EXPECT_EQ(attributes.uid, 1000);
}

TEST_F(ExportedNamesTest, AHostThatListsDuringItsSalvageSeesTheWholeExport) {
  constexpr size_t kFileCount = 100;
  for (size_t index = 0; index < kFileCount; ++index) WritePath(fmt::format("/job/{}", index), "x");
  EvictHost();
  simulator_.fabric().latency() = {.minimum = 2ms, .maximum = 2ms};
  simulator_.fabric().HealAll();
  const auto list_exports = [](SimulatedMount& mount) -> Task<Result<std::vector<std::string>>> {
    std::string path = "/lost+found";
    for (int depth = 0;; ++depth) {
      const AttributeReply directory = HIVEFS_CO_TRY(co_await mount.ResolvePath(path));
      auto names = HIVEFS_CO_TRY(co_await mount.ListDirectory(directory.inode));
      if (depth == 1 || names.empty()) co_return names;
      path += "/" + names[0] + "/job";
    }
  };
  for (const TimePoint end_time = GetTime() + 15s; GetTime() < end_time; simulator_.RunFor(10ms)) {
    GetErrno(list_exports);
  }
  EXPECT_EQ(RunOnHost(1, list_exports).size(), kFileCount);
  EXPECT_EQ(GetErrno(list_exports), 0);
  EXPECT_EQ(RunOnHost(0, list_exports), RunOnHost(1, list_exports));
}

}  // namespace
}  // namespace hivefs
