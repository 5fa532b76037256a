#pragma once

#include <memory>
#include <string>
#include <vector>

#include "async/semaphore.h"
#include "async/task.h"
#include "base/buffer.h"
#include "client/inodes/filesystem_types.h"
#include "client/kernel/kernel_file_cache.h"
#include "client/kernel/kernel_name_cache.h"
#include "io/environment.h"
#include "protocol/control_host_status.h"
#include "protocol/posix_acl.h"
#include "protocol/snapshot_id.h"

namespace hivefs {

struct HostComponents;
class SnapshotReader;

// One mounted host, with inode-based operations that mirror the low-level FUSE interface. It
// belongs to the main loop. Status::ToErrno gives an application's error.
//
// The caller checks permissions, clears set-ID bits at writes, and serializes changes of one
// directory as the kernel does. One that its InterruptFlag has cancelled changes nothing, and needs
// no serialization. An operation's task is destroyed only just before the Filesystem. Destruction
// without Shutdown equals a crash of the process.
//
// Inode ids are never reused, so there are no lookup counts. One that no longer exists gives
// ESTALE.
//
// A namespace or attribute change is durable on return, except on a file that is open for writing
// (Create included), where Flush or Sync makes it so.
class Filesystem {
 public:
  // Connects, recovers the journal and starts its replay, which continues in the background.
  static Task<Result<std::unique_ptr<Filesystem>>> Start(Environment& environment,
                                                         FilesystemOptions options);
  explicit Filesystem(std::unique_ptr<HostComponents> host);
  ~Filesystem();

  // `cache` stays valid until it is replaced; nullptr detaches it.
  void SetKernelNameCache(KernelNameCache* cache);
  void SetKernelFileCache(KernelFileCache* cache);
  // Each change calls `get_mode`, except a write, which has O_DSYNC instead.
  void SetSyncModeSource(std::function<SyncMode()> get_mode);
  KernelInodeTable& GetKernelInodeTable();
  SnapshotReader& GetSnapshotReader();
  // Returns a source for CopyFileRange. `inode` is a regular file of `snapshot`.
  std::shared_ptr<FileContent> OpenSnapshotContent(SnapshotId snapshot, const Inode& inode);
  // Completes once all earlier changes are committed in the hive. If an eviction, a refusal or
  // journal damage has kept some from that, it fails with EIO until AcknowledgeLoss.
  Task<Status> Drain();
  // Makes Drain and the next rename of `inode` fail, for mapped stores that the host cannot apply.
  void RecordDiscardedStores(InodeId inode);
  void AcknowledgeLoss();
  // Exports the files whose chunks the journal's disk keeps failing to read, without those chunks.
  void ExportUnreadableFiles();
  // Closes all handles, drains, and releases all ownerships and locks. The caller bounds the wait.
  Task<Status> Shutdown();
  HostStatus GetHostStatus();
  // How often an eviction or a refusal has cost this mount some ownerships.
  uint64_t GetLossCount() const;
  // Returns kRootProject if `inode` cannot be read.
  Task<ProjectId> FindProject(InodeId inode);
  // Reports the limits and usage of `project`, if that has limits.
  Task<Result<FilesystemSpace>> GetSpace(ProjectId project = kRootProject);

  // Names.
  Task<Result<EntryReply>> Lookup(InodeId parent, std::string name);
  // mknod and mkdir; `mode` includes the file type.
  Task<Result<EntryReply>> MakeNode(Caller caller, InodeId parent, std::string name, uint32_t mode,
                                    uint64_t device = 0);
  Task<Result<EntryReply>> MakeSymlink(Caller caller, InodeId parent, std::string name,
                                       std::string target);
  Task<Result<EntryReply>> Link(InodeId inode, InodeId parent, std::string name,
                                InterruptFlag interrupt = nullptr, NameConditions conditions = {});
  Task<Status> Unlink(InodeId parent, std::string name, InterruptFlag interrupt = nullptr,
                      NameConditions conditions = {});
  Task<Status> RemoveDirectory(InodeId parent, std::string name, InterruptFlag interrupt = nullptr,
                               NameConditions conditions = {});
  Task<Status> Rename(InodeId parent, std::string name, InodeId new_parent, std::string new_name,
                      RenameMode mode = RenameMode::kReplace, InterruptFlag interrupt = nullptr,
                      NameConditions conditions = {});
  // Lists up to `max_count` entries after `cookie` (0 at the start), dot names included. An empty
  // result is the end. Directories need no handle, and the kernel must not cache listings.
  Task<Result<std::vector<ListedEntry>>> ReadDirectory(InodeId directory, uint64_t cookie,
                                                       size_t max_count, bool with_attributes);
  Task<Status> SyncDirectory(InodeId directory);
  // Returns what the host last knew, for a PermissionCheck.
  Task<Result<InodePermissions>> GetKnownPermissions(InodeId inode);
  // Returns where the host last saw `directory`, if it is in its cache and has a name.
  std::optional<DirectoryLocation> FindKnownLocation(InodeId directory) const;
  // Returns the path of `directory` below the root. Concurrent renames can make it wrong.
  Task<Result<std::string>> GetDirectoryPath(InodeId directory);
  // Returns what each of `names` refers to, without reading those inodes.
  Task<Result<std::vector<ResolvedName>>> ResolveNames(InodeId directory,
                                                       std::vector<std::string> names);

