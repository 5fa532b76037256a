#pragma once

#include <fmt/core.h>

#include <concepts>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "base/check.h"

namespace hivefs {

// The values are part of the wire format: append only.
enum class ErrorCode : uint8_t {
  kOk,
  kErrno,  // A POSIX error; the detail is the errno value.
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kFailedPrecondition,
  kCorruption,
  kUnsupportedVersion,
  kNoSpace,
  kBusy,            // Another host owns the inode.
  kNotLeader,       // Not executed; the detail is the leader's NodeId, or 0 if unknown.
  kUnavailable,     // Not executed; a retry may succeed.
  kOutcomeUnknown,  // The request may have been executed, or may still be.
  kTimeout,         // The caller's deadline passed; the outcome is unknown.
  kFenced,          // A newer mount or an eviction has superseded the caller.
  kConflict,        // The state that the request assumed has changed.
  kInternal,
  kShardSplit,  // The shard is no longer in the map: group the chunks by hash again.
};

// The outcome of an operation that returns no value. Default-constructed, it is a success.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(ErrorCode code, std::string message, uint64_t detail = 0)
      : code_(code), detail_(detail), message_(std::move(message)) {}

  // The message is "context: strerror(error_number)".
  static Status FromErrno(int error_number, std::string_view context = {});

  bool ok() const { return code_ == ErrorCode::kOk; }
  ErrorCode code() const { return code_; }
  uint64_t detail() const { return detail_; }
  const std::string& message() const { return message_; }

  // The errno that an application sees: 0 for success, EIO where no other value fits.
  int ToErrno() const;
  // Prefixes the message of an error with "context: ".
  Status WithContext(std::string_view context) const;

 private:
  ErrorCode code_ = ErrorCode::kOk;
  uint64_t detail_ = 0;
  std::string message_;
};

template <typename... Arguments>
Status MakeError(ErrorCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// A value or an error. Accessing the value of an error aborts.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(Status status) : status_(std::move(status)) { HIVEFS_CHECK(!status_.ok()); }
  template <typename U = T>
    requires(!std::same_as<std::remove_cvref_t<U>, Status> &&
             !std::same_as<std::remove_cvref_t<U>, Result> && std::convertible_to<U, T>)
  Result(U&& value) : value_(std::in_place, std::forward<U>(value)) {}

  bool ok() const { return value_.has_value(); }
  const Status& status() const { return status_; }

  T& operator*() & {
    HIVEFS_CHECK(value_.has_value(), "{}", status_.message());
    return *value_;
  }
  const T& operator*() const& {
    HIVEFS_CHECK(value_.has_value(), "{}", status_.message());
    return *value_;
  }
  T&& operator*() && { return std::move(**this); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }

 private:
  Status status_;
  std::optional<T> value_;
};

inline const Status& GetStatus(const Status& status) { return status; }
template <typename T>
const Status& GetStatus(const Result<T>& result) {
  return result.status();
}

// Returns the value, and aborts on an error.
inline void TakeValue(const Status& status) { HIVEFS_CHECK(status.ok(), "{}", status.message()); }
template <typename T>
T TakeValue(Result<T>&& result) {
  return *std::move(result);
}

}  // namespace hivefs

#define HIVEFS_PROPAGATE_ERROR(return_keyword, ...)                               \
  ({                                                                              \
    auto hivefs_outcome = (__VA_ARGS__);                                          \
    if (!hivefs_outcome.ok()) return_keyword ::hivefs::GetStatus(hivefs_outcome); \
    ::hivefs::TakeValue(std::move(hivefs_outcome));                               \
  })

// Evaluates a Status or Result. Returns an error to the caller, or else yields the value.
#define HIVEFS_TRY(...) HIVEFS_PROPAGATE_ERROR(return, __VA_ARGS__)
// The same inside a coroutine: auto file = HIVEFS_CO_TRY(co_await disk.OpenFile(path, options));
#define HIVEFS_CO_TRY(...) HIVEFS_PROPAGATE_ERROR(co_return, __VA_ARGS__)
