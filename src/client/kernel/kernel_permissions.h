#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "client/kernel/kernel_inode_table.h"
#include "client/kernel/pending_replies.h"
#include "protocol/inode.h"

namespace hivefs {

// Returns the st_blksize of a reply. No other reply has the result for a `marker` other than 0.
uint32_t GetBlockSize(uint32_t mode, uint8_t marker = 0);

// The mode and owners of each node in the kernel (docs/development/kernel.md). It does no I/O.
//
// A permission check sends GETATTR, and then reads the node, not the reply. The kernel discards
// that reply after an overlapping invalidation, write or other reply. So a GETATTR may be answered,
// and attributes may be granted, only if AreInstalled.
class KernelPermissions {
 public:
  // The reply to a change. The kernel never discards it, and applies it under a node's lock.
  struct ChangeReply {
    std::shared_ptr<const SentReply> reply;
    KernelNodeId locked_node;
    // Set if `locked_node` is the changed node, and different from that of its last change. While
    // all other replies are discarded, the node shows it from when the kernel applies this one.
    uint8_t marker = 0;
  };

  // True if `node` has the permissions of `attributes`, and no reply can restore others.
  bool AreInstalled(KernelNodeId node, const Attributes& attributes);
  // Returns the S_IFMT bits, or 0 if the kernel lacks `node`.
  uint32_t GetFileType(KernelNodeId node) const;
  // Returns a number that changes with the permissions of `node`.
  uint32_t GetVersion(KernelNodeId node) const;

  // One of these precedes each reply with `attributes`. `parent` is set if they are in an entry.
  void RecordReply(KernelNodeId node, const Attributes& attributes, KernelNodeId parent = {});
  // Returns the marker for the reply.
  uint8_t RecordChangeReply(KernelNodeId node, const Attributes& attributes, ChangeReply change);
  // Returns the last change of `node`, if it has a marker and may be unapplied.
  std::optional<ChangeReply> FindMarkedChange(KernelNodeId node);
  // The mount cannot read the marker, or a reply may overwrite it.
  void RemoveMarker(KernelNodeId node);
  // The kernel has applied the attributes of `reply`.
  void ConfirmChange(KernelNodeId node, const SentReply& reply) {
    RemoveAppliedChanges(node, &reply);
  }
  // Returns the `locked_node` of a ChangeReply that can restore earlier permissions, or 0.
  KernelNodeId FindConflictingChange(KernelNodeId node);
  // The kernel has the permissions of `version`, and discards the earlier replies.
  void ConfirmVersion(KernelNodeId node, uint32_t version);
  // For FORGET. Unless it `is_last`, an earlier reply can create the node again.
  void ForgetNode(KernelNodeId node, bool is_last);
  void RemoveAppliedChanges();

  // Like !AreInstalled, but false if only a reply to this host's change is unconfirmed.
  bool LacksRemoteChange(KernelNodeId node, const Attributes& attributes) const;
  static constexpr uint32_t kFormerGroup = UINT32_MAX;  // No valid user id.
  // For a request under the lock of `node`. Returns the earlier owners that its caller may have
  // seen in the kernel, and kFormerGroup if it may have seen an earlier group.
  std::set<uint32_t> TakeFormerOwners(KernelNodeId node);
  bool HasFormerOwners(KernelNodeId node) const { return former_owners_.contains(node); }

  // The kernel checks a removal or a link under the lock of its directory, and then waits for the
  // lock of the file. So the permissions can change long before the request arrives.

  // For a request under the lock of `directory`. Returns false if its check cannot have seen the
  // owner `uid` on `node`.
  bool MayHaveSeenOwner(KernelNodeId node, uint32_t uid, KernelNodeId directory);
  // Likewise. Returns false if the check has seen `current`, and the latest ACL, on `directory`.
  bool MayHaveSeenOtherPermissions(KernelNodeId directory, pid_t thread, const Attributes& current);
  void RecordAclChange(KernelNodeId node);
  // The later checks of `thread` see the last reply about `node`.
  void RecordCheckingThread(KernelNodeId node, pid_t thread);

 private:
  using ModeAndOwners = std::array<uint32_t, 3>;

  struct Node {
    ModeAndOwners permissions{};  // Of the last reply.
    uint32_t version = 0;
    bool is_installed = true;
    bool has_one_reply = true;
    uint8_t last_marker = 0;
    // Set by a change, until the next request under the lock. Each thread but this one, which may
    // be 0, can have checked earlier permissions.
    std::optional<pid_t> current_thread;
  };
  struct Change : ChangeReply {
    ModeAndOwners permissions{};
    uint32_t version = 0;  // What it installs; 0 if an earlier reply may be applied after it.
  };

  void RemoveAppliedChanges(KernelNodeId node, const SentReply* applied_reply = nullptr);

  absl::flat_hash_map<KernelNodeId, Node> nodes_;
  absl::flat_hash_map<KernelNodeId, std::vector<Change>> changes_;  // Oldest first.
  absl::flat_hash_map<KernelNodeId, std::set<uint32_t>> former_owners_;
  // For each former owner, the directory whose lock has had a holder since the change, or 0.
  absl::flat_hash_map<KernelNodeId, std::map<uint32_t, KernelNodeId>> former_removers_;
};

}  // namespace hivefs
