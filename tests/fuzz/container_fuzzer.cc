#include "chunk_store/container_format.h"
#include "chunking/compression.h"
#include "fuzz/fuzz_target.h"
#include "simulation/environment/simulator.h"

namespace hivefs {

void CheckFuzzInput(const Buffer& input) {
  Simulator simulator;
  const auto file =
      *simulator.Run(simulator.driver().GetDisk().OpenFile("/container", {.create = true}));
  TakeValue(simulator.Run(file->Write(0, {input})));
  const Result<ContainerContents> contents = simulator.Run(ScanContainer(file, ContainerId{}));
  if (!contents.ok()) return;
  for (const ScannedRecord& record : contents->records) {
    const ChunkLocation& location = record.location;
    const Buffer header =
        input.Slice(location.offset - location.header_distance, kRecordHeaderSize);
    HIVEFS_CHECK(MatchesRecordHeader(header.view(), record.hash, location));
    // A short input holds no chunk bytes, so its end stands in for them.
    const Buffer stored =
        input.Slice(input.size() - std::min<size_t>(input.size(), location.stored_size));
    const Result<Buffer> chunk = DecompressChunk(location.compression, stored, location.size);
    HIVEFS_CHECK(!chunk.ok() || chunk->size() == location.size);
  }
}

}  // namespace hivefs