  // Attributes.
  Task<Result<AttributeReply>> GetAttributes(InodeId inode);
  // Returns the attributes of a directory of which the host has leased only the permissions. Its
  // times and link count may be outdated, and the kernel must not cache them.
  std::optional<AttributeReply> FindLeasedPermissions(InodeId directory);
  Task<Result<Inode>> GetInodeState(InodeId inode);  // With its xattrs.
  Task<Result<AttributeReply>> SetAttributes(Caller caller, InodeId inode, AttributeChange change);
  Task<Result<std::string>> ReadSymlink(InodeId inode);
  Task<Result<std::string>> GetXattr(InodeId inode, std::string name);
  Task<Result<std::vector<std::string>>> ListXattrs(InodeId inode);
  // setxattr and removexattr. A POSIX ACL keeps the mode in step. Only the kernel knows the
  // caller's groups and capabilities, so it decides `derivation.clears_set_group_id`.
  Task<Status> ChangeXattr(Caller caller, InodeId inode, XattrChange change,
                           AttributeDerivation derivation = {});
  // Returns the ACLs that the host last knew for `inode`, if it is in its cache.
  std::optional<AclValues> FindKnownAcls(InodeId inode) const;

  // Regular files. `flags` are those of open(2). If another host has just created the name and
  // O_EXCL is not set, Create opens a file of the caller's user id. Otherwise it fails with
  // ESTALE, so that the kernel looks the name up again and checks the permissions.
  Task<Result<CreateReply>> Create(Caller caller, InodeId parent, std::string name, uint32_t mode,
                                   int flags);
  Task<Result<OpenReply>> Open(Caller caller, InodeId inode, int flags,
                               TruncationQuery will_truncate = {});
  // Returns fewer than `length` bytes only at the end of the file.
  Task<Result<BufferList>> Read(FileHandleId handle, uint64_t offset, size_t length);
  Result<FileState> GetFileState(InodeId inode);
  // Adopts other hosts' changes of an open file.
  Task<Status> RefreshFile(InodeId inode);
  // The kernel sends the parts of a large direct write concurrently. Those of a possible append
  // keep their order if each calls this on arrival, and holds the result during its Write.
  Task<Result<Semaphore::Permit>> LockAppends(FileHandleId handle, bool may_append);
  // Writes all of `data`, or fails.
  Task<Status> Write(FileHandleId handle, uint64_t offset, Buffer data, WriteFlags flags = {});
  // States that no further request of an earlier write call on this file will arrive.
  void EndAppend(FileHandleId handle);
  // close(2): makes the file's changes durable, and ends the fcntl locks of `lock_owner`.
  Task<Status> Flush(FileHandleId handle, uint64_t lock_owner = 0);
  // Ends the handle, and its flock and open-file-description locks.
  Task<> Release(FileHandleId handle);
  Task<Status> Sync(FileHandleId handle);
  // `mode` has the FALLOC_FL_ flags.
  Task<Status> Allocate(FileHandleId handle, int mode, uint64_t offset, uint64_t length,
                        InterruptFlag interrupt = nullptr, ChangePreparation prepare = nullptr);
  // `whence` is SEEK_DATA or SEEK_HOLE.
  Task<Result<uint64_t>> Seek(FileHandleId handle, uint64_t offset, int whence);
  // Returns the number of bytes copied.
  Task<Result<uint64_t>> CopyFileRange(CopyRange range, InterruptFlag interrupt = nullptr,
                                       ChangePreparation prepare = nullptr);

  // Locks. TestLock returns a conflicting lock, whose pid is 0 if it is on another host.
  Task<Result<std::optional<FileLock>>> TestLock(FileHandleId handle, FileLock lock);
  Task<Status> SetLock(Caller caller, FileHandleId handle, FileLock lock, bool wait);

  // The result may be outdated.
  Task<Result<Attributes>> GetKnownAttributes(InodeId inode);

 private:
  // Counts one operation.
  HostComponents& BeginOperation();

  std::unique_ptr<HostComponents> host_;
};

}  // namespace hivefs
