#include "client/recovery/refused_records.h"

#include "client/push/registration.h"
#include "client/recovery/lost_and_found.h"
#include "client/recovery/retry_delay.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kUnregisterTimeout = 1s;

Task<Status> TryExport(ExportSession& session, JournalId journal, const RefusedRecords& refused) {
  ShardRouter& router = session.GetRouter();
  const RegisterRequest request{.mount = session.GetMountId(), .exported_journal = journal};
  HIVEFS_CO_TRY(co_await RegisterWithShards(router, request));
  UnappliedRecords unapplied{.journal = journal,
                             .records = CopyRecordsAfter(refused.records, {}),
                             .follows_gap = refused.follows_gap};
  HIVEFS_CO_TRY(co_await ExportFiles(session, GenerateExportName(journal), std::move(unapplied)));
  // A shard that misses this request notices the departure by a timeout.
  co_await CallShards(router, router.GetShardMap()->metadata_shards,
                      UnregisterRequest{request.mount}, GetTime() + kUnregisterTimeout);
  co_return Status();
}

}  // namespace

Task<> ExportRefusedRecords(Environment& environment, ShardRouter& router, Journal& journal,
                            RefusedRecords refused) {
  for (int attempt_index = 0;; ++attempt_index) {
    ExportSession session(environment, router, journal,
                          {GenerateJournalId(), journal.GetMountEpoch()});
    const Status status = co_await TryExport(session, journal.GetId(), refused);
    if (status.ok()) co_return;
    co_await SleepBeforeRetry(status.WithContext("export of refused records"), attempt_index);
  }
}

}  // namespace hivefs
