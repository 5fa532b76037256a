#include "rpc/endpoint.h"

#include <gmock/gmock.h>

#include <numeric>

#include "rpc/connection_table.h"
#include "rpc/request_group.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

using testing::HasSubstr;

constexpr const char* kAddress = "node:1";
constexpr JournalId kJournal{7};

struct EchoRequest {
  static constexpr Method kMethod{"test.Echo", kWriterRoles};
  using Reply = uint64_t;
  uint64_t value = 0;
  uint32_t delay_ms = 0;
  Buffer padding;
};

struct BulkEchoRequest {
  static constexpr Method kMethod{.name = "test.Echo",
                                  .allowed_roles = kWriterRoles,
                                  .channel = Channel::kBulk,
                                  .control_fallback_bytes = 64 * kKiB};
  using Reply = uint64_t;
  uint64_t value = 0;
  uint32_t delay_ms = 0;
  Buffer padding;
};

class RpcEndpointTest : public SimulationTest {
 protected:
  RpcEndpoint& StartEndpoint(SimulatedProcess& process) {
    return process.Call([&]() -> RpcEndpoint& {
      RpcEndpoint& endpoint = process.Own(RpcEndpoint::Create(process));
      registrations_[process.name()] =
          &process.Emplace<std::unique_ptr<HandlerRegistration>>(endpoint.Serve<EchoRequest>(
              {}, [this](const Identity&, EchoRequest request) -> Task<Result<uint64_t>> {
                received_values_.push_back(request.value);
                co_await SleepFor(request.delay_ms * 1ms);
                co_return request.value;
              }));
      if (&process == &node_) TakeValue(endpoint.Listen(kAddress));
      return *(endpoints_[process.name()] = &endpoint);
    });
  }

  Future<Result<uint64_t>> StartCall(SimulatedProcess& caller, const Destination& destination,
                                     EchoRequest request = {}) {
    return caller.Submit(
        [endpoint = endpoints_.at(caller.name()), destination, request = std::move(request)] {
          return endpoint->Call(destination, {}, request);
        });
  }
  Status CallNode(EchoRequest request = {}) {
    return Await(StartCall(host_, kAddress, std::move(request))).status();
  }
  Status CallHost() { return Await(StartCall(node_, kJournal)).status(); }

  void AnnounceJournal(SimulatedProcess& host) {
    host.Call([&] {
      endpoints_.at(host.name())->AnnounceJournal(kJournal);
      endpoints_.at(host.name())->KeepConnected(kAddress);
    });
    simulator_.RunFor(100ms);
  }

  static BufferList EncodeHeaders(const std::vector<RpcFrameHeader>& headers) {
    return {Buffer::CopyFrom(
        {reinterpret_cast<const char*>(headers.data()), std::span(headers).size_bytes()})};
  }
  // Connects without an endpoint, and sends `headers`.
  std::unique_ptr<Stream> SendRawHeaders(const std::vector<RpcFrameHeader>& headers) {
    auto stream = TakeValue(Await(environment_.GetNetwork().Connect(kAddress)));
    TakeValue(Await(stream->Write(EncodeHeaders(headers))));
    return stream;
  }
  std::string ReadUntilClosed(Stream& stream, Duration timeout = 100ms) {
    std::string bytes;
    for (char byte = 0; Await(stream.Read(&byte, 1), timeout).ok();) bytes += byte;
    return bytes;
  }

  static constexpr RpcFrameHeader kHello{.type = RpcFrameType::kHello, .method_id = kWireVersion};
  std::vector<uint64_t> received_values_;
  std::map<std::string, RpcEndpoint*> endpoints_;
  std::map<std::string, std::unique_ptr<HandlerRegistration>*> registrations_;
  SimulatedProcess& node_ = simulator_.AddProcess("node", {.loop_count = 3});
  SimulatedProcess& host_ = simulator_.AddProcess("host", {.role = Role::kHost, .loop_count = 2});
  RpcEndpoint& node_endpoint_ = StartEndpoint(node_);
  RpcEndpoint& host_endpoint_ = StartEndpoint(host_);
};

