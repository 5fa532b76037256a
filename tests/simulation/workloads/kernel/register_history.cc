#include "simulation/workloads/kernel/register_history.h"

#include <algorithm>

namespace hivefs::kernel_model {
namespace {

using Outcome = Change::Outcome;

constexpr Duration kOpenDescriptorDelay = 10s;

std::string DescribeChange(const Change& change) {
  return fmt::format("{} at {:.6f} s", change.host.name(), change.begin_time / 1.0s);
}

}  // namespace

Change::Change(WorkloadContext& context, const SimulatedHost& writer)
    : host(writer),
      exit_count(host.process().exit_count()),
      begin_time(context.GenerateUniqueTime()) {}

void Change::RecordResult(WorkloadContext& context, const Status& status, bool is_durable) {
  end_time = context.GenerateUniqueTime();
  if (status.code() == ErrorCode::kOutcomeUnknown) return;
  outcome = status.ok() ? Outcome::kConfirmed : Outcome::kFailed;
  if (is_durable) durable_time = end_time;
}

bool Change::MayBeLost() const {
  return durable_time == kNever && host.process().exit_count() != exit_count;
}

Status CheckWriteCount(const Result<size_t>& count, size_t expected_count) {
  if (!count.ok() || *count == expected_count) return count.status();
  return {ErrorCode::kOutcomeUnknown, "short write"};
}

void RegisterHistory::AddWrite(std::shared_ptr<const Change> change, uint64_t value) {
  writes_.push_back({std::move(change), value});
}

void RegisterHistory::CheckValue(const Reader& reader, uint64_t value) {
  CheckPredicate(reader, std::to_string(value), [value](uint64_t other) { return other == value; });
}

void RegisterHistory::CheckPredicate(const Reader& reader, std::string_view description,
                                     const std::function<bool(uint64_t)>& matches) {
  const Write* required = FindRequiredWrite(reader);
  // The latest end of the writes that the read may have seen.
  std::optional<Duration> source_end_time;
  if (required == nullptr && matches(initial_value_)) source_end_time = 0s;
  const Write* last_match = nullptr;
  for (const Write& write : writes_) {
    if (!matches(write.value)) continue;
    const Change& change = *write.change;
    // The kernel shows a cached write to its own readers before the mount can refuse it.
    const bool has_failed =
        change.outcome == Outcome::kFailed && change.end_time < reader.read_time;
    if (!has_failed || last_match == nullptr) last_match = &write;
    if (has_failed || write.refuted_time < reader.read_time) continue;
    if (required != nullptr && change.end_time < required->change->begin_time) continue;
    source_end_time = std::max(source_end_time.value_or(0s), change.end_time);
  }
  if (!source_end_time) {
    if (last_match != nullptr || matches(initial_value_)) {
      ReportStaleRead(reader, description, last_match);
    } else {
      context_.ReportViolation(
          "integrity", fmt::format("{} reads as {}, which nobody wrote", name_, description));
    }
    return;
  }
  for (Write& write : writes_) {
    const Change& change = *write.change;
    if (change.outcome == Outcome::kUnconfirmed && *source_end_time < change.begin_time &&
        !FindPromise(change, reader).empty()) {
      write.refuted_time = std::min(write.refuted_time, context_.GenerateUniqueTime());
    }
  }
}

bool RegisterHistory::MayHaveValue(uint64_t value) const {
  std::optional<Duration> overwrite_time;
  for (const Write& write : writes_) {
    if (write.change->outcome == Outcome::kConfirmed && write.change->durable_time != kNever)
      overwrite_time = write.change->begin_time;
  }
  return (!overwrite_time && value == initial_value_) ||
         std::ranges::any_of(writes_, [&](const Write& write) {
           return write.value == value && write.change->outcome != Outcome::kFailed &&
                  write.change->end_time >= overwrite_time;
         });
}

std::string_view RegisterHistory::FindPromise(const Change& change, const Reader& reader) const {
  if (change.end_time == kNever || change.end_time > reader.read_time || change.MayBeLost())
    return "";
  if (reader.host == nullptr) return "durability";
  if (reader.host == &change.host) return "own writes";
  if (change.end_time <= reader.lock_time) return "lock visibility";
  if (change.end_time <= reader.open_time &&
      context_.IsVisibilityPromised(change.host, change.begin_time, reader.open_time)) {
    return "close-to-open";
  }
  const Duration sync_deadline = reader.read_time - kOpenDescriptorDelay;
  const auto was_connected = [&](const SimulatedDaemon* daemon) {
    return context_.IsConnectedSince(*daemon, sync_deadline - kReconnectDelay);
  };
  return change.durable_time <= sync_deadline &&
                 std::ranges::all_of(context_.cluster().ListDaemons(), was_connected)
             ? "open descriptors"
             : "";
}

const RegisterHistory::Write* RegisterHistory::FindRequiredWrite(const Reader& reader) const {
  const auto found = std::find_if(writes_.rbegin(), writes_.rend(), [&](const Write& write) {
    return write.change->outcome == Outcome::kConfirmed &&
           !FindPromise(*write.change, reader).empty();
  });
  return found != writes_.rend() ? &*found : nullptr;
}

void RegisterHistory::ReportStaleRead(const Reader& reader, std::string_view description,
                                      const Write* source) const {
  std::string_view checker;
  std::string message = fmt::format("{} reads as {} on {}", name_, description,
                                    reader.host != nullptr ? reader.host->name() : "a new host");
  if (source != nullptr) message += ", from " + DescribeChange(*source->change);
  if (const Write* required = FindRequiredWrite(reader)) {
    checker = FindPromise(*required->change, reader);
    message +=
        fmt::format("; expected {} from {}", required->value, DescribeChange(*required->change));
  }
  if (source != nullptr && source->change->outcome != Outcome::kConfirmed) {
    checker = source->change->outcome == Outcome::kFailed ? "failed calls" : "killed callers";
  }
  context_.ReportViolation(checker, message);
}

}  // namespace hivefs::kernel_model
