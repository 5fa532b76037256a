#include <linux/fuse.h>

#include "fuse/names/name_reply.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

// Shows a link count of 2 for each node, unless it fails.
struct LinkedNodeAccess final : NodeAccess {
  Future<PathTarget> RefreshPath(const NodePath& path) override {
    return MakeReadyFuture(fails ? PathTarget{}
                                 : PathTarget{InodeId{path.node.value}, {.link_count = 2}});
  }

  bool fails = false;
};

// Sends no request, and counts the calls of InvalidateAttributes.
class InvalidationCountingDevice final : public FuseDevice {
 public:
  ssize_t ReadMessage(std::span<const iovec> /*segments*/) override { return -1; }
  Future<> WaitUntilReadable() override { return MakeReadyFuture(Unit{}); }
  ssize_t WriteMessage(std::span<const iovec> /*segments*/) override {
    ++invalidation_count;
    return has_nodes ? 0 : -1;
  }
  Future<int> SendNotifications(std::vector<FuseNotification> /*notifications*/) override {
    return MakeReadyFuture(0);
  }
  NodeAccess& GetNodeAccess() override { return access; }

  LinkedNodeAccess access;
  int invalidation_count = 0;
  bool has_nodes = true;
};

using NameCoherenceLinksTest = OpenFileFixture<SimulationTest>;

// The kernel would decrement that count to 0, although the file keeps a name.
TEST_F(NameCoherenceLinksTest, NoReplyInstallsALinkCountOfOneDuringARemoval) {
  CommitFile(0, "/kept", "content");
  RunOnHost(0, [](SimulatedMount& mount) -> Task<Status> {
    Filesystem& filesystem = mount.filesystem();
    const InodeId inode = HIVEFS_CO_TRY(co_await mount.ResolvePath("/kept")).inode;
    const EntryReply link = HIVEFS_CO_TRY(co_await filesystem.Link(inode, kRootInode, "removed"));
    InvalidationCountingDevice device;
    NameCoherence names(filesystem, device, {.is_open_file = [](KernelNodeId) { return false; }});
    const KernelNodeId root{kRootInode.value};
    constexpr pid_t kRemovingThread = 1;
    constexpr pid_t kOtherThread = 2;
    NameReply lookup(names, {FUSE_LOOKUP, kRemovingThread, root});
    const KernelNodeId node = lookup.AddLookup(link);
    lookup.GrantEntry(node, link);

    const auto remove_name = [&](InodeId) { return filesystem.Unlink(kRootInode, "removed"); };
    HIVEFS_CO_TRY(co_await names.links.RemoveLink({FUSE_UNLINK, kRemovingThread, root},
                                                  {root, "removed"},
                                                  std::make_shared<InterruptState>(), remove_name));

    // No later request of kRemovingThread has confirmed the kernel's decrement.
    const EntryReply kept = HIVEFS_CO_TRY(co_await filesystem.Lookup(kRootInode, "kept"));
    EXPECT_EQ(kept.target.attributes.link_count, 1U);
    device.invalidation_count = 0;
    NameReply(names, {FUSE_GETATTR, kOtherThread, node}).GrantEntry(node, {.target = kept.target});
    EXPECT_EQ(device.invalidation_count, 1);
    NameReply(names, {FUSE_LOOKUP, kOtherThread, root}).GrantEntry(node, kept);
    EXPECT_EQ(device.invalidation_count, 2);
    co_return Status();
  });
}

TEST_F(NameCoherenceLinksTest, UnreadableCountPermitsARemovalOnlyIfTheKernelLacksTheNode) {
  CommitFile(0, "/kept", "content");
  RunOnHost(0, [](SimulatedMount& mount) -> Task<Status> {
    Filesystem& filesystem = mount.filesystem();
    const InodeId inode = HIVEFS_CO_TRY(co_await mount.ResolvePath("/kept")).inode;
    const EntryReply link = HIVEFS_CO_TRY(co_await filesystem.Link(inode, kRootInode, "removed"));
    InvalidationCountingDevice device;
    device.access.fails = true;
    NameCoherence names(filesystem, device, {.is_open_file = [](KernelNodeId) { return false; }});
    for (const bool has_nodes : {true, false}) {
      device.has_nodes = has_nodes;
      NameReply lookup(names, {FUSE_LOOKUP, /*thread=*/1, kRootNode});
      lookup.GrantEntry(lookup.AddLookup(link), link);
      bool is_removed = false;
      const auto remove_name = [&](InodeId) {
        is_removed = true;
        return filesystem.Unlink(kRootInode, "removed");
      };
      NameReply removal(names, {FUSE_UNLINK, /*thread=*/1, kRootNode});
      const Status status =
          co_await removal.RemoveEntry("removed", std::make_shared<InterruptState>(), remove_name);
      EXPECT_EQ(status.ToErrno(), has_nodes ? ESTALE : 0);
      EXPECT_EQ(is_removed, !has_nodes);
    }
    co_return Status();
  });
}

}  // namespace
}  // namespace hivefs
