#pragma once

#include <linux/fuse.h>
#include <unistd.h>

#include <vector>

#include "io/thread_pool.h"

namespace hivefs {

// Sends replies that are only a header from another thread, several for each wakeup of it. Each
// reply wakes its caller, which takes longer than most requests.
class ReplyBatcher {
 public:
  // SendReplies must follow before the loop stops reading requests.
  void AddReply(int descriptor, const fuse_out_header& reply) {
    replies_.push_back(reply);
    if (replies_.size() < kBatchCount) return;
    thread_.Post(
        [descriptor, replies = std::exchange(replies_, {})] { WriteReplies(descriptor, replies); });
  }
  void SendReplies(int descriptor) {
    WriteReplies(descriptor, replies_);
    replies_.clear();
  }
  void Stop() { thread_.Stop(); }

 private:
  static constexpr size_t kBatchCount = 4;

  // An error means that the connection has ended.
  static void WriteReplies(int descriptor, const std::vector<fuse_out_header>& replies) {
    for (const fuse_out_header& reply : replies)
      std::ignore = write(descriptor, &reply, sizeof(reply));
  }

  std::vector<fuse_out_header> replies_;
  ThreadPool thread_{"fuse-replier", 1};
};

}  // namespace hivefs
