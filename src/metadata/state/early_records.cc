#include "metadata/state/early_records.h"

namespace hivefs::metadata {
namespace {

std::string MakeEarlyRecordKey(JournalId id, Sequence sequence) {
  return MakeKey(kEarlyRecordTag, id, sequence.mount_epoch, sequence.counter);
}

// Calls `visitor(sequence, predecessor)` until it returns false.
void ScanEarlyRecords(Tables& tables, JournalId id, const JournalState& journal,
                      absl::FunctionRef<bool(Sequence, Sequence)> visitor) {
  if (!journal.last_early_sequence) return;
  tables.Scan<Sequence>(MakeEarlyRecordKey(id, journal.watermark),
                        GetPrefixEnd(MakeKey(kEarlyRecordTag, id)),
                        [&](std::string_view key, Sequence predecessor) {
                          return visitor({ParseKeyPart<uint64_t>(key, kSecondPartOffset),
                                          ParseKeyPart<uint64_t>(key, kThirdPartOffset)},
                                         predecessor);
                        });
}

}  // namespace

bool IsRecordApplied(Tables& tables, const JournalState& journal, RecordId record) {
  if (record.sequence <= journal.watermark) return true;
  return record.sequence <= journal.last_early_sequence.value_or(Sequence{}) &&
         tables.Find<Sequence>(MakeEarlyRecordKey(record.journal, record.sequence));
}

void TrackEarlyRecord(Tables& tables, JournalId id, JournalState& journal, const Record& record) {
  tables.Put(MakeEarlyRecordKey(id, record.sequence), record.predecessor);
  journal.last_early_sequence =
      std::max(record.sequence, journal.last_early_sequence.value_or(Sequence{}));
  journal.incomplete_files.erase(record.sequence);
}

void PassEarlyRecords(Tables& tables, JournalId id, JournalState& journal) {
  std::vector<Sequence> passed;
  ScanEarlyRecords(tables, id, journal, [&](Sequence sequence, Sequence predecessor) {
    if (predecessor > journal.watermark) return false;
    journal.watermark = passed.emplace_back(sequence);
    return true;
  });
  for (const Sequence sequence : passed) tables.Delete(MakeEarlyRecordKey(id, sequence));
  if (journal.last_early_sequence.value_or(Sequence{}) <= journal.watermark) {
    journal.last_early_sequence.reset();
  }
}

std::vector<Sequence> ListEarlySequences(Tables& tables, JournalId id,
                                         const JournalState& journal) {
  std::vector<Sequence> sequences;
  ScanEarlyRecords(tables, id, journal, [&](Sequence sequence, Sequence /*predecessor*/) {
    sequences.push_back(sequence);
    return true;
  });
  return sequences;
}

void ForgetEarlyRecords(Tables& tables, JournalId id) {
  for (const Sequence sequence : ListEarlySequences(tables, id, tables.GetJournal(id))) {
    tables.Delete(MakeEarlyRecordKey(id, sequence));
  }
}

}  // namespace hivefs::metadata
