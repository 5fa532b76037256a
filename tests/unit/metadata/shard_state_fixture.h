#pragma once

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "metadata/state/commands.h"
#include "metadata/state/file_map.h"
#include "metadata/state/operations/create.h"

namespace hivefs::metadata {

class MemoryShardStore final : public ShardStore {
 public:
  std::optional<std::string> Get(std::string_view key) override {
    const auto found = values_.find(key);
    return found != values_.end() ? std::optional(found->second) : std::nullopt;
  }
  void Scan(std::string_view begin, std::string_view end, Visitor visitor) override {
    scanned_tombstone_count += std::distance(
        deleted_keys_.lower_bound(begin),
        end.empty() ? deleted_keys_.end() : deleted_keys_.lower_bound(std::max(begin, end)));
    for (auto row = values_.lower_bound(begin); row != values_.end(); ++row) {
      ++scanned_row_count;
      if ((!end.empty() && row->first >= end) || !visitor(row->first, row->second)) return;
    }
  }
  // Omits about half of the rows, and other ones in each call.
  void ScanBufferedRows(std::string_view begin, std::string_view end, Visitor visitor) override {
    for (auto row = values_.lower_bound(begin); row != values_.end() && row->first < end; ++row) {
      if (random_() % 2 == 0 && !visitor(row->first, row->second)) return;
    }
  }
  std::unique_ptr<KeyValueIterator> OpenIterator(std::string_view /*begin*/,
                                                 std::string_view /*end*/) override {
    ADD_FAILURE() << "commands must not open iterators";
    return nullptr;
  }
  void Put(std::string_view key, std::string value) override {
    values_[std::string(key)] = std::move(value);
  }
  void Delete(std::string_view key) override {
    values_.erase(std::string(key));
    deleted_keys_.emplace(key);
  }

  const auto& values() const { return values_; }

  ptrdiff_t scanned_tombstone_count = 0;
  size_t scanned_row_count = 0;

 private:
  std::mt19937 random_{1};
  std::set<std::string, std::less<>> deleted_keys_;
  std::map<std::string, std::string, std::less<>> values_;
};

inline constexpr MountId kMountA{JournalId{0xa}, 1};
inline constexpr MountId kMountB{JournalId{0xb}, 1};

using ReferenceCounts = std::map<ChunkHash, int64_t>;

inline ChunkHash MakeHash(uint32_t number) {
  return {{static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8)}};
}

// Applies commands to one shard that has the root and two registered hosts.
class ShardStateTest : public testing::Test {
 protected:
  ShardStateTest() {
    TakeValue(Apply(StartTermCommand{Timestamp{}, RuleVersion::k3}));
    Register({kMountA, 1});
    Register({kMountB, 1});
  }

  template <typename CommandType>
  auto Apply(const CommandType& command)
      -> decltype(ApplyCommand(std::declval<ShardState&>(), command)) {
    tables_.BeginCommand(tables_.log_index() + 1);
    auto result = ApplyCommand(state_, command);
    tables_.EndCommand();
    return result;
  }

  RegisterReply Register(const RegisterRequest& request) {
    return *Apply(RegisterCommand{request, {Role::kHost, "host"}});
  }

  RequestKey MakeRequestKey(MountId mount) { return {mount, ++last_request_id_, 0}; }

  Result<Plan> MakePlan(const Operation& operation) {
    std::vector<StoredEntry> entries;
    for (const EntryName& name : ListEntryNames(operation)) {
      entries.push_back(ResolveEntryName(tables_, name));
    }
    return PlanOperation(operation, entries, kRootInode);
  }

  Status Execute(MountId mount, const Operation& operation) {
    const Plan plan = HIVEFS_TRY(MakePlan(operation));
    return Apply(ExecuteCommand{MakeRequestKey(mount), plan.steps}).status();
  }

  // Creates an inode that host A owns.
  InodeId CreateInode(const std::string& name, uint32_t type = S_IFREG,
                      InodeId parent = kRootInode) {
    const InodeId id = MakeInodeId(*Apply(AllocateSerialsRequest{1}), GetSlot(parent));
    TakeValue(Execute(kMountA, CreateOperation{parent, name, id, type | 0644}));
    return id;
  }

  // Creates the root of a project in the pool's root.
  ProjectId CreateProject(const std::string& name) {
    Register({kProjectMount});
    const InodeId id = MakeInodeId(*Apply(AllocateSerialsRequest{1}), GetSlot(kRootInode));
    const CreateOperation create{
        .parent = kRootInode, .name = name, .inode = id, .mode = S_IFDIR | 0755, .acquire = false};
    TakeValue(
        Apply(ExecuteCommand{MakeRequestKey(kProjectMount), PlanProjectRoot(create, {})->steps}));
    return {id.value};
  }

  // Returns a commit of host A's next record.
  CommitRequest MakeCommit(Operation operation) {
    const Sequence watermark = tables_.GetJournal(kMountA.journal).watermark;
    return {kMountA, {{{1, watermark.counter + 1}, watermark, std::move(operation), 1}}};
  }

  void ReleaseInode(InodeId id) {
    TakeValue(Apply(CommitRequest{.mount = kMountA, .released_inodes = {{id, 1}}}));
  }

  Inode GetInode(InodeId id) { return tables_.FindInode(id).value_or(Inode{}); }

  void RemoveGarbage() {
    while (HasGarbage(tables_)) TakeValue(Apply(RemoveGarbageCommand{}));
  }

  // The sum of the outbox.
  ReferenceCounts GetReferenceCounts() {
    ReferenceCounts counts;
    tables_.VisitPrefix<std::vector<ReferenceDelta>>(
        MakeKey(kDeltaTag), [&](std::string_view /*key*/, const auto& deltas) {
          for (const ReferenceDelta& delta : deltas) counts[delta.hash] += delta.delta;
        });
    std::erase_if(counts, [](const auto& count) { return count.second == 0; });
    return counts;
  }

  MemoryShardStore store_;
  ShardState state_{store_};
  Tables& tables_ = state_.tables;
  uint64_t last_request_id_ = 0;
};

// Writes `count` whole chunks of `size` bytes, numbered from `first_chunk`.
inline WriteOperation MakeWrite(InodeId inode, uint64_t offset, uint32_t count, uint32_t size,
                                uint32_t first_chunk) {
  RangeUpdate range{offset, uint64_t{count} * size};
  for (uint32_t index = 0; index < count; ++index) {
    range.extents.push_back(
        {offset + (uint64_t{index} * size), size, MakeHash(first_chunk + index), 0, size});
  }
  return {inode, {range}, offset + range.length};
}

}  // namespace hivefs::metadata
