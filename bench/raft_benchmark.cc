// Measures replication between three Raft hosts in one process, each with one loop, TLS on
// loopback, a log and a key-value store. Attachments are transferred and not stored.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <thread>

#include "async/wait.h"
#include "io/credentials.h"
#include "io/linux_environment.h"
#include "io/posix_file.h"
#include "measurement.h"
#include "raft/raft_host.h"

namespace hivefs {
namespace {

constexpr uint32_t kGroupCount = 32;
constexpr size_t kCommandSize = 256;

class LastCommandService final : public StateMachine {
 public:
  explicit LastCommandService(Replica& replica) : replica_(replica) {}

  std::any Apply(uint64_t /*log_index*/, const Buffer& command) override {
    replica_.GetStore().Put("command", std::string(command.view()));
    return {};
  }
  void StartLeading() override {}
  void StopLeading() override {}
  void ReloadState() override {}

 private:
  Replica& replica_;
};

struct Workload {
  std::string_view name;
  size_t group_count = 1;
  size_t caller_count = 1;
  size_t attachment_size = 0;
  bool is_read = false;
};

constexpr std::array kWorkloads = {
    Workload{"commit", 1, 1},
    Workload{"commit", 1, 256},
    Workload{"commit", kGroupCount, kGroupCount},
    Workload{"commit", kGroupCount, 1024},
    Workload{"read", 1, 1, 0, true},
    Workload{"read", kGroupCount, kGroupCount, 0, true},
    Workload{"attachment", kGroupCount, kGroupCount, 512 * kKiB},
};

struct BenchmarkCluster {
  std::string directory;
  ShardMap map{.version = 1};
  std::atomic<bool> is_finished;
};

Task<> MeasureWorkload(const std::vector<Replica*>& replicas, Workload workload) {
  const Buffer command = Buffer::FromString(std::string(kCommandSize, 'c'));
  const BufferList attachment(workload.attachment_size > 0 ? 1 : 0,
                              Buffer::FromString(std::string(workload.attachment_size, 'a')));
  double count = 0;
  LatencySamples latencies;
  const CpuStopwatch cpu({0});
  const Stopwatch stopwatch;
  const auto run_caller = [&](Replica* replica) -> Task<> {
    for (; stopwatch.GetElapsedTime() < 1s; ++count) {
      const Stopwatch latency;
      if (workload.is_read) {
        TakeValue(co_await replica->AwaitReadBarrier());
      } else {
        TakeValue(co_await replica->Propose(command, attachment));
      }
      latencies.AddSample(latency.GetElapsedTime());
    }
  };
  std::vector<Task<>> callers;
  while (callers.size() < workload.caller_count) {
    callers.push_back(run_caller(replicas[callers.size() % workload.group_count]));
  }
  co_await AwaitAll(std::move(callers));
  const double rate = count / stopwatch.GetElapsedSeconds();
  const double cpu_microseconds = 1e6 * cpu.GetElapsedSeconds() / count;
  const BenchmarkReport percentiles = latencies.ComputePercentiles();
  fmt::print("{:10} {:2} groups {:4} callers: {:7.0f}/s, p50 {} ms, p99 {} ms, CPU {:.2f} us\n",
             workload.name, workload.group_count, workload.caller_count, rate,
             percentiles["p50"].dump(), percentiles["p99"].dump(), cpu_microseconds);
}

// Node 1 leads all groups and generates the load.
Task<Status> RunNode(Environment& environment, BenchmarkCluster& cluster, NodeId node) {
  const std::string directory = fmt::format("{}/node-{}", cluster.directory, node);
  HIVEFS_CO_TRY(co_await environment.GetDisk().CreateDirectories(directory));
  const auto store = HIVEFS_CO_TRY(environment.OpenKeyValueStore(directory + "/store", {}));
  const auto endpoint = RpcEndpoint::Create(environment);
  const auto router = ShardRouter::Create(*endpoint, cluster.map);
  HIVEFS_CO_TRY(endpoint->Listen(cluster.map.FindNode(node)->address));
  const auto host = HIVEFS_CO_TRY(co_await RaftHost::Open(
      environment, *store, *router, {.node = node, .log_directory = directory + "/log"}));
  std::vector<Replica*> replicas;
  for (uint32_t shard = 1; shard <= kGroupCount; ++shard) {
    HIVEFS_CO_TRY(co_await host->OpenGroup({shard}, {{1}, {2}, {3}}, [&](Replica& replica) {
      replicas.push_back(&replica);
      return std::make_unique<LastCommandService>(replica);
    }));
  }
  if (node == NodeId{1}) {
    co_await SleepFor(1s);
    for (const Workload& workload : kWorkloads) co_await MeasureWorkload(replicas, workload);
    cluster.is_finished = true;
  }
  while (!cluster.is_finished) co_await SleepFor(100ms);
  co_await host->Stop();
  co_return Status();
}

void RunBenchmark(const std::string& parent_directory) {
  BenchmarkCluster cluster{.directory =
                               fmt::format("{}/raft-benchmark-{}", parent_directory, getpid())};
  std::filesystem::create_directory(cluster.directory);
  const LinuxEnvironmentOptions options{.credential_path = cluster.directory + "/node.pem"};
  TakeValue(ReplaceFileContents(options.credential_path,
                                *IssueCredential(CreateCertificateAuthority(), Role::kNode, "node"),
                                0600));
  for (const uint32_t node : {1, 2, 3}) {
    const auto environment = TakeValue(LinuxEnvironment::Create(options));
    const auto listener = TakeValue(environment->GetNetwork().Listen("127.0.0.1:0"));
    cluster.map.nodes.push_back({.id = {node}, .address = listener->GetAddress()});
  }
  std::vector<std::jthread> threads;
  threads.reserve(cluster.map.nodes.size());
  for (const NodeInfo& node : cluster.map.nodes) {
    threads.emplace_back([&] {
      const auto environment = TakeValue(LinuxEnvironment::Create(options));
      TakeValue(environment->Run(RunNode(*environment, cluster, node.id)));
    });
  }
  threads.clear();
  std::filesystem::remove_all(cluster.directory);
}

}  // namespace
}  // namespace hivefs

int main(int argc, char** argv) {
  CLI::App app("Measures Raft commits and read barriers; CPU time is that of all three replicas");
  std::string directory;
  app.add_option("directory", directory, "Holds the temporary logs")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);
  hivefs::RunBenchmark(directory);
}
