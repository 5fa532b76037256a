#include "client/recovery/journal_supervisor.h"

#include "client/push/push_session.h"
#include "unit/client/recovery/recovery_fixture.h"

namespace hivefs {
namespace {

class JournalSupervisorTest : public RecoveryFixture {};

TEST_F(JournalSupervisorTest, EvictionsDoNotAccumulateSessions) {
  constexpr size_t kEvictionCount = 5;
  SimulatedProcess& process = GetProcess(0);
  JournalId journal;
  const auto drained = process.Submit([&]() -> Task<Status> {
    const auto endpoint = RpcEndpoint::Create(process);
    const auto router = ShardRouter::Create(*endpoint, *cluster_.router().GetShardMap());
    const RecordPipelineOptions options{"/other-journal", kMinJournalBytes};
    const auto pipeline = HIVEFS_CO_TRY(co_await RecordPipeline::Open(process, *router, options));
    JournalSupervisor supervisor(process, *router, *pipeline, options.memory_bytes,
                                 [](const OwnershipLoss& /*loss*/) {});
    HIVEFS_CO_TRY(co_await supervisor.Start());
    std::vector<std::weak_ptr<PushSession>> evicted_sessions;
    while (evicted_sessions.size() < kEvictionCount) {
      evicted_sessions.push_back(pipeline->session().weak_from_this());
      journal = pipeline->GetMountId().journal;
      co_await SleepFor(6s);
      pipeline->ReportEviction();
      co_await SleepFor(4s);
      EXPECT_NE(pipeline->GetMountId().journal, journal);
    }
    std::erase_if(evicted_sessions, [](const auto& session) { return session.expired(); });
    EXPECT_EQ(evicted_sessions.size(), 1U);
    co_return co_await pipeline->Drain();
  });
  for (size_t count = 0; count < kEvictionCount; ++count) {
    simulator_.RunFor(5s);
    ASSERT_OK(Await(EvictJournalOnAllShards(cluster_.router(), journal, kNoDeadline)));
    simulator_.RunFor(5s);
  }
  ASSERT_OK(Await(drained));
}

}  // namespace
}  // namespace hivefs
