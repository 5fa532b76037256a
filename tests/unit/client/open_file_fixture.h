#pragma once

#include <fcntl.h>

#include "protocol/control.h"
#include "protocol/metadata.h"
#include "simulation/cluster/simulated_cluster.h"
#include "simulation/simulation_test.h"

namespace hivefs {

// A simulated cluster with blocking calls on open files. A call that fails aborts the test.
template <typename Base>
class OpenFileFixture : public Base {
 protected:
  struct TestFile {
    size_t host_index = 0;
    FileHandleId handle;
  };

  explicit OpenFileFixture(SimulatedClusterOptions options = {})
      : cluster_(this->simulator_, std::move(options)) {}

  // Returns the value of `call(SimulatedMount&)`, which is a Task of a Status or Result.
  template <typename Call>
  auto RunOnHost(size_t host_index, Call call) {
    std::optional<typename std::invoke_result_t<Call, SimulatedMount&>::Value> outcome;
    const auto application = [&](SimulatedMount& mount) -> Task<Status> {
      outcome.emplace(co_await call(mount));
      co_return Status();
    };
    const Status status = this->Await(cluster_.hosts()[host_index].RunApplication(application));
    HIVEFS_CHECK(outcome.has_value(), "{}", status.message());
    return TakeValue(*std::move(outcome));
  }

  // Calls a method of Filesystem whose first parameter is the handle.
  template <typename Method, typename... Arguments>
  auto CallOnFile(TestFile file, Method method, Arguments... arguments) {
    return RunOnHost(file.host_index, [&](SimulatedMount& mount) {
      return (mount.filesystem().*method)(file.handle, arguments...);
    });
  }

  TestFile OpenPath(size_t host_index, const std::string& path, int flags = O_RDWR | O_CREAT) {
    return {host_index,
            RunOnHost(host_index, [&](auto& mount) { return mount.Open(path, flags); })};
  }
  void CloseFile(TestFile file) {
    RunOnHost(file.host_index, [&](auto& mount) { return mount.Close(file.handle); });
  }
  void WriteRange(TestFile file, uint64_t offset, std::string_view bytes) {
    CallOnFile(file, &Filesystem::Write, offset, Buffer::CopyFrom(bytes), WriteFlags{});
  }
  std::string ReadRange(TestFile file, uint64_t offset, size_t length) {
    return std::string(JoinBuffers(CallOnFile(file, &Filesystem::Read, offset, length)).view());
  }
  void SyncFile(TestFile file) { CallOnFile(file, &Filesystem::Sync); }

  std::string ReadPath(size_t host_index, const std::string& path) {
    return RunOnHost(host_index, [&](auto& mount) { return mount.ReadFile(path); });
  }
  void CommitFile(size_t host_index, const std::string& path, const std::string& content) {
    RunOnHost(host_index, [&](auto& mount) { return mount.WriteFile(path, content); });
    DrainHost(host_index);
  }
  void DrainHost(size_t host_index) {
    RunOnHost(host_index, [](auto& mount) { return mount.filesystem().Drain(); });
  }
  // Each drain of host 0 fails until the loss is acknowledged.
  void ExpectReportedLoss() {
    const auto drain = [](SimulatedMount& mount) { return mount.filesystem().Drain(); };
    for (int count = 0; count < 2; ++count) {
      EXPECT_EQ(this->Await(cluster_.hosts()[0].RunApplication(drain)).ToErrno(), EIO);
    }
    RunOnHost(0, [&](SimulatedMount& mount) {
      mount.filesystem().AcknowledgeLoss();
      return drain(mount);
    });
  }
  HostStatus GetHostStatus(size_t host_index) {
    return RunOnHost(host_index, [](SimulatedMount& mount) -> Task<Result<HostStatus>> {
      co_return mount.filesystem().GetHostStatus();
    });
  }
  SimulatedProcess& GetProcess(size_t host_index) { return cluster_.hosts()[host_index].process(); }
  void RestartAfterPowerCut(size_t host_index) {
    GetProcess(host_index).CutPower();
    cluster_.hosts()[host_index].Start();
  }

  void CollectGarbage() {
    TakeValue(this->Await(cluster_.router().Call(kControlShard, RunGcRequest{})));
  }
  std::vector<Extent> GetCommittedExtents(const std::string& path) {
    const InodeId inode = RunOnHost(0, [&](auto& mount) { return mount.ResolvePath(path); }).inode;
    const ShardId shard = cluster_.router().GetShardMap()->GetMetadataShard(inode).id;
    return TakeValue(this->Await(cluster_.router().Call(shard, GetExtentsRequest{inode}))).extents;
  }

  SimulatedCluster cluster_;
};

}  // namespace hivefs
