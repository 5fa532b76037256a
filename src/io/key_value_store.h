#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "async/future.h"
#include "base/status.h"

namespace hivefs {

// Changes that apply atomically: first the range deletions, then the values.
struct KeyValueBatch {
  std::vector<std::pair<std::string, std::string>> deleted_ranges;  // [begin, end)
  absl::btree_map<std::string, std::optional<std::string>> values;  // nullopt deletes the key.
};

// A forward cursor over the state at its creation. It must not outlive its store.
class KeyValueIterator {
 public:
  virtual ~KeyValueIterator() = default;

  virtual bool IsValid() const = 0;
  virtual void Next() = 0;
  // The views are valid until Next.
  virtual std::string_view key() const = 0;
  virtual std::string_view value() const = 0;
  // The deleted rows that the cursor has stepped over so far.
  virtual uint64_t GetSkippedCount() const { return 0; }
};

// Estimates of the free disk space that a store needs. A compaction waits rather than take the
// space of a flush.
struct KeyValueWorkspace {
  uint64_t flush_bytes = 0;
  uint64_t total_bytes = 0;  // For flushes and compactions.
};

// A thread-safe ordered store with no write-ahead log. After a crash it holds a prefix of the
// written batches, which includes all that preceded a completed Flush. An I/O error or corruption
// in a synchronous method ends the process with a message, because a replica cannot continue.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  virtual std::optional<std::string> Get(std::string_view key) = 0;
  // Iterates over [begin, end).
  virtual std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) = 0;
  virtual void Write(const KeyValueBatch& batch) = 0;
  virtual Future<Status> Flush() = 0;
  // Returns the disk space of deleted keys, unless they are a small part of a large store.
  virtual Future<Status> Compact() = 0;
  virtual KeyValueWorkspace GetWorkspace() { return {}; }

  // The users of the store count here what they will write to it before its next flush.
  const std::shared_ptr<std::atomic<uint64_t>> buffered_bytes =
      std::make_shared<std::atomic<uint64_t>>();
};

struct KeyValueOptions {
  uint64_t memory_bytes = uint64_t{256} << 20;  // Write buffers and block cache together.
  // Opens an existing store without using disk space. Only Get and Scan are allowed.
  bool read_only = false;
};

}  // namespace hivefs
