#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "io/posix_file.h"

namespace hivefs {

// A background process, addressed through a pidfd so that a reused pid is never signalled.
class DaemonProcess {
 public:
  // Runs this program with `arguments` in a new session, with its output appended to `log_path`,
  // and returns when it reports readiness through $NOTIFY_SOCKET. After a timeout it keeps running.
  static Status Start(const std::vector<std::string>& arguments, const std::string& pid_path,
                      const std::string& log_path, Duration timeout);
  // Returns the process of `pid_path` if it still runs, with the recorded start time.
  static std::optional<DaemonProcess> Find(const std::string& pid_path);

  pid_t pid() const { return pid_; }
  void SendSignal(int signal_number) const;
  // True once all of its threads have exited and closed their files.
  bool WaitForExit(Duration timeout) const;
  bool IsPaused() const;

 private:
  explicit DaemonProcess(pid_t pid);

  pid_t pid_;
  FileDescriptor descriptor_;
};

// Runs a program from $PATH to completion.
Status RunProgram(const std::vector<std::string>& arguments);

}  // namespace hivefs
