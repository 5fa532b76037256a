// Measures RPC over TLS on loopback, between a client loop and a server loop in one process.

#include <sys/mman.h>

#include <future>
#include <thread>

#include "async/wait.h"
#include "io/credentials.h"
#include "io/linux_environment.h"
#include "io/posix_file.h"
#include "measurement.h"
#include "rpc/endpoint.h"

namespace hivefs {
namespace {

struct CountBytesRequest {
  static constexpr Method kMethod{"benchmark.CountBytes"};
  using Reply = uint64_t;
  Buffer payload;
};

struct RunningServer {
  std::string address;
  Promise<> stop;
};

Task<Status> RunServer(Environment& environment, std::promise<RunningServer>& started) {
  const std::string address =
      TakeValue(environment.GetNetwork().Listen("127.0.0.1:0"))->GetAddress();
  const auto endpoint = RpcEndpoint::Create(environment);
  HIVEFS_CO_TRY(endpoint->Listen(address));
  const auto registration = endpoint->Serve<CountBytesRequest>(
      {}, [](const Identity&, CountBytesRequest request) -> Task<Result<uint64_t>> {
        co_return request.payload.size();
      });
  const Promise<> stop;
  started.set_value({address, stop});
  co_await stop.GetFuture();
  co_return Status();
}

Task<> MeasureCalls(RpcEndpoint& endpoint, std::string address, size_t payload_size, size_t depth) {
  // Larger than the CPU's L2 cache, as chunk traffic is.
  const Buffer source = Buffer::FromString(std::string(16 * kMiB, 'x'));
  uint64_t call_count = 0;
  const CpuStopwatch cpu({0});
  const Stopwatch stopwatch;
  const auto call_repeatedly = [&]() -> Task<> {
    while (stopwatch.GetElapsedTime() < 1s) {
      const Buffer payload =
          source.Slice(call_count++ * payload_size % source.size(), payload_size);
      HIVEFS_CHECK(*co_await endpoint.Call(address, {}, CountBytesRequest{payload}) ==
                   payload_size);
    }
  };
  std::vector<Task<>> callers;
  while (callers.size() < depth) callers.push_back(call_repeatedly());
  co_await AwaitAll(std::move(callers));
  const auto calls = static_cast<double>(call_count);
  const double gigabytes = ToGigabytes(call_count * payload_size);
  fmt::print(
      "{:7} bytes, depth {:2}: {:7.0f} calls/s, {:.2f} GB/s, CPU {:6.2f} us/call, {:.3f} s/GB\n",
      payload_size, depth, calls / stopwatch.GetElapsedSeconds(),
      gigabytes / stopwatch.GetElapsedSeconds(), 1e6 * cpu.GetElapsedSeconds() / calls,
      cpu.GetElapsedSeconds() / gigabytes);
}

Task<Status> RunClient(Environment& environment, std::string address) {
  const auto endpoint = RpcEndpoint::Create(environment);
  HIVEFS_CO_TRY(co_await endpoint->Call(address, {}, CountBytesRequest{}));
  co_await MeasureCalls(*endpoint, address, 64, 1);
  co_await MeasureCalls(*endpoint, address, 64, 64);
  co_await MeasureCalls(*endpoint, address, 64 * kKiB, 32);
  co_await MeasureCalls(*endpoint, address, kMiB, 8);

  constexpr int kConnectionCount = 200;
  const CpuStopwatch cpu({0});
  for (int index = 0; index < kConnectionCount; ++index) {
    HIVEFS_CO_TRY(
        co_await RpcEndpoint::Create(environment)->Call(address, {}, CountBytesRequest{}));
  }
  fmt::print("new connection: CPU {:.0f} us\n", 1e6 * cpu.GetElapsedSeconds() / kConnectionCount);
  co_return Status();
}

void RunBenchmark() {
  const FileDescriptor credential_file(memfd_create("credential", MFD_CLOEXEC));
  const std::string pem =
      TakeValue(IssueCredential(CreateCertificateAuthority(), Role::kNode, "node"));
  HIVEFS_CHECK(write(credential_file.get(), pem.data(), pem.size()) == std::ssize(pem));
  const LinuxEnvironmentOptions options{.credential_path =
                                            fmt::format("/proc/self/fd/{}", credential_file.get())};

  std::promise<RunningServer> started;
  const std::jthread server_thread([&] {
    const auto environment = TakeValue(LinuxEnvironment::Create(options));
    TakeValue(environment->Run(RunServer(*environment, started)));
  });
  const RunningServer server = started.get_future().get();
  const auto environment = TakeValue(LinuxEnvironment::Create(options));
  TakeValue(environment->Run(RunClient(*environment, server.address)));
  server.stop.SetValue();
}

}  // namespace
}  // namespace hivefs

int main() { hivefs::RunBenchmark(); }
