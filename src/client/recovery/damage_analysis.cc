#include "client/recovery/damage_analysis.h"

#include <algorithm>

namespace hivefs {
namespace {

bool HasLostChunk(const PendingRecord& record) {
  return std::ranges::any_of(
      record.chunks, [](const auto& chunk) { return chunk->state == PendingChunkState::kLost; });
}

// Returns the sequences after which unidentified records of this shard may be lost. Only the
// predecessor of a later record can prove that none is.
std::set<Sequence> ListGaps(const std::vector<PendingRecord>& records,
                            const std::vector<JournalDamage>& damage) {
  std::set<Sequence> gaps;
  for (const JournalDamage& range : damage) {
    if (!range.has_unidentified_records) continue;
    const auto next = std::ranges::find_if(records, [&](const PendingRecord& record) {
      return record.payload.record.sequence > range.after && !record.IsSkipRecord();
    });
    if (next == records.end() || next->payload.record.predecessor > range.after) {
      gaps.insert(range.after);
    }
  }
  return gaps;
}

bool HasDivergedName(const PendingRecord& record, const EntryTargets& entries) {
  return std::ranges::any_of(ListPreviousEntries(record.payload), [&](const EntryChange& expected) {
    const auto actual = entries.find(expected.GetKey());
    return actual != entries.end() && actual->second != expected.inode;
  });
}

}  // namespace

std::set<EntryKey> ListNamesAfterDamage(const std::vector<PendingRecord>& records,
                                        Sequence watermark) {
  std::set<EntryKey> names;
  bool follows_damage = false;
  for (const PendingRecord& record : records) {
    follows_damage |= record.IsSkipRecord() || HasLostChunk(record);
    if (!follows_damage || record.GetSequence() <= watermark) continue;
    for (const EntryChange& change : ListEntryChanges(record.payload))
      names.insert(change.GetKey());
  }
  return names;
}

// Damage at or below the watermark counts too, for inodes that are still owned: an interrupted
// salvage may have committed its skip record.
std::set<InodeId> SkipDamagedRecords(std::vector<PendingRecord>& records,
                                     const RegisterReply& registration,
                                     const std::vector<JournalDamage>& damage, EntryTargets entries,
                                     bool has_skipped_records) {
  std::set<InodeId> owned;
  for (const OwnedInode& inode : registration.owned_inodes) owned.insert(inode.inode);
  std::set<InodeId> affected;
  std::set<Sequence> gaps = ListGaps(records, damage);
  const bool has_gaps = !gaps.empty();
  Sequence predecessor = registration.watermark;

  for (PendingRecord& pending : records) {
    Record& record = pending.payload.record;
    if (std::erase_if(gaps, [&](Sequence gap) { return gap < record.sequence; }) > 0) {
      affected.insert(owned.begin(), owned.end());
    }
    const bool is_applied = record.sequence <= registration.watermark;
    if (has_gaps || pending.IsSkipRecord()) record.predecessor = predecessor;
    predecessor = std::max(predecessor, record.sequence);

    const bool has_diverged = is_applied ? has_skipped_records && !affected.empty() &&
                                               !ListEntryChanges(pending.payload).empty()
                                         : HasDivergedName(pending, entries);
    if (pending.IsSkipRecord() || HasLostChunk(pending) || pending.ChangesAnyInode(affected) ||
        has_diverged) {
      for (const InodeId inode : ListSubjectInodes(pending.payload)) {
        if (!is_applied || owned.contains(inode)) affected.insert(inode);
      }
      record.operation = {};
      pending.chunks.clear();
    } else if (!is_applied) {
      if (const auto* create = std::get_if<CreateOperation>(&record.operation)) {
        owned.insert(create->inode);
      }
      for (const EntryChange& change : ListEntryChanges(pending.payload)) {
        if (entries.contains(change.GetKey())) entries[change.GetKey()] = change.inode;
      }
    }
  }
  if (!gaps.empty()) affected.insert(owned.begin(), owned.end());
  return affected;
}

void AddDivergence(PathDivergences& divergences, InodeId inode, Sequence sequence) {
  Sequence& earliest = divergences.try_emplace(inode, sequence).first->second;
  earliest = std::min(earliest, sequence);
}

PathDivergences ListLostRenames(const std::vector<PendingRecord>& records, Sequence watermark,
                                const std::set<InodeId>& affected,
                                std::optional<Sequence> first_gap) {
  PathDivergences renames;
  for (const PendingRecord& record : records) {
    if (first_gap && record.GetSequence() > *first_gap) break;
    if (!record.IsSkipRecord() || record.GetSequence() <= watermark) continue;
    for (const InodeId inode : record.payload.targets) {
      if (affected.contains(inode)) renames.emplace(inode, record.GetSequence());
    }
  }
  if (first_gap) {
    for (const InodeId inode : affected) renames.emplace(inode, *first_gap);
  }
  return renames;
}

std::optional<Sequence> FindFirstGap(const std::vector<PendingRecord>& records, Sequence watermark,
                                     std::vector<JournalDamage> damage) {
  std::erase_if(damage, [&](const JournalDamage& range) { return range.before <= watermark; });
  const std::set<Sequence> gaps = ListGaps(records, damage);
  return gaps.empty() ? std::nullopt : std::optional(*gaps.begin());
}

void SkipRecordsOfDivergedPaths(std::vector<PendingRecord>& records, Sequence watermark,
                                PathDivergences divergences) {
  for (PendingRecord& record : records) {
    if (record.GetSequence() <= watermark) continue;
    const auto has_diverged = [&](InodeId inode) {
      return divergences.contains(inode) && divergences.at(inode) < record.GetSequence();
    };
    if (std::ranges::any_of(ListChangedInodes(record.payload), has_diverged)) {
      record.payload.targets = ListSubjectInodes(record.payload);
      record.payload.record.operation = {};
      record.chunks.clear();
    }
    // A record before the divergence can give an inode a name that the hive does not have yet.
    for (const EntryChange& change : ListEntryChanges(record.payload)) {
      if (!change.inode || !divergences.contains(change.directory)) continue;
      AddDivergence(divergences, change.inode, divergences.at(change.directory));
    }
  }
}

}  // namespace hivefs
