#include "fault/fault_control.h"
#include "fault/injector.h"
#include "io/tls/network.h"
#include "unit/io/linux_test.h"

namespace hivefs {
namespace {

class FaultyNetworkTest : public LinuxTest {
 protected:
  // Runs `body` with the two ends of a connection. Only the first end injects faults.
  template <typename Body>
  void RunWithStreams(Body body) {
    const auto plain_network = TakeValue(CreateTlsNetwork(WriteCredential(Role::kNode, "peer")));
    RunOnLinux({.credential_path = WriteCredential(Role::kHost, "target"),
                .fault_injector = TakeValue(CreateFaultInjector(GetPath("faults")))},
               [&](Environment& environment) -> Task<> {
                 auto streams = co_await ConnectNetworks(environment.GetNetwork(), *plain_network);
                 co_await body(*std::move(streams[0]), *std::move(streams[1]));
               });
  }
  void SetLinkFault(const LinkFault& fault) {
    TakeValue(WriteFaultSettings(GetPath("faults"), {.links = {fault}}));
  }
};

using StreamPointer = std::unique_ptr<Stream>;

TEST_F(FaultyNetworkTest, OneWayCutHoldsBytesUntilHealed) {
  RunWithStreams([this](StreamPointer target, StreamPointer peer) -> Task<> {
    TaskScope tasks;
    std::string received;
    tasks.Spawn([&]() -> Task<> { received = co_await ReadBytes(*target, 2); });
    SetLinkFault({.peer_name = "peer", .drop_incoming = true});
    TakeValue(co_await peer->Write({Buffer::CopyFrom("in")}));
    TakeValue(co_await target->Write({Buffer::CopyFrom("out")}));
    EXPECT_EQ(co_await ReadBytes(*peer, 3), "out");
    co_await SleepFor(150ms);
    EXPECT_EQ(received, "");
    SetLinkFault({.peer_name = "another", .drop_incoming = true});
    while (received.empty()) co_await SleepFor(5ms);
    EXPECT_EQ(received, "in");
  });
}

TEST_F(FaultyNetworkTest, ClosureDoesNotCrossACut) {
  RunWithStreams([this](StreamPointer target, StreamPointer peer) -> Task<> {
    SetLinkFault({.peer_name = "*", .drop_outgoing = true});
    target.reset();
    const TimePoint heal_time = GetTime() + 150ms;
    EventLoop::GetCurrent().AddTimer(heal_time, [this] { SetLinkFault({}); });
    char byte = 0;
    EXPECT_FALSE((co_await peer->Read(&byte, 1)).ok());
    EXPECT_GE(GetTime(), heal_time);
  });
}

TEST_F(FaultyNetworkTest, SlowLinkDelaysAndLimitsBothDirections) {
  RunWithStreams([this](StreamPointer target, StreamPointer peer) -> Task<> {
    SetLinkFault({.peer_name = "*", .delay_ms = 100, .bytes_per_second = 100'000});
    const std::string message = GenerateBytes(11'000, 1);
    for (int direction = 0; direction < 2; ++direction, std::swap(target, peer)) {
      const TimePoint start_time = GetTime();
      TakeValue(co_await target->Write({Buffer::CopyFrom(message)}));
      EXPECT_EQ(co_await ReadBytes(*peer, message.size()), message);
      EXPECT_GE(GetTime() - start_time, 200ms);
    }
  });
}

}  // namespace
}  // namespace hivefs
