#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>

#include "client/kernel/kernel_grants.h"

namespace hivefs {

// kCreation is the lookup of the name that mkdir, mknod, symlink or link is about to create. If it
// finds an entry, the call fails with EEXIST. If it fails, the kernel does not repeat the call.
enum class LookupPurpose : uint8_t { kUnknown, kCreation, kOther };

// Chooses the node of each directory in a reply (docs/development/kernel.md). It does no I/O.
//
// The kernel keeps one entry for each directory node, and moves it when a lookup finds the node
// under another parent. During a rename between two directories that move fails with ESTALE, and
// the kernel repeats the call once. Unless the mount has moved the entry in between, the repeated
// call gets a new node, which needs no move. The old node is retired: it serves the processes that
// hold it, and nothing about it is cached.
class DirectoryNodes {
 public:
  using EntryKey = KernelGrants::EntryKey;

  explicit DirectoryNodes(KernelInodeTable& nodes) : nodes_(nodes) {}

  // True if the kernel may have the current node of `directory` under a parent other than `parent`.
  bool NeedsMove(InodeId directory, KernelNodeId parent) const;
  // Like KernelInodeTable::AddLookup, for a reply that gives `thread` the entry `key`.
  KernelNodeId AddLookup(pid_t thread, InodeId directory, const EntryKey& key, TimePoint now,
                         LookupPurpose purpose = LookupPurpose::kUnknown);
  // A thread's move has succeeded if its next request is on the moved node.
  void RecordRequest(pid_t thread, KernelNodeId node);
  // The thread's call gets ESTALE, so its only repetition must not try a move.
  void RecordRefusal(pid_t thread, TimePoint now);
  // True if the thread's call may have got ESTALE, from the mount or from a move.
  bool MayBeRepeatingCall(pid_t thread, TimePoint now) const;
  // A request of `thread` has waited for `delay`, so its call may last that much longer.
  void RecordCallDelay(pid_t thread, Duration delay);
  void RecordCallEnd(pid_t thread);
  void RecordRename(const EntryKey& source, const EntryKey& target, bool is_exchange);
  void RecordCrossDirectoryRename(TimePoint now) { last_rename_time_ = now; }
  void RemoveNode(KernelNodeId node);

  // True if the kernel may have `node` elsewhere than under `name` in the directory `parent`.
  bool MayBeMisplaced(KernelNodeId node, InodeId parent, const std::string& name) const;
  // Returns the time of the first call since the location of `node` was last known.
  TimePoint RecordMisplacement(KernelNodeId node, TimePoint now);
  // The thread's next lookup tries a move, even if its call is a repetition.
  void ForgetMove(pid_t thread) { moves_.erase(thread); }
  // Returns the node that `thread` alone may have moved, or 0.
  KernelNodeId FindUnconfirmedMove(pid_t thread) const;
  // The kernel has that node in the directory `parent`.
  void ResolveMove(pid_t thread, InodeId parent);
  // True if the attributes of `directory` must not be cached. After a failed move into it, the
  // repeated call then sends a request before it takes any lock.
  bool IsMoveTarget(KernelNodeId directory, TimePoint now) const;
  // Returns the node whose move may have failed just before the current request of `thread`, or 0.
  // `key` is that request's entry, if it is a LOOKUP.
  KernelNodeId FindFailedMove(pid_t thread, const EntryKey& key) const;

  // Returns 0 unless `key` is the entry of a directory.
  KernelNodeId FindNode(const EntryKey& key) const;
  // Returns the last known entry of `node`. Its parent is 0 if there is none.
  EntryKey FindEntry(KernelNodeId node) const;
  // Returns the directories whose last known entry is in `parent`.
  std::vector<KernelNodeId> ListChildren(KernelNodeId parent) const;
  // Returns each name under which the kernel may have the current node of `directory`.
  std::set<std::string> ListPossibleNames(InodeId directory) const;
  // Returns the last known path of `node` below the root, unless it passes through a retired node.
  std::optional<std::string> FindPath(KernelNodeId node) const;

 private:
  struct Location {
    EntryKey key;
    std::optional<pid_t> sole_mover;
    TimePoint misplacement_time = kNoDeadline;
    std::set<EntryKey> move_targets;  // Of the unconfirmed moves.

    bool MayHaveMoved() const { return !move_targets.empty(); }
  };
  struct Move {
    KernelNodeId node;  // 0 once no request can confirm a move.
    EntryKey target;
    TimePoint time;
    bool has_call_ended = false;
    KernelNodeId unresolved_node;
    KernelNodeId replied_node;
    uint64_t request_count = 0;  // Of the thread, since that reply.
    bool follows_revalidation = false;
  };

  void RemoveExpiredMoves(TimePoint now);
  void SetLocation(KernelNodeId node, const EntryKey& key);
  bool MayBeAncestor(KernelNodeId ancestor, KernelNodeId node) const;
  bool TryMove(pid_t thread, KernelNodeId node, const EntryKey& target, TimePoint now,
               LookupPurpose purpose);

  KernelInodeTable& nodes_;
  absl::flat_hash_map<KernelNodeId, Location> locations_;
  std::map<EntryKey, KernelNodeId> entries_;
  std::map<pid_t, Move> moves_;  // The last of each thread, which tries no other meanwhile.
  std::optional<TimePoint> last_rename_time_;  // Of a local rename between two directories.
};

}  // namespace hivefs
