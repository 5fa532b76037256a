#pragma once

#include <functional>
#include <set>

#include "async/notifier.h"
#include "client/push/record_pipeline.h"
#include "client/push/registration.h"

namespace hivefs {

struct JournalContents;
struct RefusedRecords;

// Ownerships that a running mount has lost, together with their uncommitted changes.
struct OwnershipLoss {
  bool is_total = false;  // The mount is fenced, and has lost all ownerships and locks.
  std::set<InodeId> inodes;
  // Directories that stay owned, but whose entries in the hive differ from the host's.
  std::set<InodeId> parents;
};

// Keeps a RecordPipeline able to commit (docs/administration/host-recovery.md). It starts the
// replay, salvages an evicted, outdated or damaged journal, and exports files that cannot commit.
class JournalSupervisor {
 public:
  // No record may be appended for a lost ownership after `on_loss` has returned.
  JournalSupervisor(Environment& environment, ShardRouter& router, RecordPipeline& pipeline,
                    uint64_t memory_bytes, std::function<void(const OwnershipLoss&)> on_loss)
      : environment_(environment),
        router_(router),
        pipeline_(pipeline),
        memory_bytes_(memory_bytes),
        on_loss_(std::move(on_loss)) {}

  // Gives the pipeline its first session before it suspends. Then registers with all shards,
  // waiting about a second at most for unavailable ones. The replay continues in the background,
  // and so does a salvage that takes long.
  // `start_time` is that of the mount, before it has read the journal.
  Task<Status> Start(TimePoint start_time = GetTime());
  // Whether changes from before this journal's creation may be in another journal of the host whose
  // mount does not answer. It asks the shards only while Journal::WatchesOtherJournals.
  Task<Result<bool>> HasUnreachableChanges();
  // Ends Journal::HasLostChanges, and the errors for the other mounts that are unreachable now.
  void AcknowledgeLoss();

 private:
  RegisterRequest MakeRegisterRequest() const;
  void CreateSession(uint64_t salvaged_record_count);
  void StartShards(ShardRegistrations registrations);
  Task<> RecordCompleteRegistration();
  Task<Result<ListOtherMountsReply>> ListOtherMounts();
  Task<Status> AcknowledgeUnreachableMounts();
  Task<> ReportReplay(size_t record_count, TimePoint start_time);
  Task<> HandleRefusal(RefusedRecords refused);
  Task<> SalvageWhenFenced();
  // With `delays_reads`, reads of the inodes that the records change wait for the salvage.
  Task<> Salvage(JournalContents contents, bool delays_reads);

  Environment& environment_;
  ShardRouter& router_;
  RecordPipeline& pipeline_;
  Journal& journal_ = pipeline_.journal();
  const uint64_t memory_bytes_;
  const std::function<void(const OwnershipLoss&)> on_loss_;
  std::vector<uint64_t> mount_nonces_;
  Notifier salvage_ended_;
  bool is_acknowledging_ = false;
  Notifier acknowledgement_ended_;
  TaskScope scope_;
};

}  // namespace hivefs
