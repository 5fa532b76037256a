#include <linux/fuse.h>

#include "fuse/names/name_reply.h"
#include "unit/client/open_file_fixture.h"

namespace hivefs {
namespace {

struct ReadOnlyCallInspector final : CallerInspector {
  Future<CallKind> GetCallKind(pid_t /*thread_id*/) override {
    return MakeReadyFuture(CallKind::kOther);
  }
};

// Sends no request. No notification completes, as if a thread held the directory's lock.
struct LockedDirectoryDevice final : FuseDevice {
  ssize_t ReadMessage(std::span<const iovec> /*segments*/) override { return -1; }
  Future<> WaitUntilReadable() override { return MakeReadyFuture(Unit{}); }
  ssize_t WriteMessage(std::span<const iovec> /*segments*/) override { return 0; }
  Future<int> SendNotifications(std::vector<FuseNotification> /*notifications*/) override {
    return notification_results.emplace_back().GetFuture();
  }
  CallerInspector& GetCallerInspector() override { return inspector; }

  std::vector<Promise<int>> notification_results;
  ReadOnlyCallInspector inspector;
};

class NameCoherenceWalksTest : public OpenFileFixture<SimulationTest> {
 protected:
  // Returns the time until a GETATTR that awaits the expiry of a name gets ESTALE. Beside it, other
  // requests make `call_count` consecutive hive calls.
  Duration MeasureRefusalDelay(int call_count, Duration call_duration) {
    CommitFile(0, "/removed", "content");
    Duration delay{};
    RunOnHost(0, [&](SimulatedMount& mount) -> Task<Status> {
      Filesystem& filesystem = mount.filesystem();
      LockedDirectoryDevice device;
      NameCoherence names(filesystem, device,
                          {.count_requests = [](KernelNodeId) { return 1; },
                           .is_open_file = [](KernelNodeId) { return false; }});
      const KernelNodeId root{kRootInode.value};
      // Its thread never confirms the reply, so no timeout ends the name.
      NameReply lookup(names, {FUSE_LOOKUP, /*thread=*/1, root});
      const EntryReply entry = HIVEFS_CO_TRY(co_await filesystem.Lookup(kRootInode, "removed"));
      lookup.GrantEntry(lookup.AddLookup(entry), entry);
      HIVEFS_CO_TRY(co_await filesystem.Unlink(kRootInode, "removed"));
      co_await names.RevokeGroup(kRootInode);

      TaskScope scope;
      scope.Spawn([&]() -> Task<> {
        const auto run_call = [&]() -> Task<> { co_await SleepFor(call_duration); };
        for (int index = 0; index < call_count; ++index)
          co_await names.walks.TrackHiveCall(run_call());
      });
      const TimePoint start_time = GetTime();
      const Status status =
          co_await names.walks.RemoveOutdatedNames({FUSE_GETATTR, /*thread=*/2, root});
      EXPECT_EQ(status.ToErrno(), ESTALE);
      delay = GetTime() - start_time;
      co_return Status();
    });
    return delay;
  }
};

TEST_F(NameCoherenceWalksTest, StalledHiveCallRestartsTheLockTimeout) {
  EXPECT_NEAR(MeasureRefusalDelay(/*call_count=*/1, 15s) / 1ms, 25'000, 100);
}

TEST_F(NameCoherenceWalksTest, ShortHiveCallsDoNotRestartTheLockTimeout) {
  EXPECT_NEAR(MeasureRefusalDelay(/*call_count=*/150, 100ms) / 1ms, 10'000, 100);
}

}  // namespace
}  // namespace hivefs
