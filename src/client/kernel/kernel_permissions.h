#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <array>
#include <set>
#include <vector>

#include "client/kernel/node_table.h"
#include "client/kernel/pending_replies.h"
#include "protocol/inode.h"

namespace hivefs {

// The mode and owners of each node in the kernel (docs/kernel.md). This class does no I/O.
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
  };

  // True if `node` has the permissions of `attributes`, and no reply can restore others.
  bool AreInstalled(KernelNodeId node, const Attributes& attributes);
  // Returns the S_IFMT bits, or 0 if the kernel lacks `node`.
  uint32_t GetFileType(KernelNodeId node) const;
  // Returns a number that changes with the permissions of `node`.
  uint32_t GetVersion(KernelNodeId node) const;

  // One of these precedes each reply with `attributes`. `parent` is set if they are in an entry.
  void RecordReply(KernelNodeId node, const Attributes& attributes, KernelNodeId parent = {});
  void RecordChangeReply(KernelNodeId node, const Attributes& attributes, ChangeReply change);
  // Returns the `locked_node` of a ChangeReply that can restore earlier permissions, or 0.
  KernelNodeId FindConflictingChange(KernelNodeId node);
  // The kernel has the permissions of `version`, and discards the earlier replies.
  void ConfirmVersion(KernelNodeId node, uint32_t version);
  // For FORGET. Unless it `is_last`, an earlier reply can create the node again.
  void ForgetNode(KernelNodeId node, bool is_last);
  void RemoveAppliedChanges();

  // For a node that the mount cannot verify. A GETATTR that starts after an invalidation installs
  // the permissions itself, since only later replies can overtake it. The repetition of a refused
  // call is known to start that late.
  enum class Verdict : uint8_t { kInvalidateAndRefuse, kRefuse, kAnswer };
  Verdict AdmitUnverifiedRequest(KernelNodeId node, pid_t thread);

 private:
  using ModeAndOwners = std::array<uint32_t, 3>;

  struct Node {
    ModeAndOwners permissions{};  // Of the last reply.
    uint32_t version = 0;
    bool is_installed = true;
    bool has_one_reply = true;
  };
  struct Change : ChangeReply {
    ModeAndOwners permissions{};
    uint32_t version = 0;  // What it installs; 0 if an earlier reply may be applied after it.
  };

  void RemoveAppliedChanges(KernelNodeId node);

  absl::flat_hash_map<KernelNodeId, Node> nodes_;
  absl::flat_hash_map<KernelNodeId, std::vector<Change>> changes_;  // Oldest first.
  absl::flat_hash_map<KernelNodeId, std::set<pid_t>> refused_threads_;
};

}  // namespace hivefs
