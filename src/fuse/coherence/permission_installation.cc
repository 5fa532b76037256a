#include "fuse/coherence/permission_installation.h"

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kPollInterval = 3s;
// The caller of the LOOKUP may hold a lock that the installation needs.
constexpr Duration kLookupTimeout = 250ms;
// A file's path needs the lock of the root, under which link(2) may be checking that file.
constexpr Duration kReloadTimeout = 10s;
constexpr pid_t kNoThread = -1;

Task<bool> ReloadPermissions(FuseContext& context, KernelNodeId node, Attributes expected) {
  if (co_await context.names.ReloadPermissions(node, expected)) co_return true;
  if (!S_ISREG(expected.mode)) co_return false;
  co_return (co_await AwaitFor(kReloadTimeout, context.files.ReloadPermissions(node, expected)))
      .value_or(false);
}

// After an error, the next lookup or poll tries again.
Task<> InstallKnownPermissions(FuseContext& context, KernelNodeId node) {
  const InodeId inode = context.filesystem.GetNodeTable().GetInode(node);
  const Result<Attributes> known = co_await context.filesystem.GetKnownAttributes(inode);
  context.names.DropOutdatedAcls(node);
  if (!known.ok() || !context.names.permissions().LacksRemoteChange(node, *known)) co_return;
  AttributeReply reply{inode, *known};
  std::ignore = co_await InstallPermissions(context, {.thread = kNoThread, .node = node}, reply);
}

}  // namespace

Task<Result<bool>> InstallPermissions(FuseContext& context, NameCoherence::Request request,
                                      AttributeReply& reply) {
  KernelPermissions& permissions = context.names.permissions();
  const KernelNodeId node = request.node;
  while (!permissions.AreInstalled(node, reply.attributes)) {
    const Attributes expected = reply.attributes;
    const uint32_t version =
        HIVEFS_CO_TRY(co_await context.names.PreparePermissions(request, expected));
    if (permissions.AreInstalled(node, expected)) break;
    if (co_await ReloadPermissions(context, node, expected)) {
      permissions.ConfirmVersion(node, version);
      if (!permissions.HasFormerOwners(node)) break;
      co_await context.names.WaitForChecksOfFormerOwners(request);
      // The reply must not restore permissions that have changed during that wait.
      const auto known = co_await context.filesystem.GetKnownAttributes(reply.inode);
      if (!known.ok() || known->HasSamePermissions(expected)) break;
      reply = HIVEFS_CO_TRY(co_await context.filesystem.GetAttributes(reply.inode));
      continue;
    }
    const bool was_discarded = permissions.FindMarkedChange(node).has_value();
    reply = HIVEFS_CO_TRY(co_await context.filesystem.GetAttributes(reply.inode));
    if (!was_discarded && reply.attributes.HasSamePermissions(expected) &&
        permissions.GetVersion(node) == version) {
      co_return permissions.AreInstalled(node, expected);
    }
  }
  co_return true;
}

Task<> InstallEntryPermissions(FuseContext& context, EntryReply& entry) {
  const KernelNodeId node = context.filesystem.GetNodeTable().GetCurrentNode(entry.target.inode);
  co_await AwaitFor(kLookupTimeout, InstallKnownPermissions(context, node));
  entry.valid_until = entry.target.valid_until = {};
  const auto known = co_await context.filesystem.GetKnownAttributes(entry.target.inode);
  if (known.ok()) entry.target.attributes = *known;
}

Task<> PollPermissionsOfOpenNodes(FuseContext& context) {
  const NodeTable& nodes = context.filesystem.GetNodeTable();
  std::set<KernelNodeId> polled_nodes;
  const auto poll_node = [&](KernelNodeId node, bool is_directory) -> Task<> {
    if (nodes.IsRetired(node) || !polled_nodes.insert(node).second) co_return;
    // FileCoherence refreshes the known attributes of files.
    if (is_directory) std::ignore = co_await context.filesystem.RefreshFile(nodes.GetInode(node));
    co_await InstallKnownPermissions(context, node);
    polled_nodes.erase(node);
  };
  TaskScope tasks;
  while (true) {
    co_await SleepFor(kPollInterval);
    for (const KernelNodeId node : context.files.ListOpenNodes()) {
      tasks.Spawn(poll_node(node, /*is_directory=*/false));
    }
    for (const KernelNodeId node : context.names.open_directories()) {
      tasks.Spawn(poll_node(node, /*is_directory=*/true));
    }
  }
}

}  // namespace hivefs
