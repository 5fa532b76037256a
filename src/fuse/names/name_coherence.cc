#include "fuse/names/name_coherence.h"

#include <linux/fuse.h>

#include "async/wait.h"
#include "protocol/metadata.h"

namespace hivefs {
namespace {

constexpr Duration kPermissionPollInterval = 3s;

// False for a request that the kernel can send in the background, or while it applies a reply.
bool FollowsAppliedReply(uint32_t opcode) {
  return opcode != FUSE_READ && opcode != FUSE_WRITE && opcode != FUSE_RELEASE &&
         opcode != FUSE_RELEASEDIR && opcode != FUSE_GETXATTR && opcode != FUSE_FORGET &&
         opcode != FUSE_BATCH_FORGET && opcode != FUSE_INTERRUPT;
}

bool ChangesAttributes(uint32_t opcode) {
  return opcode == FUSE_SETATTR || opcode == FUSE_SETXATTR || opcode == FUSE_REMOVEXATTR;
}

// True for a request whose caller holds the lock of its node.
bool HoldsNodeLock(uint32_t opcode) {
  constexpr std::array kOpcodes{FUSE_CREATE, FUSE_MKNOD, FUSE_MKDIR,  FUSE_SYMLINK, FUSE_LINK,
                                FUSE_UNLINK, FUSE_RMDIR, FUSE_RENAME, FUSE_RENAME2};
  return ChangesAttributes(opcode) || std::ranges::count(kOpcodes, opcode) > 0;
}

}  // namespace

NameCoherence::NameCoherence(Filesystem& host_filesystem, FuseDevice& device, Callbacks callbacks)
    : filesystem(host_filesystem),
      kernel(device, nodes),
      walks(filesystem, kernel, entries, moves, std::move(callbacks.count_requests)),
      permissions(filesystem, kernel, entries, moves, std::move(callbacks.reload_file)),
      orphans(filesystem, kernel, moves, permissions.state(), links.state(), reserved_directory,
              walks.open_directories(), std::move(callbacks.is_open_file)) {
  filesystem.SetKernelNameCache(this);
}

void NameCoherence::Stop() {
  filesystem.SetKernelNameCache(nullptr);
  kernel.Stop();
}

Task<> NameCoherence::RevokeGroup(InodeId group) {
  const KernelNodeId node = nodes.GetCurrentNode(GetGroupInode(group));
  co_await entries.RevokeGroup(group, moves.directories().FindEntry(node));
}

void NameCoherence::RecordRequest(const RequestHeader& request) {
  walks.RecordRequest(request);
  if (!FollowsAppliedReply(request.opcode)) return;
  moves.RecordRequest(request);
  if (ChangesAttributes(request.opcode)) moves.RecordCallEnd(request.thread);
  entries.ConfirmReplies(request, HoldsNodeLock(request.opcode));
}

void NameCoherence::ForgetNode(KernelNodeId node, bool is_last) {
  permissions.ForgetNode(node, is_last);
  if (!is_last) return;
  links.state().ForgetNode(node);
  entries.ForgetNode(node);
  moves.ForgetNode(node);
  reserved_directory.ForgetNode(node);
}

Task<> NameCoherence::PollOpenNodes(std::function<std::vector<KernelNodeId>()> list_open_files) {
  std::set<KernelNodeId> polled_nodes;
  const auto poll_node = [&](KernelNodeId node, bool is_directory) -> Task<> {
    if (nodes.IsRetired(node) || !polled_nodes.insert(node).second) co_return;
    // FileCoherence refreshes the known attributes of files.
    if (is_directory) std::ignore = co_await filesystem.RefreshFile(nodes.GetInode(node));
    co_await permissions.InstallKnownPermissions(node);
    polled_nodes.erase(node);
  };
  TaskScope tasks;
  while (true) {
    co_await SleepFor(kPermissionPollInterval);
    for (const KernelNodeId node : list_open_files())
      tasks.Spawn(poll_node(node, /*is_directory=*/false));
    for (const KernelNodeId node : walks.open_directories())
      tasks.Spawn(poll_node(node, /*is_directory=*/true));
  }
}

}  // namespace hivefs
