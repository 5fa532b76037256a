#include "metadata/state/incomplete_entries.h"

#include "metadata/state/planner.h"
#include "metadata/state/step_effects.h"

namespace hivefs::metadata {

JournalId FindAwaitedJournal(Tables& tables, const StoredEntry& entry) {
  if (!entry.last_record) return {};
  const auto [journal, sequence] = *entry.last_record;
  if (tables.GetJournal(journal).watermark >= sequence) return {};
  const bool is_owned = tables.ShareInode(entry.inode)->owner.journal == journal;
  return is_owned ? journal : JournalId{};
}

bool IsEntryHidden(Tables& tables, const StoredEntry& entry, JournalId reader) {
  const JournalId journal = FindAwaitedJournal(tables, entry);
  return journal && journal != reader;
}

EntryPage ScanVisibleEntries(Tables& tables, const ReadDirectoryRequest& request,
                             const std::set<InodeId>& listed_files) {
  EntryPage page;
  const size_t max_count = std::clamp(request.max_count, 1U, kMaxReplyEntryCount);
  const std::string prefix = MakeKey(kEntryTag, request.directory);
  const auto add_entry = [&](std::string_view key, StoredEntry entry) {
    const auto cookie = ParseKeyPart<uint64_t>(key, kSecondPartOffset);
    if (page.entries.size() == max_count) {
      page.end_cookie = cookie;
      return false;
    }
    if (IsEntryHidden(tables, entry, request.header.mount.journal)) {
      page.incomplete_files[cookie] = entry.inode;
      if (!listed_files.contains(entry.inode)) return true;
    }
    page.entries.push_back({std::move(entry.name), entry.inode, entry.type, cookie});
    return true;
  };
  tables.Scan<StoredEntry>(MakeKey(prefix, request.after_cookie, '\0'), GetPrefixEnd(prefix),
                           add_entry);
  return page;
}

void RemoveIncompleteEntry(Tables& tables, const Inode& inode) {
  const std::optional<StoredEntry> entry = tables.FindEntry(inode.parent, inode.name);
  if (!entry || entry->inode != inode.id || !FindAwaitedJournal(tables, *entry)) return;
  // Other hosts may cache the directory's attributes, so its time stays.
  const UnlinkOperation unlink{.parent = inode.parent,
                               .name = inode.name,
                               .time = tables.ShareInode(inode.parent)->attributes.modify_time};
  // A request can name a directory as its incomplete file. That entry stays.
  const Result<Plan> plan = PlanOperation(unlink, {*entry}, {});
  if (plan.ok()) ApplySteps(tables, inode.owner.journal, plan->steps);
}

void TrackIncompleteEntry(Tables& tables, RecordId record, InodeId inode) {
  const JournalState& known = tables.GetJournal(record.journal);
  if (record.sequence <= known.watermark) return;
  if (!inode && known.incomplete_files.contains(record.sequence)) return;
  JournalState journal = known;
  journal.incomplete_files[record.sequence] = inode;
  tables.PutJournal(record.journal, std::move(journal));
}

void ResolveIncompleteEntries(Tables& tables, const Record& record, JournalState& journal) {
  auto& files = journal.incomplete_files;
  for (; !files.empty() && files.begin()->first <= record.sequence; files.erase(files.begin())) {
    const auto [sequence, id] = *files.begin();
    if (sequence == record.sequence && !std::holds_alternative<std::monostate>(record.operation))
      continue;
    if (const auto inode = tables.FindInode(id)) RemoveIncompleteEntry(tables, *inode);
  }
}

}  // namespace hivefs::metadata
