#include "io/credential_generation.h"

#include <algorithm>

namespace hivefs {
namespace {

constexpr uint64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr uint64_t kGeneration1Serial = uint64_t{1} << 63;
constexpr uint64_t kGenerationSize = uint64_t{1} << 43;  // In milliseconds, 278 years.
constexpr uint64_t kLastGeneration = kGeneration1Serial / kGenerationSize;

uint64_t GetFirstSerial(uint64_t generation) {
  return kGeneration1Serial + ((generation - 1) * kGenerationSize);
}

}  // namespace

uint64_t ConvertTimeToSerial(Timestamp time) {
  if (time >= ConvertSerialToTime(UINT64_MAX)) return UINT64_MAX;
  return time.seconds < 0 ? 0 : (time.seconds * kNanosecondsPerSecond) + time.nanoseconds;
}

Timestamp ConvertSerialToTime(uint64_t serial) {
  return {static_cast<int64_t>(serial / kNanosecondsPerSecond),
          static_cast<uint32_t>(serial % kNanosecondsPerSecond)};
}

uint64_t GetCredentialGeneration(Timestamp issue_time) {
  const uint64_t serial = ConvertTimeToSerial(issue_time);
  if (serial < kGeneration1Serial) return 0;
  return 1 + ((serial - kGeneration1Serial) / kGenerationSize);
}

Timestamp GetNextGenerationStart(Timestamp issue_time) {
  const uint64_t generation = GetCredentialGeneration(issue_time);
  return ConvertSerialToTime(generation == kLastGeneration ? UINT64_MAX
                                                           : GetFirstSerial(generation + 1));
}

Timestamp ChooseIssueTime(Timestamp minimum, Duration clock_time) {
  clock_time = std::max<Duration>(clock_time, 0s);
  const uint64_t generation = GetCredentialGeneration(minimum);
  const uint64_t serial =
      generation == 0
          ? clock_time / 1ns
          : GetFirstSerial(generation) + std::min<uint64_t>(clock_time / 1ms, kGenerationSize / 2);
  return std::max(minimum, ConvertSerialToTime(serial));
}

}  // namespace hivefs
