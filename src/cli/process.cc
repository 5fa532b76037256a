#include "cli/process.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <array>

#include "fault/injector.h"
#include "io/posix_file.h"

// From jemalloc, which sanitizer builds do not link.
extern "C" [[gnu::weak]] int mallctl(const char*, void*, size_t*, void*, size_t);  // NOLINT

namespace hivefs {
namespace {

// What the child of Daemonize needs at NotifyReady.
struct DaemonDescriptors {
  FileDescriptor ready_pipe;
  FileDescriptor log_file;
  FileDescriptor null_device;
};

DaemonDescriptors& GetDaemonDescriptors() {
  static DaemonDescriptors descriptors;
  return descriptors;
}

[[noreturn]] void ExitWhenChildIsReady(pid_t child, const FileDescriptor& ready_pipe) {
  char byte = 0;
  if (read(ready_pipe.get(), &byte, 1) == 1) _exit(0);
  int wait_status = 0;
  waitpid(child, &wait_status, 0);
  _exit(WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 1);
}

// Runs before the constructors of libraries, which already allocate.
[[gnu::used, gnu::section(".preinit_array")]] constexpr void (*kDisableHugePages)() = [] {
  syscall(SYS_prctl, PR_SET_THP_DISABLE, 1UL, 0UL, 0UL, 0UL);
};

}  // namespace

void EnableHugePages() { prctl(PR_SET_THP_DISABLE, 0UL, 0UL, 0UL, 0UL); }

void RetainFreedMemory() {
  ssize_t decay_ms = 60'000;
  if (mallctl != nullptr)
    mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof(decay_ms));
}

Status RunInEnvironment(const Config& config,
                        const std::function<Task<Status>(LinuxEnvironment&)>& main,
                        size_t network_loop_count) {
  const auto injector = HIVEFS_TRY(CreateFaultInjector(config.fault_directory));
  const auto environment = HIVEFS_TRY(LinuxEnvironment::Create({
      .loop_count = config.event_loop_count.value_or(1),
      .network_loop_count = network_loop_count,
      .worker_count = config.worker_thread_count.value_or(1),
      .credential_path = config.credential_path,
      .fault_injector = injector,
  }));
  return environment->Run(main(*environment));
}

Status RunWithPool(const std::string& config_path,
                   const std::function<Task<Status>(Environment&, ShardRouter&)>& main,
                   Duration connect_timeout, Status* minority_error) {
  return RunWithPool(HIVEFS_TRY(LoadConfig(config_path)), main, connect_timeout, minority_error);
}

Status RunWithPool(const Config& config,
                   const std::function<Task<Status>(Environment&, ShardRouter&)>& main,
                   Duration connect_timeout, Status* minority_error) {
  // A command reports unreachable nodes in its own output.
  if (spdlog::get_level() == spdlog::level::info) spdlog::set_level(spdlog::level::err);
  return RunInEnvironment(config, [&](Environment& environment) -> Task<Status> {
    const auto endpoint = RpcEndpoint::Create(environment);
    const auto router = HIVEFS_CO_TRY(co_await ShardRouter::Connect(
        *endpoint, config.node_addresses, GetTime() + connect_timeout, minority_error));
    co_return co_await main(environment, *router);
  });
}

Status Daemonize(const std::string& log_path) {
  DaemonDescriptors& descriptors = GetDaemonDescriptors();
  descriptors.log_file = HIVEFS_TRY(OpenDescriptor(log_path, O_WRONLY | O_CREAT | O_APPEND));
  descriptors.null_device = HIVEFS_TRY(OpenDescriptor("/dev/null", O_RDONLY));
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return Status::FromErrno(errno, "pipe2");
  const FileDescriptor read_end(pipe_ends[0]);
  descriptors.ready_pipe = FileDescriptor(pipe_ends[1]);
  const pid_t child = fork();
  if (child < 0) return Status::FromErrno(errno, "fork");
  if (child > 0) {
    descriptors = {};
    ExitWhenChildIsReady(child, read_end);
  }
  return {};
}

void NotifyReady() {
  sd_notify(0, "READY=1");
  const DaemonDescriptors descriptors = std::exchange(GetDaemonDescriptors(), {});
  if (!descriptors.ready_pipe.IsOpen()) return;
  // Not earlier: autofs blocks access to the mount point from outside the automounter's process
  // group.
  setsid();
  dup2(descriptors.null_device.get(), STDIN_FILENO);
  dup2(descriptors.log_file.get(), STDOUT_FILENO);
  dup2(descriptors.log_file.get(), STDERR_FILENO);
  if (write(descriptors.ready_pipe.get(), "1", 1) != 1) {
    spdlog::warn("the parent process exited before this daemon was ready");
  }
}

}  // namespace hivefs
