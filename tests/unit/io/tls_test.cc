#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "io/tls/handshake.h"
#include "io/tls/network.h"
#include "rpc/endpoint.h"
#include "unit/io/linux_test.h"

namespace hivefs {
namespace {

using testing::HasSubstr;
using TlsTest = LinuxTest;

// A client on OpenSSL's own record layer, with padding and a key update. It sends `message` and
// returns as many bytes of the answer. An empty `credential_path` presents no certificate.
std::string RunOpenSslClient(int socket, const std::string& credential_path,
                             const std::string& message) {
  fcntl(socket, F_SETFL, 0);
  const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  const OpenSslPointer<SSL, SSL_free> owner(SSL_new(context.get()));
  SSL* client = owner.get();
  if (!credential_path.empty()) {
    CheckOpenSsl(SSL_use_certificate_file(client, credential_path.c_str(), SSL_FILETYPE_PEM));
    CheckOpenSsl(SSL_use_PrivateKey_file(client, credential_path.c_str(), SSL_FILETYPE_PEM));
  }
  CheckOpenSsl(SSL_set_fd(client, socket));
  CheckOpenSsl(SSL_set_block_padding(client, 64));
  CheckOpenSsl(SSL_connect(client));
  if (message.empty()) return "";
  CheckOpenSsl(SSL_write(client, message.data(), 1001));
  CheckOpenSsl(SSL_key_update(client, SSL_KEY_UPDATE_NOT_REQUESTED));
  CheckOpenSsl(SSL_write(client, &message[1001], static_cast<int>(message.size() - 1001)));
  std::string answer(message.size(), '\0');
  for (size_t offset = 0, size = 0; offset < answer.size(); offset += size) {
    CheckOpenSsl(SSL_read_ex(client, &answer[offset], answer.size() - offset, &size));
  }
  return answer;
}

TEST_F(TlsTest, InteroperatesWithTheOpenSslRecordLayer) {
  RunOnLinux(
      {.credential_path = WriteCredential(Role::kNode, "node")},
      [this](Environment& environment) -> Task<> {
        const auto listener = TakeValue(environment.GetNetwork().Listen("127.0.0.1:0"));
        ThreadPool threads("test", 1);
        const auto socket = TakeValue(co_await ConnectOverTcp(listener->GetAddress(), threads));
        const std::string message = GenerateBytes((8 * kMiB) + 3, 1);
        const Future<std::string> answer = threads.Submit([&] {
          return RunOpenSslClient(socket->descriptor.get(),
                                  WriteCredential(Role::kReadOnlyHost, "reader"), message);
        });
        const auto stream = TakeValue(co_await AcceptStream(*listener));
        EXPECT_EQ(stream->GetPeerIdentity().role, Role::kReadOnlyHost);
        EXPECT_EQ(stream->GetPeerIdentity().name, "reader");
        const Buffer received = Buffer::FromString(co_await ReadBytes(*stream, message.size()));
        BufferList segments;
        for (size_t offset = 0, size = 0; offset < received.size();
             offset += size, size += 1 + (size / 64)) {
          segments.push_back(received.Slice(offset, size));
        }
        TakeValue(co_await stream->Write(segments));
        EXPECT_TRUE(co_await answer == message);
      });
}

TEST_F(TlsTest, AcceptedSocketProbesAnIdlePeer) {
  RunOnLinux({}, [](Environment&) -> Task<> {
    const FileDescriptor listener = TakeValue(ListenOnTcp("127.0.0.1:0"));
    DescriptorWatcher watcher(listener.get());
    ThreadPool threads("test", 1);
    const auto client =
        TakeValue(co_await ConnectOverTcp(GetLocalSocketAddress(listener.get()), threads));
    co_await watcher.WaitUntilReadable();
    const FileDescriptor accepted(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    const auto get_option = [&](int level, int option) {
      int value = 0;
      socklen_t size = sizeof(value);
      EXPECT_EQ(getsockopt(accepted.get(), level, option, &value, &size), 0);
      return value;
    };
    EXPECT_EQ(get_option(SOL_SOCKET, SO_KEEPALIVE), 1);
    EXPECT_LE(get_option(IPPROTO_TCP, TCP_KEEPIDLE), 60);
  });
}

TEST_F(TlsTest, StalledLargeMessageStillReportsProgress) {
  RunOnLinux(
      {.credential_path = WriteCredential(Role::kNode, "node")},
      [](Environment& environment) -> Task<> {
        auto streams = co_await ConnectNetworks(environment.GetNetwork(), environment.GetNetwork());
        std::string destination(kMiB, '\0');
        for (const bool expects_full_read : {false, true, true, false}) {
          TaskScope scope;
          scope.Spawn([&]() -> Task<> {
            co_await SleepFor(5ms);
            TakeValue(co_await (*streams[0])->Write({Buffer::CopyFrom("part")}));
          });
          if (expects_full_read) (*streams[1])->ExpectFullRead();
          EXPECT_EQ(TakeValue(co_await (*streams[1])->Read(destination.data(), destination.size())),
                    4);
        }
      });
}

TEST_F(TlsTest, OpenConnectionEndsWhenThePeersCredentialExpires) {
  constexpr std::chrono::seconds kLifetime{4};
  const std::string path = WriteCredential(Role::kNode, "node");
  TakeValue(
      ReplaceFileContents(path, *IssueCredential(authority(), Role::kNode, "node", kLifetime)));
  RunOnLinux({.credential_path = path}, [&](Environment& environment) -> Task<> {
    auto streams = co_await ConnectNetworks(environment.GetNetwork(), environment.GetNetwork());
    co_await SleepFor(kLifetime + 1100ms);
    TakeValue(co_await (*streams[0])->Write({Buffer::CopyFrom("x")}));
    char byte = 0;
    EXPECT_THAT((co_await (*streams[1])->Read(&byte, 1)).status().message(), HasSubstr("expired"));
  });
}

TEST_F(TlsTest, RefusesClientWithoutCertificate) {
  RunOnLinux(
      {.credential_path = WriteCredential(Role::kNode, "node")},
      [](Environment& environment) -> Task<> {
        const auto listener = TakeValue(environment.GetNetwork().Listen("127.0.0.1:0"));
        ThreadPool threads("test", 1);
        const auto socket = TakeValue(co_await ConnectOverTcp(listener->GetAddress(), threads));
        const auto client =
            threads.Submit([&] { return RunOpenSslClient(socket->descriptor.get(), "", ""); });
        EXPECT_EQ((co_await AcceptStream(*listener)).status().code(), ErrorCode::kPermissionDenied);
        co_await client;
      });
}

TEST_F(TlsTest, HandshakeFailsSoonAfterThePeerLosesTheConnectionSilently) {
  // A socket in repair mode closes without sending a segment, like one whose machine loses power.
  const auto enter_repair_mode = [](const FileDescriptor& socket) {
    const int value = 1;
    return setsockopt(socket.get(), IPPROTO_TCP, TCP_REPAIR, &value, sizeof(value)) == 0;
  };
  if (!enter_repair_mode(FileDescriptor(socket(AF_INET, SOCK_STREAM, 0))))
    GTEST_SKIP() << "TCP_REPAIR needs CAP_NET_ADMIN";
  RunOnLinux({.credential_path = WriteCredential(Role::kHost, "host")},
             [&](Environment& environment) -> Task<> {
               const FileDescriptor listener = TakeValue(ListenOnTcp("127.0.0.1:0"));
               TaskScope scope;
               const auto status = scope.Submit([&]() -> Task<Status> {
                 const std::string address = GetLocalSocketAddress(listener.get());
                 co_return (co_await environment.GetNetwork().Connect(address)).status();
               });
               co_await SleepFor(300ms);
               EXPECT_TRUE(enter_repair_mode(
                   FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC))));
               EXPECT_EQ((co_await AwaitFor(4s, status)).value_or(Status()).code(),
                         ErrorCode::kUnavailable);
             });
}

TEST_F(TlsTest, BothSidesRefuseAnotherPool) {
  RunOnLinux(
      {.credential_path = WriteCredential(Role::kNode, "node")},
      [this](Environment& environment) -> Task<> {
        const std::string path =
            WriteCredential(Role::kHost, "foreign", CreateCertificateAuthority());
        const auto foreign = TakeValue(CreateTlsNetwork(path));
        const auto streams = co_await ConnectNetworks(*foreign, environment.GetNetwork());
        EXPECT_EQ(streams[0].status().code(), ErrorCode::kPermissionDenied);
        EXPECT_THAT(streams[0].status().message(), HasSubstr("another pool"));

        // This client does not verify the server, so the refusal is the server's.
        const auto listener = TakeValue(environment.GetNetwork().Listen("127.0.0.1:0"));
        ThreadPool threads("test", 1);
        const auto socket = TakeValue(co_await ConnectOverTcp(listener->GetAddress(), threads));
        const auto client =
            threads.Submit([&] { return RunOpenSslClient(socket->descriptor.get(), path, ""); });
        EXPECT_THAT((co_await AcceptStream(*listener)).status().message(),
                    HasSubstr("another pool"));
        co_await client;
      });
}

TEST_F(TlsTest, RenewedCredentialAppliesWithoutRestart) {
  RunOnLinux({.credential_path = WriteCredential(Role::kNode, "node")},
             [this](Environment& environment) -> Task<> {
               Network& network = environment.GetNetwork();
               const auto old_streams = co_await ConnectNetworks(network, network);
               const std::string path = WriteCredential(Role::kNode, "node");
               const auto new_streams = co_await ConnectNetworks(network, network);
               EXPECT_GT((*new_streams[0])->GetPeerIdentity().issue_time,
                         (*old_streams[0])->GetPeerIdentity().issue_time);
               TakeValue(co_await (*old_streams[0])->Write({Buffer::CopyFrom("open")}));
               EXPECT_EQ(co_await ReadBytes(**old_streams[1], 4), "open");

               TakeValue(ReplaceFileContents(path, "incomplete copy"));
               EXPECT_TRUE((co_await ConnectNetworks(network, network))[0].ok());
             });
}

TEST_F(TlsTest, CredentialErrorsNameTheCause) {
  EXPECT_THAT(CreateTlsNetwork(GetPath("absent.pem")).status().message(),
              HasSubstr("absent.pem: No such file"));
  EXPECT_THAT(InspectCredential("").status().message(), HasSubstr("private key"));
  EXPECT_THAT(InspectCredential(authority()).status().message(), HasSubstr("only one"));
  EXPECT_THAT(
      InspectCredential(*IssueCredential(authority(), Role::kHost, "old", -1h)).status().message(),
      HasSubstr("expired"));
  EXPECT_THAT(IssueCredential(authority(), Role::kHost, "a/b").status().message(),
              HasSubstr("invalid name"));
  EXPECT_FALSE(
      IssueCredential(*IssueCredential(authority(), Role::kHost, "host"), Role::kAdmin, "admin")
          .ok());
}

TEST(TlsRecordTest, UpdatesKeysAndRejectsModifiedOrRepeatedRecords) {
  const TlsTrafficSecret secret{1, 2, 3};
  BufferList segments = {Buffer::FromString(std::string(5 * kMaxTlsPlaintextSize, 'x'))};
  std::span<Buffer> input = segments;
  std::string wire(8 * kMaxTlsRecordSize, '\0');
  wire.resize(TlsRecordEncryptor(secret, /*records_per_key=*/2).EncryptRecords(input, wire));

  std::string output(kMaxTlsRecordSize, '\0');
  std::vector<size_t> sizes;
  TlsRecordDecryptor decryptor(secret);
  for (std::string_view rest = wire; !rest.empty();) {
    const size_t record_size = *TlsRecordDecryptor::GetRecordSize(rest);
    sizes.push_back(*decryptor.DecryptRecord(rest.substr(0, record_size), output.data()));
    rest.remove_prefix(record_size);
  }
  EXPECT_THAT(sizes, testing::ElementsAre(16384, 16384, 0, 16384, 16384, 0, 16384));

  std::string record = wire.substr(0, *TlsRecordDecryptor::GetRecordSize(wire));
  TlsRecordDecryptor second_decryptor(secret);
  EXPECT_TRUE(second_decryptor.DecryptRecord(record, output.data()).ok());
  EXPECT_FALSE(second_decryptor.DecryptRecord(record, output.data()).ok());
  record[100] ^= 1;
  EXPECT_FALSE(TlsRecordDecryptor(secret).DecryptRecord(record, output.data()).ok());
}

TEST_F(TlsTest, HandshakesComputeOutsideTheLoop) {
  RunOnLinux({.credential_path = WriteCredential(Role::kNode, "node")},
             [](Environment& environment) -> Task<> {
               const auto get_cpu_time = [](clockid_t clock) {
                 timespec time{};
                 clock_gettime(clock, &time);
                 return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
               };
               const auto listener = TakeValue(environment.GetNetwork().Listen("127.0.0.1:0"));
               const Duration loop_start = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
               const Duration process_start = get_cpu_time(CLOCK_PROCESS_CPUTIME_ID);
               TaskScope server;
               server.Spawn([&]() -> Task<> {
                 while (true) {
                   const auto pending = TakeValue(co_await listener->Accept());
                   std::ignore = co_await pending->RunHandshake();
                 }
               });
               for (int count = 0; count < 100; ++count) {
                 TakeValue(co_await environment.GetNetwork().Connect(listener->GetAddress()));
               }
               EXPECT_LT(get_cpu_time(CLOCK_THREAD_CPUTIME_ID) - loop_start,
                         (get_cpu_time(CLOCK_PROCESS_CPUTIME_ID) - process_start) * 4 / 5);
             });
}

TEST_F(TlsTest, CarriesConcurrentCallsAcrossLoops) {
  RunOnLinux({.loop_count = 3, .credential_path = WriteCredential(Role::kNode, "node")},
             [](Environment& environment) -> Task<> {
               const std::string address =
                   TakeValue(environment.GetNetwork().Listen("127.0.0.1:0"))->GetAddress();
               const auto endpoint = RpcEndpoint::Create(environment);
               constexpr Method kEcho{"test.Echo"};
               EXPECT_THAT((co_await endpoint->CallRaw(address, {}, kEcho, {})).status().message(),
                           HasSubstr(address + ": Connection refused"));
               TakeValue(endpoint->Listen(address));
               const auto registration = endpoint->ServeRaw(
                   {}, kEcho, [](const Identity&, Buffer request) -> Task<Result<BufferList>> {
                     co_return BufferList{request};
                   });
               const Buffer data = Buffer::FromString(GenerateBytes(kMiB, 3));
               const auto call = [&](size_t size) -> Task<> {
                 EXPECT_EQ(TakeValue(co_await endpoint->CallRaw(address, {}, kEcho,
                                                                {data.Slice(0, size)})),
                           data.Slice(0, size));
               };
               std::vector<Task<>> calls;
               for (size_t size = 0; size < kMiB; size += 1 + (size / 32))
                 calls.push_back(call(size));
               co_await AwaitAll(std::move(calls));
             });
}

}  // namespace
}  // namespace hivefs
