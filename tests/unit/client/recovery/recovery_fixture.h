#pragma once

#include "admin/hosts.h"
#include "client/journal/journal_format.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {

// Host 0 has the faults, and host 1 observes.
class RecoveryFixture : public OpenFileFixture<SimulationTest> {
 protected:
  using ContentsByPath = std::map<std::string, std::string>;

  explicit RecoveryFixture(uint32_t metadata_shard_count = 2, ChunkingParameters chunking = {})
      : OpenFileFixture({.metadata_shard_count = metadata_shard_count,
                         .chunking = chunking,
                         .host = {.journal_path = "/journal", .journal_size = 8 * kMiB}}) {}

  void IsolateHost() { simulator_.fabric().Isolate(GetProcess(0).name()); }
  void ReconnectHost() {
    simulator_.fabric().HealAll();
    simulator_.RunFor(20s);
  }
  void StopHost() {
    GetProcess(0).CutPower();
    simulator_.fabric().HealAll();
  }
  void StartHost() {
    cluster_.hosts()[0].Start();
    simulator_.RunFor(10s);
    HIVEFS_CHECK(GetProcess(0).exit_error().ok(), "{}", GetProcess(0).exit_error().message());
  }
  void EvictHost() {
    for (const HostSummary& host :
         TakeValue(Await(ListHosts(cluster_.router(), 0, GetTime() + 5s)))) {
      if (host.name != GetProcess(0).name()) continue;
      ASSERT_OK(Await(EvictJournalOnAllShards(cluster_.router(), host.journal, kNoDeadline)));
    }
  }

  // Returns the errno of `call(SimulatedMount&)` on host 0.
  template <typename Call>
  int GetErrno(Call call) {
    const auto application = [&](SimulatedMount& mount) -> Task<Status> {
      const auto outcome = co_await call(mount);
      co_return GetStatus(outcome);
    };
    return Await(cluster_.hosts()[0].RunApplication(application)).ToErrno();
  }
  int TryWrite(TestFile file) {
    return GetErrno([&](SimulatedMount& mount) {
      return mount.filesystem().Write(file.handle, 0, Buffer::CopyFrom("late"));
    });
  }
  int TryDrain() {
    return GetErrno([](SimulatedMount& mount) { return mount.filesystem().Drain(); });
  }
  int TryRename(const std::string& path, const std::string& new_path) {
    return GetErrno([&](SimulatedMount& mount) { return mount.Rename(path, new_path); });
  }
  void MakeDirectory(size_t host_index, const std::string& path) {
    RunOnHost(host_index, [&](auto& mount) { return mount.MakeDirectory(path); });
  }
  void WritePath(const std::string& path, const std::string& content) {
    RunOnHost(0, [&](auto& mount) { return mount.WriteFile(path, content); });
  }
  void WriteDurably(TestFile file, uint64_t offset, std::string_view bytes) {
    WriteRange(file, offset, bytes);
    SyncFile(file);
  }
  InodeId GetInodeId(const std::string& path) {
    return RunOnHost(0, [&](auto& mount) { return mount.ResolvePath(path); }).inode;
  }

  // The files of all exports below `root`, by their original paths, without the lists of changes.
  ContentsByPath ReadExports(const std::string& root = "/lost+found") {
    ContentsByPath files;
    for (std::vector<std::string> paths{root}; !paths.empty();) {
      const std::string path = paths.back();
      paths.pop_back();
      const auto target = RunOnHost(1, [&](auto& mount) { return mount.ResolvePath(path); });
      if (S_ISDIR(target.attributes.mode)) {
        for (const auto& name :
             RunOnHost(1, [&](auto& mount) { return mount.ListDirectory(target.inode); }))
          paths.push_back(fmt::format("{}/{}", path, name));
      } else if (path.find(".unapplied-") == std::string::npos) {
        files[path.substr(path.find('/', root.size() + 1))] = ReadPath(1, path);
      }
    }
    return files;
  }

  // Starts host 0, cuts its power while its export holds a Prepare, and starts it again.
  void ExpectInterruptedExportIsReleased() {
    const auto list_hosts = [&] {
      return TakeValue(Await(ListHosts(cluster_.router(), 0, kNoDeadline)));
    };
    const auto old_hosts = list_hosts();
    const auto is_exporting = [&](const HostSummary& host) {
      return host.prepare_count > 0 &&
             std::ranges::count(old_hosts, host.journal, &HostSummary::journal) == 0;
    };
    for (SimulatedNode& node : cluster_.nodes()) {
      node.process().disk().options().sync_latency = {.minimum = 20ms, .maximum = 20ms};
    }
    cluster_.hosts()[0].Start();
    const TimePoint deadline = GetTime() + 30s;
    while (std::ranges::none_of(list_hosts(), is_exporting)) ASSERT_LT(GetTime(), deadline);
    StopHost();
    ASSERT_TRUE(std::ranges::any_of(list_hosts(), is_exporting));
    StartHost();
    const auto hosts = list_hosts();
    EXPECT_EQ(hosts.size(), cluster_.hosts().size());
    for (const HostSummary& host : hosts) EXPECT_EQ(host.owned_inode_count + host.prepare_count, 0);
  }

  // Flips a bit in each copy of `bytes` on the disk of `process`.
  static void DamageBytes(SimulatedProcess& process, std::string_view bytes) {
    size_t copy_count = 0;
    for (const std::string& path : process.disk().ListFiles()) {
      const size_t offset = process.disk().ReadFile(path).find(bytes);
      if (offset == std::string::npos) continue;
      process.disk().FlipBit(path, offset);
      ++copy_count;
    }
    ASSERT_GT(copy_count, 0U);
  }
  // Leaves each entry of the journal with one copy.
  static void EraseJournalMirror(SimulatedDisk& disk) {
    disk.WriteFile("/journal", std::string(kJournalMirrorSize, '\0'),
                   disk.GetFileSize("/journal") - kJournalMirrorSize);
  }
};

}  // namespace hivefs
