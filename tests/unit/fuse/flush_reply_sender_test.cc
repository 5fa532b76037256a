#include "fuse/transport/flush_reply_sender.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <array>
#include <vector>

#include "io/posix_file.h"

namespace hivefs {
namespace {

TEST(FlushReplySenderTest, EachAcceptedReplyIsWrittenOnceBeforeStopReturns) {
  constexpr size_t kMaxReplyCount = 200;  // These fit into the smallest pipe.
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), 0);
  const FileDescriptor output(ends[0]);
  const FileDescriptor device(ends[1]);
  std::vector<uint64_t> accepted_ids;
  FlushReplySender sender;
  for (uint64_t id = 2; accepted_ids.size() < kMaxReplyCount; id += 2) {
    if (!sender.SendReply(device.get(), id)) {
      usleep(1);
      continue;
    }
    accepted_ids.push_back(id);
    if (accepted_ids.size() % 30 == 0) usleep(1000);  // The thread stops spinning.
  }
  sender.Stop();
  EXPECT_FALSE(sender.SendReply(device.get(), 2));
  std::vector<uint64_t> written_ids;
  for (fuse_out_header reply{}; read(output.get(), &reply, sizeof(reply)) > 0;) {
    EXPECT_EQ(reply.len, sizeof(reply));
    EXPECT_EQ(reply.error, 0);
    written_ids.push_back(reply.unique);
  }
  EXPECT_EQ(written_ids, accepted_ids);
}

}  // namespace
}  // namespace hivefs
