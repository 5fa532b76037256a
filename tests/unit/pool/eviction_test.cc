#include "admin/hosts.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

using EvictedHostTest = OpenFileFixture<SimulationTest>;

TEST_F(EvictedHostTest, ExportsAFileUnderItsPathInAnotherDirectory) {
  for (const char* path : {"/parent", "/parent/child"}) {
    RunOnHost(0, [&](SimulatedMount& mount) { return mount.MakeDirectory(path); });
  }
  simulator_.fabric().Isolate(GetProcess(0).name());
  RunOnHost(0, [](auto& mount) { return mount.WriteFile("/parent/old", "content"); });
  RunOnHost(0, [](auto& mount) { return mount.Rename("/parent/old", "/parent/child/new"); });
  GetProcess(0).CutPower();
  simulator_.fabric().HealAll();
  const auto hosts = TakeValue(Await(ListHosts(cluster_.router(), 0, kNoDeadline)));
  ASSERT_OK(Await(EvictJournalOnAllShards(cluster_.router(), hosts.front().journal, kNoDeadline)));
  cluster_.hosts()[0].Start();

  const InodeId directory =
      RunOnHost(0, [](auto& mount) { return mount.ResolvePath("/lost+found"); }).inode;
  const auto exports = RunOnHost(0, [&](auto& mount) { return mount.ListDirectory(directory); });
  EXPECT_EQ(ReadPath(1, "/lost+found/" + exports.at(0) + "/parent/child/new"), "content");
}

}  // namespace
}  // namespace hivefs
