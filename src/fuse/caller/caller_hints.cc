#include "fuse/caller/caller_hints.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>
#include <optional>
#include <sstream>
#include <thread>

#include "fuse/caller/caller_descriptors.h"
#include "fuse/caller/caller_state.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

// Calls of Linux 6.13, which have the same numbers on each architecture.
constexpr int64_t kSetXattrAtNumber = 463;
constexpr int64_t kRemoveXattrAtNumber = 466;

struct SystemCall {
  int64_t number = -1;
  std::array<uint64_t, 6> arguments{};
};

std::optional<SystemCall> ReadSystemCall(pid_t thread_id, int max_attempt_count = 1000) {
  std::string line;
  // The thread has sent its request, but may not be asleep yet.
  for (int attempt = 0; attempt < max_attempt_count; ++attempt) {
    const Result<std::string> contents =
        ReadFileContents(fmt::format("/proc/{}/syscall", thread_id));
    line = contents.ok() ? *contents : "";
    if (!line.starts_with("running")) break;
    std::this_thread::sleep_for(100us);
  }
  std::istringstream fields(line);
  SystemCall call;
  fields >> call.number >> std::hex;
  for (uint64_t& argument : call.arguments) fields >> argument;
  // A thread without a program counter belongs to the kernel. If it is a worker of io_uring, it
  // shows the call that its creator was in.
  uint64_t stack_pointer = 0;
  uint64_t program_counter = 0;
  fields >> stack_pointer >> program_counter;
  return fields && program_counter != 0 ? std::optional(call) : std::nullopt;
}

bool IsWriteWithoutFlags(int64_t call_number) {
  constexpr std::array kCallNumbers{SYS_write,   SYS_writev,   SYS_pwrite64,
                                    SYS_pwritev, SYS_sendfile, SYS_splice};
  return std::ranges::count(kCallNumbers, call_number) > 0;
}

// The result is absent unless the thread sleeps in a read or a write of the file of `call`.
std::optional<PositionUse> ReadSynchronousPositionUse(DirectCall call) {
  const std::optional<SystemCall> system_call = ReadSystemCall(call.thread_id, 1);
  if (!system_call) return std::nullopt;
  const auto& [number, arguments] = *system_call;
  bool uses_position = true;
  switch (number) {
    case SYS_read:
    case SYS_readv:
    case SYS_write:
    case SYS_writev:
      break;
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2:
      uses_position = arguments[3] == kFilePositionOffset;
      break;
    default:
      return std::nullopt;
  }
  if (!IsDescriptorOf(call.thread_id, static_cast<int>(arguments[0]), call.inode)) {
    return std::nullopt;
  }
  return uses_position ? PositionUse::kAdvanced : PositionUse::kNone;
}

// Returns the offset of a write without RWF_APPEND, which may be kFilePositionOffset.
std::optional<uint64_t> FindWriteOffset(const SystemCall& call) {
  switch (call.number) {
    case SYS_write:
    case SYS_writev:
      return kFilePositionOffset;
    case SYS_pwritev2:
      if ((call.arguments[5] & RWF_APPEND) != 0) return std::nullopt;
      [[fallthrough]];
    case SYS_pwrite64:
    case SYS_pwritev:
      return call.arguments[3];
    default:
      return std::nullopt;
  }
}

bool HasKernelFrame(pid_t thread_id, std::initializer_list<const char*> function_names) {
  const Result<std::string> stack = ReadFileContents(fmt::format("/proc/{}/stack", thread_id));
  return stack.ok() && std::ranges::any_of(function_names, [&stack](const char* name) {
           return stack->find(name) != std::string::npos;
         });
}

// /proc/TID/syscall still shows a completed call while the thread runs the task work of io_uring on
// its way back to user space. Only the kernel stack tells the two states apart. On a kernel whose
// functions have other names, the result is false.
bool IsExecutingWriteOrTruncation(pid_t thread_id) {
  return HasKernelFrame(thread_id,
                        {"sys_write", "sys_pwrite", "do_writev", "do_pwritev", "sys_ftruncate"});
}

// Returns the entries that may have started `call`. Those of earlier calls can be among them.
std::vector<RingEntry> FindMatchingEntries(const FileOffsets& offsets, DirectCall call) {
  std::vector<RingEntry> entries;
  for (const RingEntry& entry : offsets.ring_entries) {
    const uint64_t offset =
        entry.UsesPosition() ? entry.position.value_or(call.offset) : entry.offset;
    if (entry.is_write == call.is_write && offset == call.offset) entries.push_back(entry);
  }
  const auto has_other_size = [&call](const RingEntry& entry) {
    const uint64_t size = entry.size.value_or(call.size);
    return size < call.size || (size > call.size && call.size < kMinContinuedRequestBytes);
  };
  // A partly unmapped buffer shortens a request, so the size only selects among several entries.
  if (!std::ranges::all_of(entries, has_other_size)) std::erase_if(entries, has_other_size);
  return entries;
}

