#include "cluster/process_control.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <thread>

#include "cluster/daemon_process.h"
#include "config/paths.h"

namespace hivefs {
namespace {

constexpr size_t kMaxConcurrentActions = 64;
constexpr Duration kStartTimeout = 180s;
constexpr Duration kStopTimeout = 45s;
constexpr Duration kKillTimeout = 120s;

void SignalTargets(const ClusterTargets& targets, int signal_number) {
  for (const ClusterTarget& target : targets) {
    if (const auto process = DaemonProcess::Find(target.GetPidPath())) {
      process->SendSignal(signal_number);
    }
  }
}

// Changes if the target's disk is wiped or restored while it is stopped.
std::string GetDiskFingerprint(const ClusterTarget& target) {
  struct stat attributes{};
  for (const char* name : {"/journal", "/node.stamp", "/disk-0/node.stamp"}) {
    if (stat((target.GetStateDirectory() + name).c_str(), &attributes) == 0) break;
  }
  return fmt::format("{}.{:09}", attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
}

std::string GetFingerprintPath(const ClusterTarget& target) {
  return target.GetPidPath() + ".disk";
}

Status RecordDiskFingerprint(const ClusterTarget& target) {
  if (!PathExists(target.GetFaultDirectory()) || PathExists(GetFingerprintPath(target))) return {};
  return ReplaceFileContents(GetFingerprintPath(target), GetDiskFingerprint(target));
}

// A later power cut must not undo the previous process's unsynced writes on a different disk.
Status DiscardUndoLogOfReplacedDisk(const ClusterTarget& target) {
  const Result<std::string> fingerprint = ReadFileContents(GetFingerprintPath(target));
  if (!fingerprint.ok()) return {};
  std::error_code error;
  if (*fingerprint != GetDiskFingerprint(target)) {
    std::filesystem::remove_all(target.GetFaultDirectory() + "/undo", error);
  }
  if (!error) std::filesystem::remove(GetFingerprintPath(target), error);
  return error ? Status::FromErrno(error.value(), target.GetFaultDirectory()) : Status();
}

Status WaitForExit(const ClusterTargets& targets, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const ClusterTarget& target : targets) {
    const auto process = DaemonProcess::Find(target.GetPidPath());
    if (process && !process->WaitForExit(deadline - std::chrono::steady_clock::now())) {
      return MakeError(ErrorCode::kTimeout, "{} (pid {}) has not exited after {} s",
                       target.GetName(), process->pid(), timeout / 1s);
    }
  }
  return ForEachTarget(targets, RecordDiskFingerprint);
}

// A killed mount's thread can wait in the kernel for a request that nobody will answer. The open
// descriptor makes the unmount itself fail, so only the connection ends.
Status AbortFuseConnection(const ClusterTarget& host) {
  const auto process = DaemonProcess::Find(host.GetPidPath());
  if (!process || process->WaitForExit(100ms)) return {};
  const Result<FileDescriptor> mount_root = OpenDescriptor(host.GetMountPath(), O_PATH);
  if (mount_root.ok()) umount2(host.GetMountPath().c_str(), MNT_FORCE);
  return {};
}

bool HasStaleMount(const ClusterTarget& host) {
  struct statfs information{};
  return statfs(host.GetMountPath().c_str(), &information) != 0 && errno != ENOENT;
}

// Detaches the mount of a host whose process has exited.
Status RemoveStaleMount(const ClusterTarget& host) {
  while (HasStaleMount(host)) {
    HIVEFS_TRY(RunProgram({"fusermount3", "-u", "-z", host.GetMountPath()}));
  }
  return {};
}

Status StartTarget(const ClusterTarget& target) {
  for (const std::string& path : {target.GetLogPath(), target.GetPidPath()}) {
    HIVEFS_TRY(CreateLocalDirectories(GetParentPath(path)));
  }
  // Serializes concurrent starts of one target, which would overwrite its pid file.
  const FileDescriptor lock = HIVEFS_TRY(OpenDescriptor(target.GetLogPath(), O_RDONLY | O_CREAT));
  if (flock(lock.get(), LOCK_EX) != 0) return Status::FromErrno(errno, target.GetLogPath());
  if (DaemonProcess::Find(target.GetPidPath())) return {};
  HIVEFS_TRY(DiscardUndoLogOfReplacedDisk(target));

  std::vector<std::string> arguments{"node", "run"};
  if (target.IsHost()) {
    // `hivefs mount` replaces a stale mount, and never exposes the directory beneath it.
    if (!HasStaleMount(target)) HIVEFS_TRY(CreateLocalDirectories(target.GetMountPath()));
    HIVEFS_TRY(CreateLocalDirectories(target.GetStateDirectory()));
    arguments = {"mount", target.GetMountPath(), "--foreground"};
  }
  arguments.insert(arguments.end(), {"--config", target.GetConfigPath()});
  return DaemonProcess::Start(arguments, target.GetPidPath(), target.GetLogPath(), kStartTimeout);
}

Status TerminateTargets(const ClusterTargets& targets) {
  SignalTargets(targets, SIGTERM);
  const Status exited = WaitForExit(targets, kStopTimeout);
  if (exited.ok()) return {};
  spdlog::warn("{}; sending SIGKILL", exited.message());
  return KillTargets(targets);
}

}  // namespace

Status ForEachTarget(const ClusterTargets& targets,
                     const std::function<Status(const ClusterTarget&)>& action) {
  std::vector<Status> outcomes(targets.size());
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(targets.size(), kMaxConcurrentActions)) {
    threads.emplace_back([&] {
      for (size_t index = next_index++; index < targets.size(); index = next_index++) {
        outcomes[index] = action(targets[index]).WithContext(targets[index].GetName());
      }
    });
  }
  threads.clear();
  for (const Status& outcome : outcomes) HIVEFS_TRY(outcome);
  return {};
}

Status StartTargets(const ClusterTargets& targets) {
  HIVEFS_TRY(ForEachTarget(FilterTargets(targets, TargetKind::kNode), StartTarget));
  return ForEachTarget(FilterTargets(targets, TargetKind::kHost), StartTarget);
}

Status StopTargets(const ClusterTargets& targets) {
  const ClusterTargets hosts = FilterTargets(targets, TargetKind::kHost);
  SignalTargets(targets, SIGCONT);
  // Every step runs even if an earlier one fails, so that as little as possible is left behind.
  const std::array outcomes{TerminateTargets(hosts), ForEachTarget(hosts, RemoveStaleMount),
                            TerminateTargets(FilterTargets(targets, TargetKind::kNode))};
  for (const Status& outcome : outcomes) HIVEFS_TRY(outcome);
  return {};
}

Status KillTargets(const ClusterTargets& targets) {
  SignalTargets(targets, SIGKILL);
  HIVEFS_TRY(ForEachTarget(FilterTargets(targets, TargetKind::kHost), AbortFuseConnection));
  return WaitForExit(targets, kKillTimeout);
}

Status PauseTargets(const ClusterTargets& targets) {
  SignalTargets(targets, SIGSTOP);
  for (const ClusterTarget& target : targets) {
    const auto process = DaemonProcess::Find(target.GetPidPath());
    while (process && !process->IsPaused() && !process->WaitForExit(1ms)) {
      process->SendSignal(SIGSTOP);
    }
  }
  return {};
}

Status ResumeTargets(const ClusterTargets& targets) {
  SignalTargets(targets, SIGCONT);
  return {};
}

}  // namespace hivefs
