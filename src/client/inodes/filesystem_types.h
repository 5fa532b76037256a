#pragma once

// The parameters and results of Filesystem.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "async/interrupt.h"
#include "async/task.h"
#include "base/status.h"
#include "chunking/parameters.h"
#include "client/content/append_call.h"
#include "protocol/operations.h"
#include "protocol/permission_check.h"

namespace hivefs {

class DiskChunkCache;
class FileContent;

struct FilesystemOptions {
  std::vector<std::string> node_addresses;
  // By pool: the ShardMap::last_node_id that the administrator knew when adding this host.
  std::map<PoolId, NodeId> last_node_ids;
  std::string journal_path;
  uint64_t journal_size = 900 * kMiB;
  Duration write_wait = 30s;  // How long a writer waits for another host's ownership.
  Duration connect_timeout = 10s;
  bool read_only = false;
  uint64_t memory_bytes = 384 * kMiB;  // For all caches and write buffers.
  // Overrides the pool's parameters, for scale tests. Such content matches no other host's chunks.
  std::optional<ChunkingParameters> chunking;
  bool detects_journal_copies = false;  // A mount sets it; a simulated disk cannot support it.
  Duration stop_timeout{};              // Only reported.
  std::shared_ptr<DiskChunkCache> disk_cache;  // May be null.
};

// The changes of open files that are durable without an fsync: none, creates, or all.
enum class SyncMode : uint8_t { kNone, kDirectories, kAll };

// An open file.
using FileHandleId = Id<struct FileHandleIdTag>;

// The process that makes a request. The kernel has checked its permissions.
struct Caller {
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t umask = 0;       // Applied to a new inode unless the parent has a default ACL.
  InterruptFlag interrupt;  // May be null.
  std::optional<PermissionCheck> permission_check;  // Of a create, an open or a change.
  int32_t thread_id = 0;                            // Only affects the placement of directories.
};

// Deadlines are readings of the main loop's clock. The kernel may cache a result for the time that
// remains when the reply is sent.
struct AttributeReply {
  InodeId inode;
  Attributes attributes;
  TimePoint valid_until;
  InodeId cache_group;
  TimePoint read_time;  // A later revocation ends `valid_until` early, also that of an EntryReply.
  bool is_discarded = false;  // The kernel has been made to discard the attributes.
};

struct EntryReply {
  AttributeReply target;  // Its inode is 0 if the name is absent, which Lookup alone reports.
  TimePoint valid_until;  // Of the name.
  std::string name;
};

struct DirectoryLocation {
  InodeId parent;
  std::string name;
};

struct ResolvedName {
  InodeId inode;  // 0 if the name is absent.
  TimePoint valid_until;
};

// The kernel sends an open with O_TRUNC without that flag, and truncates the file afterwards. This
// tells whether it will. Only an open that would otherwise fail or lack the ownership calls it.
using TruncationQuery = std::function<Future<bool>()>;

struct OpenReply {
  FileHandleId handle;
  bool direct_io = false;  // The handle must bypass the page cache.
};

// What the host knows of a regular file, without a request.
struct FileState {
  uint64_t size = 0;
  bool is_owned = false;
  bool has_locks = false;
};

struct CreateReply {
  EntryReply entry;
  OpenReply file;
};

struct AttributeChange {
  std::optional<uint32_t> permissions;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint64_t> size;  // Also sets the modify time, unless that is given.
  std::optional<Timestamp> access_time;
  std::optional<Timestamp> modify_time;
  bool access_time_is_now = false;
  bool modify_time_is_now = false;
  FileHandleId handle;                    // Of an ftruncate.
  bool clears_set_id_bits = false;        // Unless `permissions` is set.
  bool clears_set_group_id = false;       // See AttributeDerivation.
  std::optional<OwnerIds> checked_owner;  // The same.
};

// Runs under the ownership that then applies a change of content, and may refuse that change.
using ChangePreparation = std::function<Task<Status>()>;

struct WriteFlags {
  int open_flags = 0;         // The current flags of the descriptor: O_APPEND, O_SYNC, O_DSYNC.
  bool is_writeback = false;  // A mapped page; open_flags is ignored.
  bool is_direct = false;     // The kernel has not copied the bytes into its pages.
  // Neither a full pool nor a full journal refuses or delays the write.
  bool ignores_capacity = false;
  // Called under the ownership, just before the change. It overrides O_APPEND, or refuses the
  // write.
  std::function<Task<Result<bool>>()> is_append;
  // May refuse the write. Nothing suspends between this call and the change.
  std::function<Status()> check_caller;
  // Precedes `is_append`. Returns the appending system call if it may have several requests.
  std::function<Task<std::optional<AppendCall>>()> find_append_call;
  Duration queue_time{};  // Counts towards FilesystemOptions::write_wait.
  InterruptFlag interrupt;
  ChangePreparation prepare;
};

struct ListedEntry {
  std::string name;
  InodeId inode;
  uint32_t type = 0;    // The S_IFMT bits.
  uint64_t cookie = 0;  // Resumes the listing after this entry.
  // Set where attributes were requested and known, and never for the dot names.
  std::optional<EntryReply> entry;
};

struct CopyRange {
  FileHandleId source;
  uint64_t source_offset = 0;
  FileHandleId destination;
  uint64_t destination_offset = 0;
  uint64_t length = 0;
  std::shared_ptr<FileContent> snapshot_source;  // If set, it replaces `source`.
};

struct FilesystemSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t inode_count = 0;
  uint64_t free_bytes =
      0;  // Above `available_bytes` if a quota exceeds the free space of the pool.
  uint64_t max_inode_count = 0;  // 0 if there is no limit.
};

}  // namespace hivefs