uint64_t GetMaxCallSize(const std::vector<RingEntry>& entries) {
  uint64_t size = entries.empty() ? UINT64_MAX : 0;
  for (const RingEntry& entry : entries) size = std::max(size, entry.size.value_or(UINT64_MAX));
  return size;
}

// Returns the address of the path that `call` creates, if it is a mkdir, mknod, symlink or link.
std::optional<uint64_t> FindCreatedPath(const SystemCall& call) {
  switch (call.number) {
#ifdef SYS_mkdir
    case SYS_mkdir:
    case SYS_mknod:
      return call.arguments[0];
    case SYS_symlink:
    case SYS_link:
#endif
    case SYS_mkdirat:
    case SYS_mknodat:
      return call.arguments[1];
    case SYS_symlinkat:
      return call.arguments[2];
    case SYS_linkat:
      return call.arguments[3];
    default:
      return std::nullopt;
  }
}

std::optional<std::string> ReadPath(pid_t thread_id, uint64_t address) {
  const Result<FileDescriptor> memory =
      OpenDescriptor(fmt::format("/proc/{}/mem", thread_id), O_RDONLY);
  if (!memory.ok()) return std::nullopt;
  // A read beyond the path's last page could fault in a mapping of this mount.
  std::string path;
  const auto page_size = static_cast<uint64_t>(getpagesize());
  while (path.find('\0') == std::string::npos) {
    const uint64_t offset = address + path.size();
    std::string part(page_size - offset % page_size, '\0');
    if (path.size() >= PATH_MAX ||
        pread(memory->get(), part.data(), part.size(), static_cast<off_t>(offset)) <= 0) {
      return std::nullopt;
    }
    path += part;
  }
  path.resize(path.find('\0'));
  return path;
}

// Returns the addresses of the source path and the target path, if `call` is a rename.
std::optional<std::pair<uint64_t, uint64_t>> FindRenamedPaths(const SystemCall& call) {
#ifdef SYS_rename
  if (call.number == SYS_rename) return std::pair(call.arguments[0], call.arguments[1]);
#endif
  if (call.number != SYS_renameat && call.number != SYS_renameat2) return std::nullopt;
  return std::pair(call.arguments[1], call.arguments[3]);
}

// Returns "" if the path cannot be read.
std::string ReadLastComponent(pid_t thread_id, uint64_t address) {
  std::string path = ReadPath(thread_id, address).value_or("");
  while (path.ends_with('/')) path.pop_back();
  return path.substr(path.rfind('/') + 1);
}

}  // namespace

LookupPurpose ReadLookupPurpose(pid_t thread_id, const std::string& name) {
  const std::optional<SystemCall> call = ReadSystemCall(thread_id);
  if (!call) return LookupPurpose::kUnknown;
  const std::optional<uint64_t> address = FindCreatedPath(*call);
  if (!address) return LookupPurpose::kOther;
  std::optional<std::string> path = ReadPath(thread_id, *address);
  if (!path) return LookupPurpose::kUnknown;
  while (path->ends_with('/')) path->pop_back();
  return ("/" + *path).ends_with("/" + name) ? LookupPurpose::kCreation : LookupPurpose::kOther;
}

PositionHint ReadPositionUse(DirectCall call) {
  if (const auto use = ReadSynchronousPositionUse(call)) return {*use, {call.offset}};
  const bool is_ring_worker = ReadThreadFile(call.thread_id, "comm").starts_with("iou-");
  const FileOffsets offsets = ReadFileOffsets(call.thread_id, call.inode);
  const std::vector<RingEntry> entries = FindMatchingEntries(offsets, call);
  // A file that is registered with a ring needs no descriptor, so all may be of other handles.
  const bool may_lack_descriptor =
      call.has_other_handle && std::ranges::any_of(entries, [](const RingEntry& entry) {
        return entry.UsesPosition() && !entry.position;
      });
  const auto positions = may_lack_descriptor ? std::set<uint64_t>() : offsets.positions;
  if (!positions.empty() && !positions.contains(call.offset)) return {};
  if (entries.empty() && !is_ring_worker) return {PositionUse::kAdvanced, positions};
  const bool may_be_explicit = !std::ranges::all_of(entries, &RingEntry::UsesPosition);
  if (may_be_explicit && std::ranges::none_of(entries, &RingEntry::UsesPosition)) {
    // The caller of read(2) or write(2) may not have been asleep at the first attempt.
    return {ReadSynchronousPositionUse(call).value_or(PositionUse::kNone), positions};
  }
  PositionHint hint{PositionUse::kNotAdvanced, positions, GetMaxCallSize(entries)};
  if (!offsets.positions.contains(call.offset)) hint.use = PositionUse::kUnknown;
  if (offsets.positions.empty() && !may_be_explicit) hint.possible_positions = {call.offset};
  return hint;
}

