#pragma once

// The state of a model of Linux's FUSE client. The model talks to the mount only in the wire
// protocol of /dev/fuse, so it makes no assumption about the mount's design.

#include <map>
#include <memory>
#include <set>

#include "async/semaphore.h"
#include "simulation/environment/simulator.h"
#include "simulation/kernel/connection.h"

namespace hivefs::kernel_model {

inline constexpr uint64_t kPageSize = 4096;

using LinuxVersion = std::pair<int, int>;

struct KernelOptions {
  LinuxVersion version{6, 1};
  double preemption_probability = 0;
  LatencyModel preemption_time;
  double race_probability = 0;  // For Kernel::WidenRace.
  uint64_t readahead_page_count = 32;
  size_t min_large_write_bytes = SIZE_MAX;  // With 0, the reads of any requests overlap.
  Duration reclaim_interval = 24h;  // The longest time between two evictions of cached objects.
};

// Bits of Inode::invalid_attributes.
inline constexpr uint32_t kTimeAttributes = 1;
inline constexpr uint32_t kSizeAttribute = 2;
inline constexpr uint32_t kPermissionAttributes = 4;
inline constexpr uint32_t kAllAttributes = 7;

// Starts the message of an EACCES that a directory on the path has caused.
inline constexpr std::string_view kSearchDenied = "search";

// The units of Inode::lock that a writer takes. A reader takes one.
inline constexpr uint64_t kExclusiveLock = 1 << 20;

struct Kernel;
struct Dentry;
struct File;

struct Page {
  uint64_t index = 0;
  std::string bytes = std::string(kPageSize, '\0');
  bool is_cached = true;  // A thread can keep a page that has left the cache.
  bool is_locked = false;
  bool is_up_to_date = false;
  bool is_mapped = false;
  bool is_dirty = false;
  uint64_t unlock_count = 0;
};

// The kernel keeps no unused FUSE inode: the last reference sends FORGET.
struct Inode : std::enable_shared_from_this<Inode> {
  Inode(Kernel& owner, uint64_t id) : kernel(owner), node_id(id) {}
  ~Inode();

  Kernel& kernel;
  const uint64_t node_id;
  uint64_t generation = 0;
  uint64_t lookup_count = 0;
  Semaphore lock{kExclusiveLock};

  fuse_attr attributes{};
  // The kernel discards the attributes of a request that began before this version.
  uint64_t attribute_version = 0;
  TimePoint attribute_expiry;
  uint32_t invalid_attributes = kAllAttributes;
  bool is_size_unstable = false;  // A truncation or an extending cached write is in progress.
  uint64_t truncation_count = 0;  // Only those by this kernel's processes.
  bool has_cached_acl = false;
  bool has_no_capabilities = false;

  std::weak_ptr<Dentry> directory_alias;  // A directory has at most one dentry.
  bool is_removed_directory = false;

  std::map<uint64_t, std::shared_ptr<Page>> pages;
  std::set<uint64_t> writeback_indexes;  // The pages whose WRITE is queued or unanswered.
  bool blocks_writeback = false;
  Status writeback_error;
  uint32_t mapping_count = 0;
  std::vector<std::weak_ptr<File>> mapped_files;  // Those with a writable mapping, oldest first.
};

// The serial number of the parent, and the name.
using DentryKey = std::pair<uint64_t, std::string>;

struct Dentry {
  DentryKey GetKey() const { return {parent->serial_number, name}; }

  uint64_t serial_number = 0;
  std::shared_ptr<Dentry> parent;
  std::string name;
  std::shared_ptr<Inode> inode;  // Null if the name is absent.
  TimePoint expiry;
};

// An open file description. The last reference sends RELEASE, for which nobody waits.
struct File : std::enable_shared_from_this<File> {
  File(std::shared_ptr<Dentry> opened, int open_flags, const fuse_open_out& reply);
  ~File();

  bool IsDirect() const { return (fuse_flags & FOPEN_DIRECT_IO) != 0; }

