#pragma once

// The serial number of a certificate orders the credentials of one name, and a revocation refuses
// all below a value. Identity::issue_time and the revocation times hold serial numbers, read as
// nanoseconds since 1970.
//
// Serial numbers below 2^63 are generation 0, and are the issuer's clock, which cannot show more.
// Each later generation has a range of 2^43, in which the clock counts milliseconds. So the first
// serial number of a generation revokes all earlier generations, whatever any clock has shown.

#include <cstdint>

#include "base/units.h"

namespace hivefs {

uint64_t ConvertTimeToSerial(Timestamp time);
Timestamp ConvertSerialToTime(uint64_t serial);

uint64_t GetCredentialGeneration(Timestamp issue_time);
// Returns the first value of the generation after that of `issue_time`. The last of the 2^20
// generations is followed only by the highest serial number.
Timestamp GetNextGenerationStart(Timestamp issue_time);
// Returns the value of a credential that is issued at `clock_time` in the generation of `minimum`,
// or `minimum` if that is greater.
Timestamp ChooseIssueTime(Timestamp minimum, Duration clock_time);

}  // namespace hivefs