bool MayBeInRename(pid_t thread_id) {
  const std::optional<SystemCall> call = ReadSystemCall(thread_id);
  return !call || FindRenamedPaths(*call);
}

// Only the kernel stack shows the rename of a worker of io_uring, or of a 32-bit program.
std::optional<RenameCall> ReadRenameCall(pid_t thread_id) {
  const std::optional<SystemCall> call = ReadSystemCall(thread_id);
  const auto paths = call ? FindRenamedPaths(*call) : std::nullopt;
  if (!paths && !HasKernelFrame(thread_id, {"renameat2"})) return std::nullopt;
  if (HasKernelFrame(thread_id, {"path_parentat"})) return std::nullopt;  // The walk to a parent.
  if (!paths) return RenameCall();
  const RenameCall rename{
      .source_name = ReadLastComponent(thread_id, paths->first),
      .target_name = ReadLastComponent(thread_id, paths->second),
      .is_no_replace = call->number == SYS_renameat2 && call->arguments[4] == RENAME_NOREPLACE};
  return rename.source_name.empty() || rename.target_name.empty() ? RenameCall() : rename;
}

CallKind ReadCallKind(pid_t thread_id) {
  const std::optional<SystemCall> call = ReadSystemCall(thread_id);
  if (!call) return CallKind::kUnknown;
  switch (call->number) {
#ifdef SYS_open
    case SYS_open:
    case SYS_creat:
    case SYS_mkdir:
    case SYS_mknod:
    case SYS_utime:
    case SYS_utimes:
    case SYS_rmdir:
    case SYS_link:
    case SYS_symlink:
    case SYS_unlink:
    case SYS_rename:
#endif
    case SYS_openat:
    case SYS_openat2:
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_linkat:
    case SYS_symlinkat:
    case SYS_unlinkat:
    case SYS_renameat:
    case SYS_renameat2:
    case SYS_setxattr:
    case SYS_lsetxattr:
    case SYS_removexattr:
    case SYS_lremovexattr:
      return CallKind::kPathChange;
    case SYS_fsetxattr:
    case SYS_fremovexattr:
      return CallKind::kDescriptorChange;
    case kSetXattrAtNumber:
    case kRemoveXattrAtNumber:  // With AT_EMPTY_PATH, only the path's content tells.
      return (call->arguments[2] & AT_EMPTY_PATH) == 0 ? CallKind::kPathChange : CallKind::kOther;
#ifdef SYS_futimesat
    case SYS_futimesat:
#endif
    case SYS_utimensat:
      return call->arguments[1] == 0 ? CallKind::kDescriptorChange : CallKind::kPathChange;
    case SYS_ftruncate:
      return CallKind::kFtruncate;
    case SYS_pwritev2:
    case SYS_io_submit:
      return CallKind::kWrite;
    default:
      return IsWriteWithoutFlags(call->number) ? CallKind::kWrite : CallKind::kOther;
  }
}

// The system call does not tell, because overlayfs reads a directory's times inside an open. The
// stack is that of the request only once the thread has slept, which ReadSystemCall waits for.
bool IsInPermissionCheck(pid_t thread_id) {
  constexpr int kMaxAttemptCount = 3;
  return ReadSystemCall(thread_id, kMaxAttemptCount) &&
         HasKernelFrame(thread_id, {" fuse_permission+"});
}

AppendFlag ReadAppendFlag(pid_t thread_id) {
  constexpr uint64_t kNoAppendBit = 0x20;  // RWF_NOAPPEND of Linux 6.9.
  const std::optional<SystemCall> call = ReadSystemCall(thread_id);
  if (!call) return AppendFlag::kMayAppend;
  const auto& [number, arguments] = *call;
  if (number == SYS_pwritev2) {
    if ((arguments[5] & kNoAppendBit) != 0) return AppendFlag::kNoAppend;
    return (arguments[5] & RWF_APPEND) != 0 ? AppendFlag::kMayAppend : AppendFlag::kNone;
  }
  return IsWriteWithoutFlags(number) ? AppendFlag::kNone : AppendFlag::kMayAppend;
}

