#include "fuse/transport/processor_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>

namespace hivefs {

int ProcessorProbe::GetProcessor(pid_t thread_id) {
  constexpr int kProcessorIndex = 37;  // Field 39 of proc_pid_stat(5), counted from field 2.
  std::array<char, 1024> text{};
  if (std::exchange(thread_id_, thread_id) != thread_id) {
    fmt::format_to(text.data(), "/proc/{0}/task/{0}/stat", thread_id);
    file_ = FileDescriptor(open(text.data(), O_RDONLY | O_CLOEXEC));
  }
  if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0) return -1;
  const char* field = std::strrchr(text.data(), ')');
  for (int index = 0; field != nullptr && index < kProcessorIndex; ++index)
    field = std::strchr(field + 1, ' ');
  return field != nullptr ? static_cast<int>(std::strtol(field, nullptr, 10)) : -1;
}

}  // namespace hivefs
