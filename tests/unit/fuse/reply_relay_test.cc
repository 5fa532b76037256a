#include "fuse/transport/reply_relay.h"

#include <fcntl.h>
#include <unistd.h>

#include <set>

#include "io/posix_file.h"
#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

using ReplyRelayTest = SimulationTest;

// The caller is absent, so the relay thread stays on its own processor.
TEST_F(ReplyRelayTest, EachAcceptedReplyIsWrittenWhole) {
  constexpr pid_t kAbsentThread = INT32_MAX;
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const FileDescriptor output(ends[0]);
  std::set<uint64_t> accepted_ids;
  {
    const FileDescriptor device(ends[1]);
    ReplyRelay relay;
    for (uint64_t id = 1; id <= 1000; ++id) {
      const bool may_relay = id % 100 != 0;
      const std::array<iovec, 2> segments{{{&id, sizeof(id)}, {&id, sizeof(id)}}};
      relay.RecordRequest(id, kAbsentThread, may_relay);
      ASSERT_FALSE(relay.RelayReply(device.get(), id - 1, segments));
      if (relay.RelayReply(device.get(), id, segments)) {
        ASSERT_TRUE(may_relay);
        accepted_ids.insert(id);
      } else {
        usleep(100);
      }
    }
  }
  // The read ends when the relay thread has closed its descriptor.
  std::set<uint64_t> written_ids;
  for (std::array<uint64_t, 2> reply{}; read(output.get(), reply.data(), sizeof(reply)) > 0;) {
    EXPECT_EQ(reply[0], reply[1]);
    written_ids.insert(reply[0]);
  }
  EXPECT_EQ(written_ids, accepted_ids);
  if (accepted_ids.empty()) GTEST_SKIP() << "no processor was idle";
}

}  // namespace
}  // namespace hivefs
