#include "io/linux_environment.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "io/fault_injector.h"
#include "io/linux_disk.h"
#include "io/linux_event_loop.h"
#include "io/loop_scheduler.h"
#include "io/rocksdb_store.h"
#include "io/stop_signal.h"
#include "io/tls/network.h"

// jemalloc's options (journal/decisions/024-page-faults-and-wakeups.md). By default it returns each
// buffer of 8 MiB or more to the kernel at once, and gives each thread an arena with freed memory
// of its own. It also trims a thread's cache after every 64 KiB, which is once for each chunk.
extern "C" {
const char* malloc_conf = "oversize_threshold:0,narenas:1,thp:always,tcache_gc_incr_bytes:2097152";
}

namespace hivefs {
namespace {

constexpr size_t kDiskThreadsPerLoop = 4;

void ConfigureProcess() {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

class ThreadedEnvironment final : public LinuxEnvironment {
 public:
  ThreadedEnvironment(const LinuxEnvironmentOptions& options, std::unique_ptr<Network> network)
      : faults_(options.fault_injector),
        loop_count_(options.loop_count),
        loops_(options.loop_count + options.network_loop_count),
        worker_threads_("worker", options.worker_count),
        disk_threads_("disk", kDiskThreadsPerLoop * options.loop_count),
        disk_(CreateLinuxDisk(GetBlockingDisk(), disk_threads_,
                              /*use_io_ring=*/!faults_)),
        network_(faults_ ? faults_->WrapNetwork(std::move(network)) : std::move(network)),
        previous_loop_(LinuxEventLoop::SetCurrent(&loops_.front())) {
    for (LinuxEventLoop& loop : loops_) loop_pointers_.push_back(&loop);
    if (options.network_loop_count > 0) scheduler_ = std::make_unique<LoopScheduler>(loops_);
    for (size_t index = 1; index < loops_.size(); ++index) {
      if (scheduler_) {
        scheduler_->StartLoop(index);
        continue;
      }
      loop_threads_.emplace_back([this, index] {
        pthread_setname_np(pthread_self(), fmt::format("loop-{}", index).c_str());
        LinuxEventLoop::SetCurrent(&loops_[index]);
        loops_[index].Run();
      });
    }
  }

  ~ThreadedEnvironment() override {
    stop_signals_.reset();
    // Each loop first runs its queued callbacks, which release connections.
    for (LinuxEventLoop& loop : loops_) loop.Post([&loop] { loop.RequestExit(); });
    LinuxEventLoop::SetCurrent(&loops_.front());
    RunMainLoop();
    for (size_t index = 1; scheduler_ && index < loops_.size(); ++index)
      scheduler_->WaitForExit(index);
    for (std::thread& thread : loop_threads_) thread.join();
    worker_threads_.Stop();
    disk_threads_.Stop();
    for (LinuxEventLoop& loop : loops_) loop.Stop();
    LinuxEventLoop::SetCurrent(previous_loop_);
  }

  Status Run(Task<Status> task) override {
    Status status;
    TaskScope scope;
    scope.Spawn([&]() -> Task<> {
      status = co_await task;
      loops_.front().RequestExit();
    });
    RunMainLoop();
    return status;
  }

  Future<int> WaitForStopSignal() override {
    if (!stop_signals_) stop_signals_.emplace();
    return stop_signals_->WaitForSignal();
  }

  std::span<EventLoop* const> GetLoops() override {
    return std::span(loop_pointers_).first(loop_count_);
  }
  std::span<EventLoop* const> GetNetworkLoops() override {
    return loops_.size() > loop_count_ ? std::span(loop_pointers_).subspan(loop_count_)
                                       : GetLoops();
  }
  Disk& GetDisk() override { return *disk_; }
  Network& GetNetwork() override { return *network_; }

  Result<std::unique_ptr<KeyValueStore>> OpenKeyValueStore(std::string directory,
                                                           KeyValueOptions options) override {
    return OpenRocksDbStore(*this, directory, options, GetBlockingDisk(),
                            faults_ ? faults_->GetRocksDbFileSystem() : nullptr);
  }

  Timestamp GetWallTime() override {
    timespec time{};
    clock_gettime(CLOCK_REALTIME, &time);
    return {.seconds = time.tv_sec, .nanoseconds = static_cast<uint32_t>(time.tv_nsec)};
  }

  void PostWork(Callback work) override { worker_threads_.Post(std::move(work)); }

  void ExitWithError(const Status& error) override {
    spdlog::critical("{}", error.message());
    spdlog::default_logger()->flush();
    if (exit_handler_) exit_handler_(error);
    std::_Exit(EXIT_FAILURE);
  }

  void SetExitHandler(std::function<void(const Status&)> handler) override {
    exit_handler_ = std::move(handler);
  }

 private:
  void RunMainLoop() {
    if (scheduler_) {
      scheduler_->StartLoop(0);
      scheduler_->WaitForExit(0);
    } else {
      loops_.front().Run();
    }
  }

  BlockingDisk& GetBlockingDisk() { return faults_ ? faults_->GetDisk() : plain_disk_; }

  const std::shared_ptr<FaultInjector> faults_;
  const size_t loop_count_;  // The network loops follow.
  std::vector<LinuxEventLoop> loops_;
  std::vector<EventLoop*> loop_pointers_;
  std::unique_ptr<LoopScheduler> scheduler_;
  std::vector<std::thread> loop_threads_;  // Without a scheduler.
  ThreadPool worker_threads_;
  ThreadPool disk_threads_;
  BlockingDisk plain_disk_;
  const std::unique_ptr<Disk> disk_;
  const std::unique_ptr<Network> network_;
  EventLoop* const previous_loop_;
  std::optional<StopSignalHandler> stop_signals_;
  std::function<void(const Status&)> exit_handler_;
};

}  // namespace

Result<std::unique_ptr<LinuxEnvironment>> LinuxEnvironment::Create(
    const LinuxEnvironmentOptions& options) {
  if (options.loop_count == 0 || options.worker_count == 0) {
    return Status(ErrorCode::kInvalidArgument, "loop_count and worker_count must be at least 1");
  }
  ConfigureProcess();
  auto network = HIVEFS_TRY(CreateTlsNetwork(options.credential_path));
  return std::make_unique<ThreadedEnvironment>(options, std::move(network));
}

}  // namespace hivefs
