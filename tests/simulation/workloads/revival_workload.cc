// Every host writes and deletes the same few contents, so chunks are written again at each stage of
// garbage collection. The chunks of a committed file must be in the hive; the driver reads them,
// because a host's cache would hide their loss.

#include "protocol/metadata.h"
#include "simulation/workloads/workload.h"
#include "transfer/chunk_fetcher.h"

namespace hivefs {
namespace {

class RevivalWorkload final : public Workload {
 public:
  using Workload::Workload;

  void StartActors() override {
    for (uint64_t count = random_.GenerateBetween(2, 8); count > 0; --count) {
      contents_.push_back(random_.GenerateBytes(context_.GenerateSize()));
    }
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartActor([this, &host]() -> Task<> {
        context_.CheckError(co_await RunCycle(host), "rewrite_of_deleted_content");
      });
    }
  }

 private:
  Task<Status> RunCycle(SimulatedHost& host) {
    const std::string path = fmt::format("{}/{}", directory_, host.name());
    InodeId inode;
    HIVEFS_CO_TRY(co_await host.RunApplication([&](SimulatedMount& mount) -> Task<Status> {
      HIVEFS_CO_TRY(co_await mount.WriteFile(path, random_.PickElement(contents_)));
      const AttributeReply target = HIVEFS_CO_TRY(co_await mount.ResolvePath(path));
      inode = target.inode;
      co_return co_await mount.filesystem().Drain();
    }));
    if (random_.GenerateBool()) co_await context_.SleepRandomly();
    HIVEFS_CO_TRY(co_await CheckChunks(inode));
    co_return co_await host.RunApplication(
        [&](SimulatedMount& mount) { return mount.Remove(path); });
  }

  Task<Status> CheckChunks(InodeId inode) {
    ShardRouter& router = context_.cluster().router();
    const ShardId shard = router.GetShardMap()->GetMetadataShard(inode).id;
    const GetExtentsRequest request{.inode = inode, .max_count = kMaxReplyExtentCount};
    const GetExtentsReply map = HIVEFS_CO_TRY(co_await router.Call(shard, request));
    for (const Extent& extent : map.extents) {
      const Result<Buffer> chunk = co_await fetcher_.ReadChunk(extent.hash, kNoDeadline);
      if (chunk.ok()) continue;
      // Re-chunking may have replaced the map.
      const GetExtentsReply new_map = HIVEFS_CO_TRY(co_await router.Call(shard, request));
      if (new_map.extents != map.extents) break;
      context_.ReportViolation("referenced chunks", chunk.status().message());
    }
    co_return Status();
  }

  std::vector<std::string> contents_;
  ChunkFetcher fetcher_{context_.simulator().driver(), context_.cluster().router()};
};

}  // namespace

std::unique_ptr<Workload> CreateRevivalWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<RevivalWorkload>(context, std::move(directory));
}

}  // namespace hivefs
