// Quotas and the project commands across failures, on production nodes and hosts.

#include <fcntl.h>
#include <gmock/gmock.h>

#include <ranges>

#include "admin/pool_status.h"
#include "admin/projects.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

using testing::ElementsAre;

class ProjectPoolTest : public SimulationTest {
 protected:
  ProjectPoolTest() {
    SimulatedClusterOptions options{.metadata_shard_count = 3};
    options.node.control = {.gc_interval = 1000h, .dead_node_timeout = 1000h};
    cluster_ = std::make_unique<SimulatedCluster>(simulator_, options);
    TakeValue(Await(WaitUntilAvailable(router(), kNoDeadline)));
    simulator_.RunFor(5s);
  }

  ShardRouter& router() { return cluster_->router(); }
  Status RunOnHost(SimulatedHost::Application application) {
    return Await(cluster_->hosts().front().RunApplication(std::move(application)));
  }

  ProjectInfo CreateLimitedProject(uint64_t max_bytes) {
    return TakeValue(Await(CreateProject(router(), "show", "/show", {max_bytes}, kNoDeadline)));
  }

  // Writes 1,000 bytes into each of 8 new directories, which are spread over the shards.
  void FillProject() {
    ASSERT_OK(RunOnHost([](SimulatedMount& mount) -> Task<Status> {
      for (int index = 0; index < 8; ++index) {
        const std::string path = fmt::format("/show/{}", index);
        HIVEFS_CO_TRY(co_await mount.MakeDirectory(path));
        HIVEFS_CO_TRY(co_await mount.WriteFile(path + "/file", std::string(1000, 'x')));
      }
      co_return co_await mount.filesystem().Drain();
    }));
  }

  Status WriteFile(const std::string& path) {
    return RunOnHost([&](SimulatedMount& mount) { return mount.WriteFile(path, "x"); });
  }

  std::vector<std::string> ListProjectNames() {
    std::vector<std::string> names;
    const ProjectList list = TakeValue(Await(ListProjects(router(), kNoDeadline)));
    names.reserve(list.projects.size());
    for (const ListedProject& project : list.projects) names.push_back(project.report.info.name);
    return names;
  }

  std::unique_ptr<SimulatedCluster> cluster_;
};

TEST_F(ProjectPoolTest, PollCountsEachShardOnceAcrossChangesOfLeaders) {
  const ProjectInfo project = CreateLimitedProject(8001);
  FillProject();
  for (SimulatedNode& node : cluster_->nodes()) {
    simulator_.RunFor(random_.GenerateDuration(5s, 6s));
    node.process().Kill();
    for (int step = 0; step < 100; ++step) {
      if (step == 50) node.Start();
      const auto space = Await(router().Call(kControlShard, GetProjectSpaceRequest{project.id}));
      ASSERT_LE(space->usage.mapped_bytes, 8000);
      ASSERT_EQ(Await(router().Call(kControlShard, GetQuotaStatesRequest{}))->digest, 0);
      simulator_.RunFor(100ms);
    }
    const ProjectList list = TakeValue(Await(ListProjects(router(), kNoDeadline)));
    EXPECT_EQ(list.projects.front().report.usage, (ProjectUsage{8000, 17}));
  }
}

TEST_F(ProjectPoolTest, ReachedLimitOutlastsEveryFailover) {
  const ProjectInfo project = CreateLimitedProject(1'000'000);
  FillProject();
  ASSERT_OK(Await(router().Call(kControlShard, ChangeProjectRequest{project.id, {8000}})));
  for (SimulatedNode& node : cluster_->nodes()) {
    node.process().Kill();
    for (int step = 0; step < 100; ++step) {
      if (step == 50) node.Start();
      ASSERT_NE(Await(router().Call(kControlShard, GetQuotaStatesRequest{}))->digest, 0);
      simulator_.RunFor(100ms);
    }
    EXPECT_EQ(WriteFile("/show/new").ToErrno(), EDQUOT);
  }
}

