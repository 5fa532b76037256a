#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <random>

#include "async/wait.h"
#include "io/credentials.h"
#include "io/linux_environment.h"
#include "io/posix_file.h"

namespace hivefs {

// A fixture with a temporary directory and a pool authority, for tests on the real kernel.
class LinuxTest : public testing::Test {
 protected:
  LinuxTest() { HIVEFS_CHECK(mkdtemp(directory_.data()) != nullptr); }
  ~LinuxTest() override { std::filesystem::remove_all(directory_); }

  std::string GetPath(std::string_view name) const {
    return fmt::format("{}/{}", directory_, name);
  }

  // Returns the path of the credential file.
  std::string WriteCredential(Role role, const std::string& name,
                              const std::string& authority = "") {
    const std::string pem =
        TakeValue(IssueCredential(authority.empty() ? authority_ : authority, role, name));
    TakeValue(ReplaceFileContents(GetPath(name + ".pem"), pem));
    return GetPath(name + ".pem");
  }

  // Runs the coroutine `body`, whose signature is Task<>(LinuxEnvironment&), in a new environment.
  template <typename Body>
  static void RunOnLinux(const LinuxEnvironmentOptions& options, Body body) {
    const auto environment = TakeValue(LinuxEnvironment::Create(options));
    // It only detects a hang. ThreadSanitizer slows the tests that write gigabytes over tenfold.
    static constexpr Duration kTimeout = __has_feature(thread_sanitizer) ? 600s : 60s;
    const auto run = [&]() -> Task<Status> {
      EXPECT_TRUE(co_await AwaitFor(kTimeout, body(*environment))) << "the test timed out";
      co_return Status();
    };
    TakeValue(environment->Run(run()));
  }

  static std::string GenerateBytes(size_t size, uint64_t seed) {
    std::mt19937_64 random(seed);
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  }

  using StreamResult = Result<std::unique_ptr<Stream>>;

  static Task<StreamResult> AcceptStream(Listener& listener) {
    const auto pending = TakeValue(co_await listener.Accept());
    co_return co_await pending->RunHandshake();
  }

  // Returns the client's and the server's outcome.
  static Task<std::vector<StreamResult>> ConnectNetworks(Network& client, Network& server) {
    const auto listener = TakeValue(server.Listen("127.0.0.1:0"));
    std::vector<Task<StreamResult>> tasks;
    tasks.push_back(client.Connect(listener->GetAddress()));
    tasks.push_back(AcceptStream(*listener));
    co_return co_await AwaitAll(std::move(tasks));
  }

  static Task<std::string> ReadBytes(Stream& stream, size_t size) {
    std::string bytes(size, '\0');
    for (size_t offset = 0; offset < size;) {
      const size_t capacity = std::min(size - offset, 1 + (offset * 7919 % 50000));
      offset += TakeValue(co_await stream.Read(&bytes[offset], capacity));
    }
    co_return bytes;
  }

  const std::string& authority() const { return authority_; }

 private:
  std::string directory_ = std::filesystem::temp_directory_path() / "hivefs-test-XXXXXX";
  const std::string authority_ = CreateCertificateAuthority();
};

}  // namespace hivefs
