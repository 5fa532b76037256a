#include "fuse/coherence/padded_page_readers.h"

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kReaderTimeout = 100ms;

}  // namespace

void PaddedPageReaders::Add(KernelNodeId node, FileHandleId handle, pid_t thread_id) {
  const TimePoint now = GetTime();
  RemoveIf([now](const Reader& reader) { return reader.deadline <= now; });
  readers_.push_back({node, handle, thread_id, now + kReaderTimeout});
}

// All threads outside the mount's PID namespace have the id 0.
void PaddedPageReaders::RemoveThread(pid_t thread_id) {
  if (thread_id != 0) RemoveIf([=](const Reader& reader) { return reader.thread_id == thread_id; });
}

void PaddedPageReaders::RemoveHandle(FileHandleId handle) {
  RemoveIf([handle](const Reader& reader) { return reader.handle == handle; });
}

Task<> PaddedPageReaders::Wait(FileNodePointer node) {
  const TimePoint last_deadline = node->forced_drop_time + kReaderTimeout;
  while (true) {
    const auto found = std::ranges::find_if(readers_, [&](const Reader& reader) {
      return reader.node == node->id && reader.deadline <= last_deadline &&
             GetTime() < reader.deadline;
    });
    if (found == readers_.end()) break;
    co_await AwaitUntil(found->deadline, removed_.Wait());
  }
}

}  // namespace hivefs
