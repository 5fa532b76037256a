#pragma once

#include <fcntl.h>

#include "admin/maintenance.h"
#include "audit/pool_audit.h"
#include "client/filesystem.h"
#include "unit/chunk_store/chunk_pool_fixture.h"

namespace hivefs {

// Production nodes and one production host.
class MountedPoolTest : public ChunkPoolTest {
 protected:
  using ChunkPoolTest::ChunkPoolTest;

  void StartPoolAndHost(const ChunkPoolOptions& options = {}) {
    StartPool(options);
    host_process_ = &simulator_.AddProcess("host", {.role = Role::kHost});
    StartHost();
  }

  void StartHost() {
    host_ = &host_process_->Own(RunOnHost([&] {
      return Filesystem::Start(*host_process_, {.node_addresses = {map_.nodes[0].address},
                                                .journal_path = "/journal",
                                                .journal_size = 16 * kMiB});
    }));
  }

  // Returns the value of the Task that `function` returns.
  template <typename Function>
  auto RunOnHost(Function function)
      -> decltype(TakeValue(std::declval<typename std::invoke_result_t<Function>::Value>())) {
    return TakeValue(Await(host_process_->Submit(function)));
  }

  CreateReply CreateFile(const std::string& name) {
    return RunOnHost([&] { return host_->Create({}, kRootInode, name, S_IFREG | 0644, O_RDWR); });
  }

  void WriteBytes(FileHandleId handle, uint64_t offset, std::string_view bytes) {
    RunOnHost([&] { return host_->Write(handle, offset, Buffer::CopyFrom(bytes)); });
  }

  void CloseAndDrain(FileHandleId handle) {
    RunOnHost([&]() -> Task<Status> {
      HIVEFS_CO_TRY(co_await host_->Flush(handle));
      co_await host_->Release(handle);
      co_return co_await host_->Drain();
    });
  }

  std::vector<Extent> GetExtents(InodeId inode) {
    return Await(router_->Call(map_.GetMetadataShard(inode).id, GetExtentsRequest{inode}))->extents;
  }

  void CollectGarbage() {
    ASSERT_OK(Await(SettlePool(*router_, false, [](auto /*step*/) {})));
  }
  PoolAudit Audit() {
    return *Await(AuditPool(*router_, true, [](auto /*step*/) {}));
  }

  SimulatedProcess* host_process_ = nullptr;
  Filesystem* host_ = nullptr;
};

}  // namespace hivefs
