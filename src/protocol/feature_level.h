#pragma once

// A feature level names the messages, log entries and stored formats of one release. A program
// supports all levels up to its own, and uses only what the pool's levels permit
// (docs/development/formats/evolution.md).

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace hivefs {

// Not an enum, because a peer may announce a level that this program does not know.
using FeatureLevel = uint32_t;
inline constexpr FeatureLevel kLevel0 = 0;
inline constexpr FeatureLevel kLevel1 = 1;
inline constexpr FeatureLevel kLevel2 = 2;
inline constexpr FeatureLevel kNewestLevel = kLevel2;

// Returns the first release that supports `level` and can join a rolling upgrade.
constexpr std::string_view GetReleaseName(FeatureLevel level) {
  if (level > kNewestLevel) return "a later release";
  constexpr std::array<std::string_view, kNewestLevel + 1> kReleaseNames{"0.3.0", "0.4.0", "0.4.1"};
  return kReleaseNames[level];
}

struct FeatureLevels {
  FeatureLevel node = kLevel0;  // All nodes and administrators support this level.
  FeatureLevel host = kLevel0;  // All hosts support this level. It is at most `node`.

  FeatureLevels Merge(FeatureLevels other) const {
    return {std::max(node, other.node), std::max(host, other.host)};
  }
  bool Includes(FeatureLevels other) const { return node >= other.node && host >= other.host; }
  bool operator==(const FeatureLevels&) const = default;
};

inline constexpr FeatureLevels kNewestLevels{kNewestLevel, kNewestLevel};

}  // namespace hivefs
