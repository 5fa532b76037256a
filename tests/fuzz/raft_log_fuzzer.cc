#include "fuzz/fuzz_target.h"
#include "raft/log_frame.h"

namespace hivefs {

void CheckFuzzInput(const Buffer& input) {
  for (const RaftLogFrame& frame : ParseRaftLogSegment(input, /*salt=*/0)) {
    std::vector<BufferList> records;
    records.reserve(frame.records.size());
    for (const Buffer& record : frame.records) records.push_back({record});
    const auto frames = ParseRaftLogSegment(EncodeRaftLogFrame(0, frame.sequence, records), 0);
    HIVEFS_CHECK(frames.size() == 1 && frames[0].records == frame.records);
  }
}

}  // namespace hivefs