  const std::shared_ptr<Dentry> dentry;
  Inode& inode;
  const uint32_t flags;
  const uint64_t handle;
  const uint32_t fuse_flags;
  const uint64_t lock_owner;
  bool has_flock = false;
  uint64_t readahead_page_count;
};

// A process with one thread.
struct Process : Thread {
  Kernel& kernel;
  uint64_t lock_owner = 0;
  // For the source of a cached write, which the kernel reads under the page's lock.
  std::function<bool()> is_buffer_unreadable = [] { return false; };
};

struct PageWaiter {
  const Inode& inode;
  const Page& page;
  uint64_t unlock_count = 0;  // Of `page`, at the start of the wait.
  uint64_t sleep_count = 0;   // Of all threads, so it rises with each sleep of one.

  bool IsAsleep() const { return page.unlock_count == unlock_count; }
};

struct Kernel {
  Kernel(Simulator& simulator, std::string name, const KernelOptions& kernel_options);
  ~Kernel() { is_shutting_down = true; }

  bool IsAtLeast(LinuxVersion version) const { return options.version >= version; }
  // True if a read call that finds a later page not up to date keeps its earlier ones, and sleeps.
  bool SleepsWithPages() const { return !IsAtLeast({7, 3}); }
  bool HasCapability(uint32_t flag) const { return (capabilities & flag) != 0; }
  // A preemption between two steps whose race ordinary ones hit too rarely.
  Task<> WidenRace(Duration max_duration) {
    if (options.race_probability > 0 && random.GenerateBool(options.race_probability)) {
      co_await SleepFor(random.GenerateDuration(0s, max_duration));
    }
  }
  // A lock owner is a hash of a kernel address, and the allocator reuses the last one freed.
  uint64_t AllocateLockOwner();
  // Runs the coroutine `function` like a thread of the mount, and returns its result to the mount.
  template <typename Function>
  auto RunMountThread(Function function) {
    const Promise<typename std::invoke_result_t<Function>::Value> result;
    const SimulatedLoop::Activation activation(&loop);
    tasks.Spawn([this, result, function = std::move(function)]() -> Task<> {
      co_await YieldToLoop();
      auto value = co_await function();
      co_await scheduler.AllowPreemption();
      result.SetValue(std::move(value));
    });
    return result.GetFuture();
  }

  // That of the driver, so the kernel serves its caches while the mount's process is paused.
  SimulatedLoop& loop;
  SeededRandom& random;
  const std::string host_name;
  const KernelOptions options;
  bool is_shutting_down = false;  // Destructors send no more requests.
  uint32_t capabilities = 0;      // From the reply to INIT.
  uint64_t attribute_version = 1;
  uint64_t eviction_count = 0;
  uint64_t dentry_count = 0;
  uint64_t page_wait_count = 0;
  uint64_t lock_owner_count = 0;
  std::vector<uint64_t> free_lock_owners;
  // The ids exceed those of all real threads, so that no probe of /proc finds one.
  pid_t last_thread_id = 10'000'000;
  std::map<pid_t, const Thread*> threads;
  std::multiset<pid_t> page_reader_ids;  // Of the threads in a cached read or a page fault.
  std::set<pid_t> ftruncate_ids;         // Of the visible threads in that call.
  std::set<pid_t> truncating_open_ids;   // Of the threads in an open with O_TRUNC.
  std::set<pid_t> permission_check_ids;  // Of the threads in a permission check.
  // The threads that wait to read a locked page.
  std::map<pid_t, PageWaiter> page_waiters;
  // Of the threads in mkdir, symlink or link.
  std::map<pid_t, std::string> created_names;

  ThreadScheduler scheduler;
  std::map<uint64_t, Inode*> inodes;  // By node id.
  Connection connection;
  std::shared_ptr<Dentry> root;
  std::map<DentryKey, std::shared_ptr<Dentry>> dentries;
  std::set<DentryKey> pending_lookups;
  Semaphore rename_lock{1};  // For renames between two directories.
  TaskScope tasks;
};

// Sends a request on `inode`, and waits for the reply.
inline Task<Connection::Reply> CallMount(const Process& process, fuse_opcode opcode,
                                         const Inode& inode, std::string arguments) {
  return process.kernel.connection.SendRequest(process,
                                               {opcode, inode.node_id, std::move(arguments)});
}

}  // namespace hivefs::kernel_model