TEST_F(RpcEndpointTest, OneLargeBulkCallUsesTheControlConnectionDuringTheHandshake) {
  ASSERT_OK(CallNode());
  simulator_.fabric().latency() = {.minimum = 10ms, .maximum = 10ms};
  const auto start_call = [&] {
    return host_.Submit([endpoint = endpoints_.at(host_.name())] {
      return endpoint->Call(
          kAddress, {}, BulkEchoRequest{.padding = Buffer::FromString(std::string(32 * kKiB, 0))});
    });
  };
  const TimePoint start_time = GetTime();
  const auto first_call = start_call();
  const auto second_call = start_call();
  EXPECT_OK(Await(first_call));
  EXPECT_LT(GetTime() - start_time, 30ms);
  EXPECT_OK(Await(second_call));
  EXPECT_GT(GetTime() - start_time, 50ms);
}

TEST_F(RpcEndpointTest, HandlersStartInOrderOfSending) {
  std::vector<uint64_t> values(500);
  std::iota(values.begin(), values.end(), 0);
  for (const uint64_t value : values) {
    host_.Spawn([this, value]() -> Task<> {
      const EchoRequest request{.value = value,
                                .padding = Buffer::FromString(std::string(37 * value, 'x'))};
      if (value % 3 == 0) co_return host_endpoint_.Send(kAddress, {}, request);
      EXPECT_EQ(TakeValue(co_await host_endpoint_.Call(kAddress, {}, request)), value);
    });
  }
  simulator_.RunFor(5s);
  EXPECT_EQ(received_values_, values);
}

TEST_F(RpcEndpointTest, GroupedRepliesWaitForEachOtherButNotForASlowHandler) {
  ASSERT_OK(CallNode());
  Method method = EchoRequest::kMethod;
  method.is_grouped = true;
  // More calls than fit one group. The first one is slow.
  std::vector<Duration> latencies(kMaxGroupRequestCount + 2);
  host_.Call([&] {
    for (size_t index = 0; index < latencies.size(); ++index) {
      host_.Spawn([&, index]() -> Task<> {
        const TimePoint start_time = GetTime();
        const uint32_t delay_ms = index == 0 ? 5000 : 1000 + (index % 2 == 0 ? 0 : 10);
        const Buffer reply = TakeValue(co_await host_endpoint_.CallRaw(
            kAddress, {}, method, EncodeToBuffers(EchoRequest{index, delay_ms})));
        EXPECT_EQ(TakeValue(DecodeMessage<uint64_t>(reply)), index);
        latencies[index] = GetTime() - start_time;
      });
    }
  });
  simulator_.RunFor(10s);
  EXPECT_GE(latencies[0], 5s);
  for (size_t index = 1; index < latencies.size(); ++index) {
    EXPECT_GE(latencies[index], 1010ms) << index;
    EXPECT_LT(latencies[index], 1040ms) << index;
  }
}