TEST_F(ProjectPoolTest, HostThatIsCutOffKeepsWritingAndItsRecordsCommitOverTheLimit) {
  CreateLimitedProject(1000);
  FileHandleId handle;
  ASSERT_OK(RunOnHost([&](SimulatedMount& mount) -> Task<Status> {
    handle = HIVEFS_CO_TRY(co_await mount.Open("/show/file", O_WRONLY | O_CREAT));
    co_return Status();
  }));
  for (SimulatedNode& node : cluster_->nodes()) node.process().Kill();
  ASSERT_OK(RunOnHost([&](SimulatedMount& mount) -> Task<Status> {
    Duration waited_time{};
    for (uint64_t index = 0; index < 10; ++index) {
      co_await SleepFor(1s);
      const TimePoint start_time = GetTime();
      HIVEFS_CO_TRY(co_await mount.filesystem().Write(handle, index * 1000,
                                                      Buffer::FromString(std::string(1000, 'x'))));
      waited_time += GetTime() - start_time;
    }
    EXPECT_LT(waited_time, 1s);
    co_return co_await mount.Close(handle);
  }));
  for (SimulatedNode& node : cluster_->nodes()) node.Start();
  ASSERT_OK(RunOnHost([](SimulatedMount& mount) { return mount.filesystem().Drain(); }));
  simulator_.RunFor(3s);
  EXPECT_EQ(Await(ListProjects(router(), kNoDeadline))->projects.front().report.usage.mapped_bytes,
            10000);
  EXPECT_EQ(WriteFile("/show/new").ToErrno(), EDQUOT);
}

TEST_F(ProjectPoolTest, InterruptedCreationIsListedAndCanBeCompletedOrRemoved) {
  const ShardId shard = router().GetShardMap()->GetMetadataShard(kRootInode).id;
  const auto create_root = [&](const std::string& name) {
    return TakeValue(
        Await(router().Call(shard, CreateProjectDirectoryRequest{kRootInode, name, true})));
  };
  const InodeId root = create_root("show");
  const std::string other_name = fmt::format("unnamed-{}", create_root("other"));
  ASSERT_OK(WriteFile("/show/file"));
  EXPECT_EQ(GetProjectRoot(CreateLimitedProject(0).id), root);
  EXPECT_THAT(ListProjectNames(), ElementsAre("show", other_name));
  const ProjectInfo other = TakeValue(Await(GetProjectByName(router(), other_name, kNoDeadline)));
  ASSERT_OK(Await(RemoveProject(router(), other, kNoDeadline)));
  EXPECT_THAT(ListProjectNames(), ElementsAre("show"));
}

TEST_F(ProjectPoolTest, SchedulesOfManyProjectsShareTheirCuts) {
  std::vector<ProjectId> projects;
  for (int index = 0; index < 20; ++index) {
    const std::string name = std::to_string(index);
    projects.push_back(Await(CreateProject(router(), name, name, {}, kNoDeadline))->id);
  }
  projects.push_back(kRootProject);
  for (const ProjectId project : projects)
    ASSERT_OK(Await(router().Call(kControlShard, SetSnapshotScheduleRequest{project, {{10, 2}}})));
  simulator_.RunFor(45s);
  const SnapshotSurvey survey =
      TakeValue(Await(SurveySnapshots(router(), kRootProject, std::nullopt)));
  std::map<SnapshotNumber, size_t> counts;
  for (const SurveyedSnapshot& snapshot : survey.snapshots) ++counts[snapshot.info.id.number];
  EXPECT_EQ(std::ranges::max(counts | std::views::values), 20);
  EXPECT_EQ(survey.schedule_error, "");
  EXPECT_THAT(survey.snapshots.size(), testing::AllOf(testing::Ge(2 * 21), testing::Le(3 * 21)));
}

}  // namespace
}  // namespace hivefs
