#include "unit/raft/counter_service.h"

#include <gtest/gtest.h>

#include "async/wait.h"
#include "base/checksum.h"
#include "base/key.h"
#include "protocol/shard_split.h"

namespace hivefs {
namespace {

constexpr std::string_view kValueKey = "value";
constexpr uint64_t kStoredCommandCount = 50;
constexpr int kClientCount = 2;

// An attachment equals its command, so an empty file of that name stores it.
std::string GetAttachmentPath(const Buffer& command) {
  return fmt::format("{}/{}", CounterService::kAttachmentDirectory, command.view());
}

}  // namespace

uint64_t CounterHistory::GetConfirmedValue(ShardId shard) {
  uint64_t value = 0;
  for (; shard; shard = GetParentShard(shard))
    value = std::max(value, shards[shard].confirmed_value);
  return value;
}

uint64_t CounterService::ReadValue() {
  return std::stoull(replica_.GetStore().Get(kValueKey).value_or("0"));
}

std::any CounterService::Apply(uint64_t log_index, const Buffer& command) {
  if (history_.outdated_processes.contains(process_.name())) {
    return UndecodableCommand{{ErrorCode::kCorruption, "unknown field"}};
  }
  ShardStore& store = replica_.GetStore();
  const uint64_t value = ReadValue() + 1;
  store.Put(kValueKey, std::to_string(value));
  store.Put(MakeKey('c', value + kStoredCommandCount), std::string(command.view()));
  store.Delete(MakeKey('c', value));
  uint32_t checksum = 0;
  store.Scan("", "", [&](std::string_view key, std::string_view row) {
    checksum = ComputeCrc32c(row, ComputeCrc32c(key, checksum));
    return true;
  });
  EXPECT_EQ(shard_.checksums_by_index.emplace(log_index, checksum).first->second, checksum)
      << process_.name() << " diverges at index " << log_index;
  for (ShardId ancestor = replica_.GetShardId(); (ancestor = GetParentShard(ancestor));) {
    const auto& checksums = history_.shards[ancestor].checksums_by_index;
    EXPECT_TRUE(!checksums.contains(log_index) || checksums.at(log_index) == checksum)
        << process_.name() << " diverges from shard " << ancestor.value << " at " << log_index;
  }
  return value;
}

Task<Status> CounterService::PersistAttachment(uint64_t /*log_index*/, Buffer command,
                                               BufferList attachment) {
  EXPECT_TRUE(attachment == BufferList{command});
  Disk& disk = process_.GetDisk();
  HIVEFS_CO_TRY(co_await disk.CreateDirectories(std::string(kAttachmentDirectory)));
  const auto file =
      HIVEFS_CO_TRY(co_await disk.OpenFile(GetAttachmentPath(command), {.create = true}));
  HIVEFS_CO_TRY(co_await file->Sync());
  HIVEFS_CO_TRY(co_await disk.SyncDirectory(std::string(kAttachmentDirectory)));
  history_.attachment_holders[std::string(command.view())].insert(process_.name());
  co_return Status();
}

Task<Result<BufferList>> CounterService::LoadAttachment(uint64_t log_index, Buffer command) {
  const auto file = co_await process_.GetDisk().OpenFile(GetAttachmentPath(command), {});
  EXPECT_TRUE(file.ok()) << process_.name() << " logged entry " << log_index
                         << " without its attachment";
  ++history_.loaded_attachment_count;
  co_return BufferList{command};
}

void CounterService::StartLeading() {
  shard_.leader_name = process_.name();
  for (int client = 0; client < kClientCount; ++client) clients_.Spawn(RunClient());
}

Task<> CounterService::RunClient() {
  for (const uint64_t serial = leadership_serial_; serial == leadership_serial_;) {
    if (history_.is_load_enabled)
      co_await (GenerateRandom() % 3 == 0 ? CheckRead() : IncrementValue());
    co_await SleepFor(Duration(GenerateRandom() % history_.request_interval.count()));
  }
}

Task<> CounterService::IncrementValue() {
  const std::string name = std::to_string(GenerateRandom());
  const Buffer command = Buffer::CopyFrom(name);
  const BufferList attachment(GenerateRandom() % 2, command);
  const uint64_t earlier_value = history_.GetConfirmedValue(replica_.GetShardId());
  const Result<std::any> result = co_await replica_.Propose(command, attachment);
  if (result.status().code() == ErrorCode::kOutcomeUnknown) ++shard_.unknown_outcome_count;
  if (!result.ok()) co_return;
  const auto value = std::any_cast<uint64_t>(*result);
  EXPECT_GT(value, earlier_value);
  EXPECT_TRUE(attachment.empty() ||
              history_.attachment_holders[name].size() >= history_.min_attachment_copy_count);
  shard_.confirmed_value = std::max(shard_.confirmed_value, value);
}

Task<> CounterService::CheckRead() {
  const uint64_t earlier_value = history_.GetConfirmedValue(replica_.GetShardId());
  const Status status = co_await replica_.AwaitReadBarrier();
  EXPECT_TRUE(!status.ok() || ReadValue() >= earlier_value) << "stale read on " << process_.name();
}

}  // namespace hivefs
