#pragma once

#include <memory>
#include <span>
#include <string>
#include <type_traits>

#include "async/event_loop.h"
#include "async/future.h"
#include "io/disk.h"
#include "io/key_value_store.h"
#include "io/network.h"

namespace hivefs {

// Everything outside one process. Node and host code reaches clocks, threads, disks and sockets
// only through this interface and EventLoop, so that it also runs in the deterministic simulator.
// Thread-safe.
class Environment {
 public:
  virtual ~Environment() = default;

  // The process's loops; the first is the main loop.
  virtual std::span<EventLoop* const> GetLoops() = 0;
  // The loops for connections, which may be separate ones.
  virtual std::span<EventLoop* const> GetNetworkLoops() { return GetLoops(); }
  virtual Disk& GetDisk() = 0;
  virtual Network& GetNetwork() = 0;
  virtual Result<std::unique_ptr<KeyValueStore>> OpenKeyValueStore(std::string directory,
                                                                   KeyValueOptions options) = 0;
  virtual Timestamp GetWallTime() = 0;
  // Runs CPU-bound `work` on a worker thread, which has no current loop.
  virtual void PostWork(Callback work) = 0;
  // Reports an unrecoverable `error`, such as a failed log sync, and ends the process. In the
  // simulator the call returns, and the process ends after the current callback.
  virtual void ExitWithError(const Status& error) = 0;

  // Returns the result of `function`, computed on a worker thread. The function must own all that
  // it uses, because it still runs if the caller is cancelled.
  template <typename Function>
  Future<std::invoke_result_t<Function>> RunOnWorker(Function function) {
    const Promise<std::invoke_result_t<Function>> promise;
    PostWork([promise, function = std::move(function)]() mutable { promise.SetValue(function()); });
    return promise.GetFuture();
  }

  // The same for a function that processes `byte_count` bytes. It runs at once if that costs less
  // than two thread switches.
  template <typename Function>
  auto RunOnWorkerIfLarge(uint64_t byte_count, Function function) {
    constexpr uint64_t kMaxInlineByteCount = 256 * kKiB;
    return byte_count <= kMaxInlineByteCount ? MakeReadyFuture(function())
                                             : RunOnWorker(std::move(function));
  }
};

}  // namespace hivefs
