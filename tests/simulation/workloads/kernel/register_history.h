#pragma once

#include "simulation/workloads/workload.h"

namespace hivefs::kernel_model {

inline constexpr Duration kNever = Duration::max();

// One system call that writes some registers. If its host crashes first, it never ends.
struct Change {
  // An unconfirmed change has taken effect by `end_time`, or never does.
  enum class Outcome : uint8_t { kUnconfirmed, kConfirmed, kFailed };

  Change(WorkloadContext& context, const SimulatedHost& writer);
  void RecordResult(WorkloadContext& context, const Status& status, bool is_durable);
  bool MayBeLost() const;

  const SimulatedHost& host;
  const uint64_t exit_count;
  const Duration begin_time;
  Duration end_time = kNever;
  Duration durable_time = kNever;
  Outcome outcome = Outcome::kUnconfirmed;
};

// Returns kOutcomeUnknown for a short write, which has changed only some of its registers.
Status CheckWriteCount(const Result<size_t>& count, size_t expected_count);

struct Reader {
  const SimulatedHost* host = nullptr;  // Null for the final verification.
  Duration read_time = kNever;          // When the call began.
  Duration open_time = read_time;
  Duration lock_time{};  // When the descriptor last got a lock.
};

// The values that reads of one variable may return, such as a block of a file or the target of a
// name. Changes and reads may overlap.
class RegisterHistory {
 public:
  RegisterHistory(WorkloadContext& context, std::string name, uint64_t initial_value = 0)
      : context_(context), name_(std::move(name)), initial_value_(initial_value) {}

  void AddWrite(std::shared_ptr<const Change> change, uint64_t value);
  // Reports a violation unless a read that ends now may return `value`.
  void CheckValue(const Reader& reader, uint64_t value);
  // The same for a read that only shows that the value satisfies `matches`.
  void CheckPredicate(const Reader& reader, std::string_view description,
                      const std::function<bool(uint64_t)>& matches);
  // False if the register cannot have `value`, not even after a crash.
  bool MayHaveValue(uint64_t value) const;

 private:
  struct Write {
    std::shared_ptr<const Change> change;
    uint64_t value = 0;
    Duration refuted_time = kNever;  // When a read showed that it had not taken effect.
  };

  // Returns the promise by which `reader` sees `change` if that has taken effect, or "".
  std::string_view FindPromise(const Change& change, const Reader& reader) const;
  // Returns the confirmed write with the latest start among those that `reader` sees, or nullptr.
  const Write* FindRequiredWrite(const Reader& reader) const;
  void ReportStaleRead(const Reader& reader, std::string_view description,
                       const Write* source) const;

  WorkloadContext& context_;
  const std::string name_;
  const uint64_t initial_value_;
  std::vector<Write> writes_;  // In the order of their starts.
};

}  // namespace hivefs::kernel_model
