#include "metadata/state/eviction.h"

#include "metadata/state/file_map.h"
#include "metadata/state/incomplete_entries.h"
#include "metadata/state/step_effects.h"

namespace hivefs::metadata {
namespace {

// The work of one command, in copied extents.
constexpr size_t kMaxCommandCost = 16384;
constexpr size_t kInodeCost = 8;

// A copy is an orphan that keeps the evicted owner, so that it is not reaped. Generation 0 tells it
// from an inode that the host owned. Until it is complete, its size is the copied length.
Inode FindOrMakeCopy(Tables& tables, const Inode& inode) {
  const std::string key = MakeKey(kRetainedTag, inode.owner.journal, inode.id);
  if (auto copy = tables.FindInode(tables.Find<InodeId>(key).value_or(InodeId{}))) return *copy;
  Inode copy{.id = MakeInodeId(tables.AllocateSerials(1), GetSlot(inode.id)),
             .attributes = inode.attributes,
             .owner = {inode.owner.journal, 0},
             .content_version = tables.GetVersion(),
             .parent = inode.parent,
             .name = inode.name,
             .cache_group = inode.cache_group,
             .xattrs = inode.xattrs,
             .project = inode.project};
  copy.attributes.link_count = 0;
  copy.attributes.size = 0;
  copy.attributes.mapped_bytes = 0;
  if (tables.has_rules(RuleVersion::k3)) copy.evicted_generation = inode.owner.generation;
  tables.Put(key, copy.id);
  if (copy.project) tables.PutInode(copy);  // The pages find their project through the inode.
  return copy;
}

// Returns true if the copy is complete.
bool ExtendCopy(Tables& tables, Inode inode, size_t& cost) {
  inode.ExposeUnfinishedAppend(tables.GetVersion());  // The export completes it.
  Inode copy = FindOrMakeCopy(tables, inode);
  uint64_t& offset = copy.attributes.size;
  while (offset < inode.attributes.size && cost < kMaxCommandCost) {
    GetExtentsReply page = ReadExtents(tables, inode, offset, kMaxReplyExtentCount);
    cost += page.extents.size();
    ReplaceExtents(tables, copy, {offset, page.end_offset - offset, std::move(page.extents)});
    offset = std::min(page.end_offset, inode.attributes.size);
  }
  tables.PutInode(copy);
  return offset == inode.attributes.size;
}

void RemoveUnfinishedAppend(Tables& tables, const Inode& inode) {
  const SetAttributesOperation truncation{
      .inode = inode.id, .size = inode.attributes.size, .time = inode.attributes.change_time};
  ApplySteps(tables, inode.owner.journal, {truncation});
  Inode truncated = *tables.ShareInode(inode.id);
  tables.PutInode(std::move(truncated));
}

// No small file then waits for the copy of a large one.
void SortByCopyCost(Tables& tables, std::vector<InodeId>& ids) {
  std::map<InodeId, uint64_t> mapped_bytes;
  for (const InodeId id : ids) mapped_bytes[id] = tables.ShareInode(id)->attributes.mapped_bytes;
  std::ranges::sort(ids, {}, [&](InodeId id) { return std::pair(mapped_bytes.at(id), id); });
}

// A damaged snapshot may have brought an ownership row without its inode.
void ReleaseInode(Tables& tables, JournalId journal, InodeId id) {
  if (std::optional<Inode> inode = tables.FindInode(id)) {
    inode->owner.journal = {};
    tables.PutInode(*std::move(inode));
  } else {
    tables.Delete(MakeKey(kOwnerTag, journal, id));
  }
}

}  // namespace

bool ContinueEviction(Tables& tables, JournalId journal) {
  const std::string prefix = MakeKey(kOwnerTag, journal);
  std::vector<InodeId> ids;
  tables.Scan<OwnershipGrant>(prefix, GetPrefixEnd(prefix),
                              [&](std::string_view key, OwnershipGrant grant) {
                                if (grant.generation != 0)
                                  ids.push_back({ParseKeyPart<uint64_t>(key, kSecondPartOffset)});
                                return ids.size() * kInodeCost <= kMaxCommandCost;
                              });
  if (tables.has_rules(RuleVersion::k3)) SortByCopyCost(tables, ids);
  size_t cost = 0;
  for (const InodeId id : ids) {
    if (cost >= kMaxCommandCost) return false;
    Inode inode = tables.FindInode(id).value_or(Inode());
    const bool is_linked = inode.attributes.link_count > 0;
    // The journal may also have records of an orphan, whose export would be marked as incomplete.
    const bool needs_copy = inode.IsRegularFile() && !inode.is_discarded &&
                            (is_linked || tables.has_rules(RuleVersion::k2));
    if (needs_copy && !ExtendCopy(tables, inode, cost)) return false;
    cost += kInodeCost;
    if (inode.unfinished_size) RemoveUnfinishedAppend(tables, inode);
    if (needs_copy && is_linked) RemoveIncompleteEntry(tables, inode);
    ReleaseInode(tables, journal, id);
  }
  return true;
}

void DropRetainedCopy(Tables& tables, JournalId journal, InodeId inode) {
  const std::string key = MakeKey(kRetainedTag, journal, inode);
  if (const std::optional<InodeId> copy = tables.Find<InodeId>(key)) {
    ReleaseInode(tables, journal, *copy);
    tables.Delete(key);
  }
}

void DropRetainedCopies(Tables& tables, JournalId journal) {
  for (const InodeId id : tables.ListInodes(MakeKey(kOwnerTag, journal))) {
    ReleaseInode(tables, journal, id);
  }
  for (const InodeId id : tables.ListInodes(MakeKey(kRetainedTag, journal))) {
    tables.Delete(MakeKey(kRetainedTag, journal, id));
  }
}

}  // namespace hivefs::metadata
