#pragma once

#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace hivefs {

// HIVEFS_SEED_COUNT seeds, or `default_count`, from HIVEFS_FIRST_SEED or 1.
inline std::vector<uint64_t> ListRaftTestSeeds(uint64_t default_count) {
  const auto get_number = [](const char* name, uint64_t default_value) -> uint64_t {
    const char* text = secure_getenv(name);
    return text != nullptr ? std::stoull(text) : default_value;
  };
  std::vector<uint64_t> seeds(get_number("HIVEFS_SEED_COUNT", default_count));
  std::iota(seeds.begin(), seeds.end(), get_number("HIVEFS_FIRST_SEED", 1));
  return seeds;
}

}  // namespace hivefs
