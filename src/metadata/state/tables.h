#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include "base/codec.h"
#include "base/key.h"
#include "metadata/state/root_permissions.h"
#include "metadata/state/row_versions.h"
#include "metadata/state/schema.h"
#include "metadata/state/usage_table.h"
#include "raft/state_machine.h"

namespace hivefs::metadata {

// Sorts `deltas` by hash, sums those of equal hashes and drops zeros.
void NetDeltas(std::vector<ReferenceDelta>& deltas);

// Typed access to a shard's replicated state. It keeps the secondary indexes, the statistics, the
// projects' usage, the snapshots' versions and the reference outbox in step. Writes happen only
// between BeginCommand and EndCommand.
class Tables {
 public:
  explicit Tables(ShardStore& store)
      : store_(store), versions_(store, std::bind_front(&Tables::AddReference, this)) {
    Reload();
  }
  Tables(const Tables&) = delete;
  Tables& operator=(const Tables&) = delete;

  void Reload();
  void BeginCommand(uint64_t log_index) { log_index_ = log_index; }
  void EndCommand();
  uint64_t log_index() const { return log_index_; }
  // The version of an inode that the current or last command changes.
  uint64_t GetVersion() const { return log_index_ + summary_.version_offset.value_or(0); }
  bool has_rules(RuleVersion version) const { return summary_.rule_version >= version; }
  void set_rule_version(RuleVersion version) { summary_.rule_version = version; }
  // The logged levels, on which the effect of a command may depend.
  FeatureLevels levels() const { return summary_.levels.value_or(FeatureLevels{}); }
  void set_levels(FeatureLevels levels) { summary_.levels = levels; }
  Extension<MirrorState>& mirror() { return summary_.mirror; }
  // Changes with each inode of the cache group, and so with a directory's entries.
  uint64_t GetGroupVersion(InodeId group) const { return group_versions_[GetVersionIndex(group)]; }

  template <typename Value>
  std::optional<Value> Find(std::string_view key) {
    const std::optional<std::string> bytes = store_.Get(key);
    if (!bytes) return std::nullopt;
    return *Decode<Value>(*bytes);
  }
  template <typename Value>
  void Put(std::string_view key, const Value& value) {
    PutEncoded(key, EncodeToString(value));
  }
  void PutEncoded(std::string_view key, std::string value) {
    PrepareWrite(key, /*is_deletion=*/false);
    store_.Put(key, std::move(value));
  }
  // For a short-lived row. `key` must be absent.
  template <typename Value>
  void Insert(std::string_view key, const Value& value) {
    store_.MarkAbsent(key);
    Put(key, value);
  }
  void Delete(std::string_view key) {
    PrepareWrite(key, /*is_deletion=*/true);
    store_.Delete(key);
  }
  RowVersions& versions() { return versions_; }
  RootPermissions& root_permissions() { return root_permissions_; }
  const UsageTable& usage() const { return usage_; }

  // Calls `visitor(key, value)` for [begin, end) until it returns false.
  template <typename Value, typename Visitor>
  void Scan(std::string_view begin, std::string_view end, Visitor visitor) {
    store_.Scan(begin, end, [&](std::string_view key, std::string_view value) {
      return visitor(key, *Decode<Value>(value));
    });
  }
  void ScanEncodedRows(std::string_view begin, std::string_view end, ShardStore::Visitor visitor) {
    store_.Scan(begin, end, visitor);
  }
  void ScanBufferedRows(std::string_view begin, std::string_view end, ShardStore::Visitor visitor) {
    store_.ScanBufferedRows(begin, end, visitor);
  }
  // Calls `visitor(key, value)` for all keys that start with `prefix`.
  template <typename Value, typename Visitor>
  void VisitPrefix(std::string_view prefix, Visitor visitor) {
    Scan<Value>(prefix, GetPrefixEnd(prefix), [&](std::string_view key, Value value) {
      visitor(key, std::move(value));
      return true;
    });
  }
  // A point-in-time cursor over the keys that start with `prefix`, for long scans outside commands.
  std::unique_ptr<KeyValueIterator> OpenIterator(std::string_view prefix) {
    return store_.OpenIterator(prefix, GetPrefixEnd(prefix));
  }
  std::vector<std::string> ListKeys(std::string_view begin, std::string_view end,
                                    size_t max_count = SIZE_MAX);
  // Lists an index whose keys are `prefix` and an inode number.
  std::vector<InodeId> ListInodes(const std::string& prefix, InodeId after = {},
                                  size_t max_count = SIZE_MAX);

  std::optional<Inode> FindInode(InodeId id);
  // The same without a copy. The result has id 0 if the inode is absent.
  std::shared_ptr<const Inode> ShareInode(InodeId id);
  // FindInode for a change that ends with PutInode. If the write of the inode is deferred, it moves
  // the xattrs into the result, so other readers miss them until that call.
  std::optional<Inode> TakeInode(InodeId id);
  // Sets the inode's version.
  void PutInode(Inode inode);
  // While the result exists, an inode with xattrs is encoded only once, however often it changes.
  // Meanwhile only the methods for inodes may read such a row.
  [[nodiscard]] auto DeferInodeWrites() {
    defers_inode_writes_ = true;
    return absl::Cleanup([this] { WriteDeferredInodes(); });
  }
  void DeleteInode(const Inode& inode);
  // Also knows the project of a removed inode that has detached pages, or that was a project's
  // root. Returns kRootProject for any other absent inode.
  ProjectId FindProject(InodeId id);
  // Call it after the removal of detached pages of `id`.
  void ForgetRemovedInode(InodeId id);
  // See MarkSharingCommand. The mark outlives its inode, until the re-chunker removes it.
  std::optional<uint64_t> FindSharingOffset(InodeId id) {
    return Find<uint64_t>(MakeKey(kSharingTag, id));
  }