TEST_F(RpcEndpointTest, SlowHandlerAndStalledCallerDoNotFailACall) {
  const auto call = StartCall(host_, kAddress, {.delay_ms = 60'000});
  for (int index = 0; index < 10; ++index) {
    simulator_.RunFor(index * 70ms);
    host_.Pause();
    simulator_.RunFor(3s);
    host_.Resume();
  }
  EXPECT_OK(Await(call));
}

TEST_F(RpcEndpointTest, SilentPeerFailsCallsUntilItAnswers) {
  for (const Duration outage : {1s, 30s}) {
    ASSERT_OK(CallNode());
    node_.Pause();
    const TimePoint start_time = GetTime();
    EXPECT_EQ(CallNode().code(), ErrorCode::kOutcomeUnknown);
    EXPECT_EQ(CallNode({.value = 1}).code(), ErrorCode::kUnavailable);
    EXPECT_LT(GetTime() - start_time, 1300ms);
    for (Duration elapsed{}; elapsed < outage; elapsed += 100ms) {
      simulator_.RunFor(100ms);
      EXPECT_EQ(CallNode({.value = 1}).code(), ErrorCode::kUnavailable);
    }
    node_.Resume();
    simulator_.RunFor(100ms);
  }
  EXPECT_OK(CallNode());
  EXPECT_THAT(received_values_, testing::Not(testing::Contains(1)));
}

TEST_F(RpcEndpointTest, RefusesAPeerBelowTheLevelOfItsRole) {
  ASSERT_OK(CallNode());
  node_endpoint_.SetRequiredLevels({.node = kNewestLevel + 1, .host = kNewestLevel});
  simulator_.RunFor(100ms);
  EXPECT_OK(CallNode());
  // A hello without a payload is that of release 0.3.0.
  EXPECT_THAT(ReadUntilClosed(*SendRawHeaders({kHello})), HasSubstr("the pool requires hivefs"));

  node_endpoint_.SetRequiredLevels({.node = kNewestLevel + 1, .host = kNewestLevel + 1});
  simulator_.RunFor(100ms);
  EXPECT_EQ(CallNode().code(), ErrorCode::kUnsupportedVersion);
}

TEST_F(RpcEndpointTest, AMethodAboveThePeersLevelIsNotRetryable) {
  const auto call_unserved_method = [this](FeatureLevel min_level) {
    const Method method{.name = "test.Unserved", .min_level = min_level};
    return Await(host_.Submit([&] { return host_endpoint_.CallRaw(kAddress, {}, method, {}); }))
        .status();
  };
  EXPECT_EQ(call_unserved_method(kNewestLevel).code(), ErrorCode::kNotLeader);
  EXPECT_EQ(call_unserved_method(kNewestLevel + 1).code(), ErrorCode::kUnsupportedVersion);
}

TEST_F(RpcEndpointTest, TimeoutAdaptsToALongRoundTrip) {
  ASSERT_OK(CallNode());
  simulator_.fabric().latency() = {.minimum = 1s, .maximum = 1100ms};
  EXPECT_EQ(CallNode().code(), ErrorCode::kOutcomeUnknown);
  for (int index = 0; index < 5; ++index) {
    simulator_.RunFor(5s);
    EXPECT_OK(CallNode({.delay_ms = 4000}));
  }
}

TEST_F(RpcEndpointTest, AcknowledgesAMessageThatArrivesSlowly) {
  const auto stream = SendRawHeaders({kHello, {.payload_size = 1000}});
  RpcFrameReader reader(*stream, [] {});
  ASSERT_OK(Await(reader.ReadFrame(kKiB)));
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(Await(stream->Write({Buffer::CopyFrom("x")})));
    simulator_.RunFor(100ms);
  }
  EXPECT_EQ(Await(reader.ReadFrame(0), 10ms)->header.type, RpcFrameType::kProgress);
}

TEST_F(RpcEndpointTest, IdleConnectionSendsOnlyRareProbes) {
  AnnounceJournal(host_);
  const uint64_t byte_count = simulator_.fabric().sent_bytes();
  simulator_.RunFor(1min);
  EXPECT_LE(simulator_.fabric().sent_bytes() - byte_count, 8 * sizeof(RpcFrameHeader));
  EXPECT_OK(CallHost());
}

TEST_F(RpcEndpointTest, HostReconnectsAfterRestartPartitionAndPowerLoss) {
  AnnounceJournal(host_);
  node_.Kill();
  simulator_.RunFor(1min);
  StartEndpoint(node_);
  simulator_.RunFor(300ms);
  EXPECT_OK(CallHost());

  simulator_.fabric().Isolate("host");
  EXPECT_EQ(CallHost().code(), ErrorCode::kOutcomeUnknown);
  simulator_.RunFor(1min);
  simulator_.fabric().HealAll();
  simulator_.RunFor(300ms);
  EXPECT_OK(CallHost());

  node_.CutPower();
  StartEndpoint(node_);
  simulator_.RunFor(16s);
  EXPECT_OK(CallHost());
}

TEST_F(RpcEndpointTest, HostReconnectsAtOnceIfAPowerLossInterruptsItsHelloOrItsPing) {
  for (const bool is_established : {false, true}) {
    node_.Pause();
    if (is_established) {
      ASSERT_FALSE(CallNode().ok());
    } else {
      AnnounceJournal(host_);
    }
    node_.CutPower();
    StartEndpoint(node_);
    simulator_.RunFor(700ms);
    EXPECT_OK(CallHost()) << "is_established: " << is_established;
    simulator_.RunFor(6s);
  }
}

TEST_F(RpcEndpointTest, AnotherHostCannotTakeOverAJournal) {
  AnnounceJournal(host_);
  SimulatedProcess& other = simulator_.AddProcess("other", {.role = Role::kHost});
  StartEndpoint(other);
  other.Call([this] { registrations_["other"]->reset(); });
  AnnounceJournal(other);
  EXPECT_OK(CallHost());
}

TEST_F(RpcEndpointTest, RefusesWrongRoleAndRevokedHost) {
  SimulatedProcess& reader = simulator_.AddProcess("reader", {.role = Role::kReadOnlyHost});
  RpcEndpoint& reader_endpoint = StartEndpoint(reader);
  EXPECT_THAT(Await(StartCall(reader, kAddress)).status().message(),
              HasSubstr("does not permit test.Echo"));
  ASSERT_OK(reader.Call([&] { return reader_endpoint.Listen("reader:1"); }));
  EXPECT_THAT(Await(StartCall(host_, "reader:1")).status().message(),
              HasSubstr("no node credential"));
  EXPECT_TRUE(received_values_.empty());

  node_endpoint_.SetRevocationTimes(
      {{"host", {.seconds = -1}}});  // Before the credential's issue time.
  EXPECT_OK(CallNode());
  node_endpoint_.SetRevocationTimes({{"host", {.seconds = INT64_MAX}}});
  simulator_.RunFor(100ms);
  EXPECT_EQ(CallNode().code(), ErrorCode::kPermissionDenied);
  EXPECT_THAT(CallNode().message(), HasSubstr("revoked"));
}

class RelayTest : public RpcEndpointTest {
 protected:
  RelayTest() {
    RpcEndpoint& endpoint = StartEndpoint(relay_);
    TakeValue(relay_.Call([&] { return endpoint.Listen("relay:1"); }));
    for (const auto& [name, member] : endpoints_) member->SetNodeAddresses({kAddress, "relay:1"});
    AnnounceJournal(host_);
  }

  Status CallAfterCut(const std::string& source = "host", const std::string& destination = "node") {
    simulator_.fabric().BlockLink(source, destination);
    EXPECT_FALSE(CallNode().ok());
    simulator_.RunFor(1s);
    return CallNode({.padding = Buffer::FromString(std::string(10 * kMiB, 'x'))});
  }

  SimulatedProcess& relay_ = simulator_.AddProcess("relay", {});
};

TEST_F(RelayTest, CarriesCallsBothWaysUntilTheLinkHeals) {
  for (const auto& [source, destination] : {std::pair("host", "node"), std::pair("node", "host")}) {
    for (const Duration outage : {0s, 60s}) {
      EXPECT_OK(CallAfterCut(source, destination));
      simulator_.RunFor(outage);
      EXPECT_OK(CallHost());
      simulator_.fabric().HealAll();
      simulator_.RunFor(1s);
      relay_.Pause();
      EXPECT_OK(CallHost());
      EXPECT_OK(CallNode());
      relay_.Resume();
    }
  }
}

TEST_F(RelayTest, BypassesAOneWayCutAlthoughProbesArrive) {
  simulator_.fabric().BlockLink("host", "node");
  EXPECT_FALSE(CallHost().ok());
  simulator_.RunFor(2s);
  EXPECT_OK(CallHost());
}

TEST_F(RelayTest, FailedNodeCostsLittleTraffic) {
  node_.CutPower();
  EXPECT_FALSE(CallNode().ok());
  const uint64_t sent_bytes = simulator_.fabric().sent_bytes();
  simulator_.RunFor(100s);
  EXPECT_LT(simulator_.fabric().sent_bytes() - sent_bytes, 12 * kKiB);  // One call every 2 s.
}

TEST_F(RelayTest, NodeRefusesARevokedCallerOrRelay) {
  ASSERT_OK(CallAfterCut());
  for (const char* key : {"host", "node/relay"}) {
    node_endpoint_.SetRevocationTimes({{key, {.seconds = INT64_MAX}}});
    for (int attempt = 0; attempt < 20; ++attempt) {
      simulator_.RunFor(300ms);
      EXPECT_FALSE(CallNode().ok());
    }
    node_endpoint_.SetRevocationTimes({});
    simulator_.RunFor(10s);
    EXPECT_OK(CallNode());
  }
}

TEST_F(RelayTest, ForwardsOnlyToNodesOfThePool) {
  const auto request_relay = [this] {
    const auto stream = SendRawHeaders({});
    OutgoingRpcFrame frame{{.type = RpcFrameType::kRelayRequest},
                           EncodeToBuffers(std::string("relay:1"))};
    TakeValue(Await(stream->Write(SerializeRpcFrames({&frame, 1}))));
    RpcFrameReader reader(*stream, [] {});
    return Await(reader.ReadFrame(kKiB)).status();
  };
  EXPECT_OK(request_relay());
  node_endpoint_.SetNodeAddresses({kAddress});
  EXPECT_FALSE(request_relay().ok());
}

TEST_F(RelayTest, OnlyANodeMayStateAnotherIdentity) {
  for (SimulatedProcess* process : {&host_, &relay_}) {
    const Status status = Await(process->Submit([process]() -> Task<Status> {
      const auto stream = HIVEFS_CO_TRY(co_await process->GetNetwork().Connect(kAddress));
      std::vector<OutgoingRpcFrame> frames{
          {{.type = RpcFrameType::kRelayedPeer}, EncodeToBuffers(Identity{Role::kAdmin, "admin"})},
          {kHello}};
      HIVEFS_CO_TRY(co_await stream->Write(SerializeRpcFrames(frames)));
      RpcFrameReader reader(*stream, [] {});
      co_return (co_await reader.ReadFrame(kKiB)).status();
    }));
    EXPECT_EQ(status.ok(), process == &relay_);
  }
}

TEST_F(RpcEndpointTest, RemovingAHandlerAnswersItsCallers) {
  const auto call = StartCall(host_, kAddress, {.delay_ms = 5000});
  simulator_.RunFor(1s);
  node_.Call([this] { registrations_["node"]->reset(); });
  EXPECT_EQ(Await(call).status().code(), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(CallNode().code(), ErrorCode::kNotLeader);
}

TEST_F(RpcEndpointTest, MalformedMessageClosesOnlyItsConnection) {
  const auto call = StartCall(host_, kAddress, {.delay_ms = 5000});
  ReadUntilClosed(*SendRawHeaders({kHello, {.type = RpcFrameType{}}}));
  ReadUntilClosed(*SendRawHeaders({kHello, {.payload_size = kMaxRpcPayloadSize + 1}}));
  EXPECT_THAT(ReadUntilClosed(*SendRawHeaders({RpcFrameHeader{}})), HasSubstr("not a hello"));
  EXPECT_THAT(ReadUntilClosed(*SendRawHeaders({{.type = RpcFrameType::kHello, .method_id = 99}})),
              HasSubstr("wire versions 99 and 3"));
  const auto undecodable = host_.Submit([this] {
    return host_endpoint_.CallRaw(kAddress, {}, EchoRequest::kMethod, {Buffer::CopyFrom("\xff")});
  });
  EXPECT_THAT(Await(undecodable).status().message(), HasSubstr("malformed"));
  EXPECT_THAT(CallNode({.padding = MutableBuffer(kMaxRpcPayloadSize).Share()}).message(),
              HasSubstr("exceeds the limit"));
  EXPECT_OK(Await(call));
}

TEST_F(RpcEndpointTest, RefusesRequestsBeyondTheLimitOfRunningHandlers) {
  host_.Call([this] {
    for (int index = 0; index < 70'000; ++index)
      host_endpoint_.Send(kAddress, {}, EchoRequest{.delay_ms = 60'000});
  });
  EXPECT_THAT(CallNode().message(), HasSubstr("exceed the limit"));
  simulator_.RunFor(1min);
  EXPECT_OK(CallNode());
}

TEST_F(RpcEndpointTest, HostsShareOneMemoryBudgetAndEachKeepsItsShare) {
  const EchoRequest large{.padding = Buffer::FromString(std::string(8 * kMiB, 'x'))};
  // Each of these hosts starts a message of the maximum size: 2.5 GiB in all.
  std::vector<SimulatedProcess*> hosts;
  for (int index = 0; index < 40; ++index) {
    SimulatedProcess* host = hosts.emplace_back(
        &simulator_.AddProcess(fmt::format("host-{}", index), {.role = Role::kHost}));
    host->Spawn([host]() -> Task<> {
      const auto stream = TakeValue(co_await host->GetNetwork().Connect(kAddress));
      TakeValue(
          co_await stream->Write(EncodeHeaders({kHello, {.payload_size = kMaxRpcPayloadSize}})));
      co_await SleepFor(1min);
    });
  }
  simulator_.RunFor(1s);
  EXPECT_THAT(CallNode(large).message(), HasSubstr("exceed the limit"));
  EXPECT_OK(CallNode({.padding = large.padding.Slice(0, kMiB)}));
  EXPECT_OK(Await(StartCall(node_, kAddress, large)));
  simulator_.RunFor(1min);
  EXPECT_OK(CallNode(large));
}

TEST_F(RpcEndpointTest, DropsLargeRepliesBeyondTheMemoryLimit) {
  constexpr Method kMethod{"test.Read", kWriterRoles};
  const Buffer reply = Buffer::FromString(std::string(60 * kMiB, 'x'));
  node_.Call([&] {
    node_.Own(node_endpoint_.ServeRaw(
        {}, kMethod, [reply](const Identity&, Buffer) -> Task<Result<BufferList>> {
          co_await SleepUntil(std::chrono::ceil<std::chrono::seconds>(GetTime() + 500ms));
          co_return BufferList(1, reply);
        }));
  });
  const auto replies = Await(host_.Submit([&] {
    std::vector<Task<Result<Buffer>>> calls;
    while (calls.size() < 5) calls.push_back(host_endpoint_.CallRaw(kAddress, {}, kMethod, {}));
    return AwaitAll(std::move(calls));
  }));
  EXPECT_OK(replies.front());
  EXPECT_EQ(replies.back().status().code(), ErrorCode::kOutcomeUnknown);
}

TEST_F(RpcEndpointTest, SilentConnectionsAreClosedAndDoNotBlockHosts) {
  std::vector<Task<Result<std::unique_ptr<Stream>>>> attempts;
  while (attempts.size() < RpcConnectionTable::kMaxHandshakeCount) {
    attempts.push_back(environment_.GetNetwork().Connect(kAddress));
  }
  const auto oldest = TakeValue(Await(environment_.GetNetwork().Connect(kAddress)));
  const auto streams = Await(AwaitAll(std::move(attempts)));
  EXPECT_EQ(ReadUntilClosed(*oldest), "");
  EXPECT_OK(CallNode());
  EXPECT_EQ(ReadUntilClosed(**streams.back(), 6s), "");
}

}  // namespace
}  // namespace hivefs
