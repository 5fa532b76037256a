#include "audit/snapshot_survey.h"

#include <ranges>
#include <set>

#include "protocol/mirror.h"
#include "protocol/mirror_names.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

using SnapshotsById = std::map<SnapshotId, SurveyedSnapshot>;

// `before` and `after` enclose the shard's report, so a concurrent change explains no difference.
void AddShardReports(const ListSnapshotsReply& before, const ListSnapshotsReply& after,
                     ShardId shard, const std::vector<ShardSnapshotReport>& reports,
                     SnapshotsById& snapshots) {
  std::set<SnapshotId> retained;
  for (const auto& [id, is_deleting, usage] : reports) {
    if (!is_deleting) retained.insert(id);
    if (!snapshots.contains(id)) {
      if (std::ranges::count(before.snapshots, id, &SnapshotInfo::id) > 0 ||
          (id.number > before.last_number && id.number <= after.last_number)) {
        continue;
      }
      snapshots[id] = {.info = {id, fmt::format("unknown-{}", id.number)}, .is_unknown = true};
    }
    snapshots[id].usage.version_count += usage.version_count;
    snapshots[id].usage.extent_bytes += usage.extent_bytes;
  }
  for (const SnapshotInfo& earlier : before.snapshots) {
    const auto later = snapshots.find(earlier.id);
    if (earlier.state == SnapshotState::kComplete && !retained.contains(earlier.id) &&
        later != snapshots.end() && later->second.info.state == SnapshotState::kComplete) {
      later->second.lost_shards.push_back(shard);
    }
  }
}

Task<> MarkLastMirrorCopy(ShardRouter& router, std::vector<SurveyedSnapshot>& snapshots,
                          TimePoint deadline) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  for (SurveyedSnapshot& snapshot : std::views::reverse(snapshots)) {
    if (snapshot.GetStateName() != "complete" ||
        !snapshot.info.name.starts_with(GetMirrorPrefix(map->pool))) {
      continue;
    }
    const auto reply = co_await router.Call(map->GetMetadataShard(kRootInode).id,
                                            GetMirrorStateRequest{}, deadline);
    snapshot.is_last_mirror_copy = !reply.ok() || reply->state;
    break;
  }
}

}  // namespace

std::string_view SurveyedSnapshot::GetStateName() const {
  if (is_unknown) return "unknown";
  if (!lost_shards.empty()) return "damaged";
  constexpr std::array kNames{"creating", "complete", "deleting"};
  return kNames.at(static_cast<size_t>(info.state));
}

Task<Result<SnapshotSurvey>> SurveySnapshots(ShardRouter& router, ProjectId project,
                                             std::optional<Duration> timeout) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  if (map->GetLevels().node < kLevel1) co_return SnapshotSurvey{};
  const auto get_deadline = [&] { return timeout ? GetTime() + *timeout : kNoDeadline; };
  const ListSnapshotsRequest request{project};
  const auto before = HIVEFS_CO_TRY(co_await router.Call(kControlShard, request, get_deadline()));
  auto reports = co_await CallShards(router, map->metadata_shards, ListShardSnapshotsRequest{},
                                     get_deadline());
  const auto after = HIVEFS_CO_TRY(co_await router.Call(kControlShard, request, get_deadline()));

  SnapshotSurvey survey{.schedule = after.schedule, .schedule_error = after.schedule_error};
  SnapshotsById snapshots;
  for (const SnapshotInfo& info : after.snapshots) snapshots[info.id].info = info;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (!reports[index].ok()) {
      survey.shard_error = reports[index].status();
      continue;
    }
    std::erase_if(*reports[index], [&](const auto& report) {
      return project != kRootProject && report.snapshot.project != project;
    });
    AddShardReports(before, after, map->metadata_shards[index].id, *reports[index], snapshots);
  }
  for (auto& [id, snapshot] : snapshots) survey.snapshots.push_back(std::move(snapshot));
  std::ranges::sort(survey.snapshots, {}, [](const auto& snapshot) {
    return std::pair(snapshot.info.id.number, snapshot.info.id.project);
  });
  co_await MarkLastMirrorCopy(router, survey.snapshots, get_deadline());
  co_return survey;
}

Task<Result<SnapshotAudit>> AuditSnapshots(ShardRouter& router,
                                           std::span<const ChunkHash> missing_hashes,
                                           uint32_t page_count) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  if (map->GetLevels().node < kLevel1) co_return SnapshotAudit{};
  std::map<SnapshotNumber, std::set<ShardId>> inconsistent_shards;
  std::map<SnapshotId, InodeId> chunk_users;
  do {
    const auto page = missing_hashes.first(std::min<size_t>(missing_hashes.size(), page_count));
    missing_hashes = missing_hashes.subspan(page.size());
    const AuditSnapshotsRequest request{{page.begin(), page.end()}};
    const auto replies =
        HIVEFS_CO_TRY(CollectValues(co_await CallShards(router, map->metadata_shards, request)));
    for (size_t index = 0; index < replies.size(); ++index) {
      for (const SnapshotNumber number : replies[index].inconsistent_snapshots)
        inconsistent_shards[number].insert(map->metadata_shards[index].id);
      chunk_users.insert(replies[index].chunk_users.begin(), replies[index].chunk_users.end());
    }
  } while (!missing_hashes.empty());

  const SnapshotSurvey survey =
      HIVEFS_CO_TRY(co_await SurveySnapshots(router, kRootProject, std::nullopt));
  HIVEFS_CO_TRY(survey.shard_error);
  SnapshotAudit audit;
  std::map<SnapshotNumber, std::string> names;
  for (const auto& [info, usage, is_unknown, lost_shards, is_last_mirror_copy] : survey.snapshots) {
    names[info.id.number] = info.name;
    const auto report = [&](const std::string& problem) {
      audit.problems.push_back(fmt::format("snapshot {}: {}", info.GetLabel(), problem));
    };
    if (is_unknown) report("the control group does not know it");
    if (!lost_shards.empty())
      report(fmt::format("metadata shards {} have lost it", fmt::join(lost_shards, ", ")));
    const auto user = chunk_users.find(info.id);
    const bool lacks_chunk = user != chunk_users.end() && info.state != SnapshotState::kDeleting;
    if (lacks_chunk) report(fmt::format("its inode {} uses a missing chunk", user->second));
    if (lacks_chunk || !lost_shards.empty()) audit.damaged_snapshots.push_back(info.GetLabel());
  }
  for (const auto& [number, shards] : inconsistent_shards) {
    audit.problems.push_back(fmt::format(
        "snapshot {}: its versions on metadata shards {} disagree with their index or counts",
        names.try_emplace(number, std::to_string(number.value)).first->second,
        fmt::join(shards, ", ")));
  }
  co_return audit;
}

}  // namespace hivefs