bool IsInCallWithOffset(OffsetRequest request) {
  const std::optional<SystemCall> call = ReadSystemCall(request.thread_id);
  if (!call || request.is_truncation != (call->number == SYS_ftruncate)) return false;
  const auto descriptor =
      ReadDescriptorState(request.thread_id, static_cast<int>(call->arguments[0]), request.inode);
  // With either flag, io_uring can write from the submitter's thread.
  if (!descriptor || (descriptor->flags & (O_DIRECT | O_NONBLOCK)) != 0) return false;
  auto offset = request.is_truncation ? call->arguments[1] : FindWriteOffset(*call);
  if (offset == kFilePositionOffset) offset = descriptor->position;
  return offset == request.offset && IsExecutingWriteOrTruncation(request.thread_id);
}

uint64_t ReadOpenFlags(pid_t thread_id) {
  const SystemCall call = ReadSystemCall(thread_id).value_or(SystemCall());
  switch (call.number) {
#ifdef SYS_open
    case SYS_creat:
      return O_CREAT | O_WRONLY | O_TRUNC;
    case SYS_open:
      return call.arguments[1];
#endif
    case SYS_openat:
    case SYS_open_by_handle_at:
      return call.arguments[2];
    case SYS_openat2: {
      uint64_t flags = 0;  // The first field of struct open_how.
      const auto memory = OpenDescriptor(fmt::format("/proc/{}/mem", thread_id), O_RDONLY);
      const auto address = static_cast<off_t>(call.arguments[2]);
      return memory.ok() && pread(memory->get(), &flags, sizeof(flags), address) > 0 ? flags : 0;
    }
    default:
      return 0;
  }
}

bool IsInSynchronousAppend(pid_t thread_id, bool has_append_mode) {
  const std::optional<SystemCall> call = ReadSystemCall(thread_id);
  if (!call || call->number == SYS_splice) return false;  // The kernel counts no splice.
  if (call->number != SYS_pwritev2) return has_append_mode && IsWriteWithoutFlags(call->number);
  return has_append_mode || (call->arguments[5] & RWF_APPEND) != 0;
}

std::optional<uint64_t> ReadWriteCallCount(pid_t thread_id) {
  constexpr std::string_view kLabel = "syscw: ";
  const std::string text = ReadThreadFile(thread_id, "io");
  const size_t index = text.find(kLabel);
  if (index == std::string::npos) return std::nullopt;
  return std::strtoull(text.c_str() + index + kLabel.size(), nullptr, 10);
}

// A 32-bit program has other numbers, and its lseek has that of readv.
InodeLockUse ReadInodeLockUse(pid_t thread_id) {
  const std::optional<SystemCall> call = ReadSystemCall(thread_id);
  if (!call) return InodeLockUse::kUnknown;
  switch (call->number) {
#ifdef SYS_open
    case SYS_utime:
    case SYS_utimes:
#endif
    case SYS_lseek:
    case SYS_setxattr:
    case SYS_lsetxattr:
    case SYS_fsetxattr:
    case SYS_removexattr:
    case SYS_lremovexattr:
    case SYS_fremovexattr:
    case SYS_utimensat:
      return InodeLockUse::kHeld;
    case SYS_ioctl: {
      const auto command = static_cast<uint32_t>(call->arguments[1]);
      const bool sets_flags = command == FS_IOC_SETFLAGS || command == FS_IOC_FSSETXATTR;
      return sets_flags ? InodeLockUse::kHeld : InodeLockUse::kUnknown;
    }
#ifdef SYS_open
    case SYS_open:
    case SYS_access:
    case SYS_stat:
    case SYS_lstat:
#endif
    case SYS_openat:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_fstat:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_read:
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
      return InodeLockUse::kNone;
    default:
      return InodeLockUse::kUnknown;
  }
}

bool MayHoldLease(pid_t thread_id) {
  std::error_code error;
  std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", thread_id), error);
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const Result<std::string> contents = ReadFileContents(entry->path());
    const bool is_closed = contents.status().ToErrno() == ENOENT;
    if (contents.ok() ? contents->find(" LEASE ") != std::string::npos : !is_closed) return true;
  }
  return static_cast<bool>(error);
}

bool IsReadingOtherFile(pid_t thread_id, InodeId inode) {
  constexpr std::array kCallNumbers{SYS_read,    SYS_readv,  SYS_pread64,  SYS_preadv,
                                    SYS_preadv2, SYS_splice, SYS_sendfile, SYS_copy_file_range};
  const std::optional<SystemCall> call = ReadSystemCall(thread_id, 1);
  if (!call || std::ranges::count(kCallNumbers, call->number) == 0) return false;
  // A stacked filesystem, such as overlayfs, reads `inode` through a file with another number.
  if (HasKernelFrame(thread_id, {" ovl_", " backing_file_"})) return false;
  const auto descriptor = static_cast<int>(call->arguments[call->number == SYS_sendfile ? 1 : 0]);
  return IsDescriptorOfOtherFile(thread_id, descriptor, inode);
}

}  // namespace hivefs