  // Returns the entry with the cookie of `name`. After a collision its name differs.
  std::optional<StoredEntry> FindEntryByCookie(InodeId directory, std::string_view name);
  std::optional<StoredEntry> FindEntry(InodeId directory, std::string_view name);

  // An unknown journal has the default state. The reference is valid until the next journal access.
  const JournalState& GetJournal(JournalId journal);
  // Sets the presence, so any change by a departed journal makes it present again.
  void PutJournal(JournalId journal, JournalState state,
                  JournalPresence presence = JournalPresence::kPresent);
  // Omits departed journals.
  std::vector<std::pair<JournalId, JournalState>> ListHostJournals();
  // The ids of the above that belong to `host_name`, in ascending order. Only the first call scans.
  std::vector<JournalId> ListJournalsOfHost(const std::string& host_name);

  // Returns the first of `count` new inode serials.
  uint64_t AllocateSerials(uint32_t count);
  // Keeps AllocateSerials from returning the serial of `id`, which another pool has assigned.
  void ReserveSerial(InodeId id) {
    summary_.next_serial = std::max(summary_.next_serial, (id.value >> kInodeSlotBits) + 1);
  }
  // Hosts and the entries of other shards may still use serials that lost log entries allocated.
  void SkipLostSerials(uint64_t data_loss_count);
  // Raises the next serial to `time` in milliseconds, and the version to it in microseconds. If
  // they have grown more slowly, they then exceed those of any history that a restore has
  // abandoned.
  void AdvanceCounters(Timestamp time);
  uint64_t data_loss_count() const { return summary_.data_loss_count; }
  bool IsSerialAllocated(InodeId id) const { return id < MakeInodeId(summary_.next_serial, 0); }
  void AddReference(const ChunkHash& hash, int64_t delta) {
    if (deltas_.empty() || deltas_.back().hash != hash) deltas_.push_back({hash});
    deltas_.back().delta += delta;
  }
  uint64_t GetOpenEpoch() const { return summary_.statistics.sealed_epoch + 1; }
  MetadataStatistics& statistics() { return summary_.statistics; }
  // Runs `change`, and nets the references that it adds with an earlier row of the outbox, if they
  // are many and the row is unsealed.
  void NetWithOutboxRow(uint64_t row_number, absl::FunctionRef<void()> change);
  OutboxBounds& outbox() { return summary_.outbox; }
  std::unique_ptr<KeyValueIterator> OpenOutbox(uint64_t begin, uint64_t end) {
    return store_.OpenIterator(MakeKey(kDeltaTag, begin), MakeKey(kDeltaTag, end));
  }

 private:
  static constexpr size_t kGroupVersionCount = 4093;  // A prime. Groups share the counters.

  static size_t GetVersionIndex(InodeId group) { return group.value % kGroupVersionCount; }
  // The first part of a versioned key is an inode: a file for its pages, a directory for its
  // entries.
  void PrepareWrite(std::string_view key, bool is_deletion) {
    if (versions_.snapshots().empty() || !IsVersionedKey(key)) return;
    versions_.PrepareWrite(FindProject({ParseKeyPart<uint64_t>(key, kFirstPartOffset)}), key,
                           is_deletion);
  }
  void UpdateIndexes(InodeId id, const Inode& before, const Inode& after);
  void WriteInode(std::shared_ptr<const Inode> inode);
  void WriteDeferredInodes();
  std::shared_ptr<const Inode> CacheInode(std::shared_ptr<const Inode> inode);
  void UncacheInode(InodeId id);
  bool HasDetachedPages(InodeId id);

  ShardStore& store_;
  RowVersions versions_;
  RootPermissions root_permissions_{store_, versions_};
  UsageTable usage_{store_};
  uint64_t log_index_ = 0;
  std::array<uint64_t, kGroupVersionCount> group_versions_{};
  ShardSummary summary_;
  std::string stored_summary_;
  std::vector<ReferenceDelta> deltas_;
  InodeId max_inode_;  // No higher inode exists, so most creates need no read of the store.
  // Two generations; the first takes precedence.
  absl::flat_hash_map<InodeId, std::shared_ptr<const Inode>> inode_cache_;
  absl::flat_hash_map<InodeId, std::shared_ptr<const Inode>> old_inode_cache_;
  uint64_t cached_xattr_bytes_ = 0;  // The memory of those that the first generation has received.
  bool defers_inode_writes_ = false;
  std::map<InodeId, std::shared_ptr<Inode>> deferred_inodes_;  // They precede the cache.
  absl::flat_hash_map<JournalId, JournalState> journal_cache_;
  // Built on demand. It can still list a journal that has departed or changed its host name.
  std::optional<absl::flat_hash_map<std::string, std::set<JournalId>>> journals_by_host_;
};

}  // namespace hivefs::metadata
