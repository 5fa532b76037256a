#include "admin/hosts.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

class EvictedHostTest : public OpenFileFixture<SimulationTest> {
 protected:
  // Returns the export directory of host 0.
  std::string EvictAndSalvage() {
    GetProcess(0).CutPower();
    simulator_.fabric().HealAll();
    const auto hosts = TakeValue(Await(ListHosts(cluster_.router(), 0, kNoDeadline)));
    TakeValue(
        Await(EvictJournalOnAllShards(cluster_.router(), hosts.front().journal, kNoDeadline)));
    cluster_.hosts()[0].Start();

    const InodeId directory =
        RunOnHost(0, [](auto& mount) { return mount.ResolvePath("/lost+found"); }).inode;
    const auto exports = RunOnHost(0, [&](auto& mount) { return mount.ListDirectory(directory); });
    return "/lost+found/" + exports.at(0);
  }
};

TEST_F(EvictedHostTest, ExportsAFileUnderItsPathInAnotherDirectory) {
  for (const char* path : {"/parent", "/parent/child"}) {
    RunOnHost(0, [&](SimulatedMount& mount) { return mount.MakeDirectory(path); });
  }
  simulator_.fabric().Isolate(GetProcess(0).name());
  RunOnHost(0, [](auto& mount) { return mount.WriteFile("/parent/old", "content"); });
  RunOnHost(0, [](auto& mount) { return mount.Rename("/parent/old", "/parent/child/new"); });
  EXPECT_EQ(ReadPath(1, EvictAndSalvage() + "/parent/child/new"), "content");
}

TEST_F(EvictedHostTest, ExportsAnUnlinkedFileWithItsCommittedContent) {
  const TestFile file = OpenPath(0, "/file");
  WriteRange(file, 0, "committed,");
  RunOnHost(0, [](auto& mount) { return mount.Remove("/file"); });
  DrainHost(0);
  simulator_.fabric().Isolate(GetProcess(0).name());
  WriteRange(file, 10, "journaled");
  SyncFile(file);
  EXPECT_EQ(ReadPath(1, EvictAndSalvage() + "/file"), "committed,journaled");
}

}  // namespace
}  // namespace hivefs
