#pragma once

#include "client/filesystem.h"
#include "client/kernel/directory_nodes.h"
#include "fuse/names/entry_cache.h"

namespace hivefs {

// Moves the kernel's entry of a directory that another host has renamed, which ".." and getcwd
// use. A failed move makes the kernel repeat a call, and it does so only once. So this class also
// tracks which calls may have been repeated.
class DirectoryMover {
 public:
  DirectoryMover(Filesystem& filesystem, KernelChannel& kernel, EntryCache& entries)
      : filesystem_(filesystem), kernel_(kernel), entries_(entries) {}

  const DirectoryNodes& directories() const { return directories_; }

  // Returns ESTALE, and records that the kernel will repeat the call of `thread`.
  Status RestartCall(pid_t thread, std::string_view reason);
  void RecordRequest(const RequestHeader& request) {
    directories_.RecordRequest(request.thread, request.node);
  }
  void RecordCallDelay(pid_t thread, Duration delay) {
    directories_.RecordCallDelay(thread, delay);
  }
  void RecordCallEnd(pid_t thread) { directories_.RecordCallEnd(thread); }
  void RecordRename(const EntryKey& source, const EntryKey& target, bool is_exchange);
  void ForgetNode(KernelNodeId node) { directories_.RemoveNode(node); }

  // True if `entry` is a directory that the kernel may have under a parent other than `parent`.
  bool NeedsMove(KernelNodeId parent, const EntryReply& entry) const;
  // Returns the node for the directory `entry` in the reply to `request`, and counts the lookup.
  KernelNodeId AddLookup(const RequestHeader& request, const EntryReply& entry,
                         LookupPurpose purpose);
  // Asks /proc why `thread` looks up `name`, which is the moved `directory`.
  Task<LookupPurpose> GetLookupPurpose(pid_t thread, std::string name, InodeId directory);

  // True if the kernel may not have the directory `node` where the host last saw it.
  bool MayBeMisplaced(KernelNodeId node) const;
  // Looks up the new path of `node`. The wait for the kernel's locks is bounded. `thread` awaits
  // the move and may hold such a lock; with 0, any thread may, and with nullopt, no waiting thread
  // does.
  Task<> FollowMove(KernelNodeId node, std::optional<pid_t> thread);
  // Looks up `key`, whose cached entry has another inode. The revalidation of that entry moves no
  // directory, and the caller's next lookup would pass as the repetition of its call.
  Task<> FollowMoveToCachedName(EntryKey key);
  // A reply that gives `key` to `inode` detaches any other directory from `key`, so that its getcwd
  // fails. This follows the move of such a directory in the background.
  void FollowReplacedDirectory(const EntryKey& key, InodeId inode);
  // If the GETATTR, or the LOOKUP of `key`, starts the repetition of a call whose move has failed,
  // this moves the entry before `thread` takes its locks again.
  Task<> RepeatFailedMove(pid_t thread, EntryKey key);
  // Asks the kernel whether the last move of `thread` has succeeded. If so, the thread's next
  // lookup is no repetition of that call.
  Task<> ResolveLastMove(pid_t thread);

 private:
  Filesystem& filesystem_;
  KernelChannel& kernel_;
  EntryCache& entries_;
  KernelInodeTable& nodes_ = filesystem_.GetKernelInodeTable();
  DirectoryNodes directories_{nodes_};
  std::set<KernelNodeId> detached_directories_;  // Each has a task of FollowReplacedDirectory.
  TaskScope tasks_;
};

}  // namespace hivefs
