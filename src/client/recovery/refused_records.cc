#include "client/recovery/refused_records.h"

#include "client/recovery/lost_and_found.h"
#include "client/recovery/retry_delay.h"

namespace hivefs {
namespace {

Task<Status> TryExport(ExportSession& session, JournalId journal, const RefusedRecords& refused) {
  HIVEFS_CO_TRY(co_await session.Register());
  UnappliedRecords unapplied{.journal = journal,
                             .records = CopyRecordsAfter(refused.records, {}),
                             .follows_gap = refused.follows_gap};
  co_return co_await ExportFiles(session, GenerateExportName(journal), std::move(unapplied));
}

}  // namespace

Task<> ExportRefusedRecords(Environment& environment, ShardRouter& router, Journal& journal,
                            RefusedRecords refused) {
  for (int attempt_index = 0;; ++attempt_index) {
    ExportSession session(environment, router, journal, {journal.GetId(), journal.GetMountEpoch()});
    const Status status = co_await TryExport(session, journal.GetId(), refused);
    co_await session.Close();
    if (status.ok()) co_return;
    co_await SleepBeforeRetry(status.WithContext("export of refused records"), attempt_index);
  }
}

}  // namespace hivefs
