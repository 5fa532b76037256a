#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <random>
#include <string>

#include "base/units.h"

namespace hivefs {

// A seeded generator. It avoids the standard distributions, which differ between libraries.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}

  uint64_t Generate() { return engine_(); }
  // Returns a value in [0, bound).
  uint64_t GenerateBelow(uint64_t bound) { return Generate() % bound; }
  // Returns a value in [minimum, maximum].
  uint64_t GenerateBetween(uint64_t minimum, uint64_t maximum) {
    return minimum + GenerateBelow(maximum - minimum + 1);
  }
  Duration GenerateDuration(Duration minimum, Duration maximum) {
    return Duration(GenerateBetween(minimum.count(), maximum.count()));
  }
  bool GenerateBool(double probability = 0.5) {
    return probability > 0 && static_cast<double>(Generate() >> 11) * 0x1p-53 < probability;
  }

  std::string GenerateBytes(size_t size) {
    std::string bytes(size, '\0');
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      const uint64_t word = Generate();
      std::memcpy(&bytes[offset], &word, std::min(sizeof(word), size - offset));
    }
    return bytes;
  }

  // `container` is not empty.
  template <typename Container>
  decltype(auto) PickElement(Container& container) {
    return *std::next(std::begin(container), GenerateBelow(std::size(container)));
  }
  template <typename T>
  T PickValue(std::initializer_list<T> values) {
    return PickElement(values);
  }

 private:
  std::mt19937_64 engine_;
};

// A uniform latency with a rare long tail.
struct LatencyModel {
  Duration minimum{};
  Duration maximum{};
  double tail_probability = 0;
  Duration tail_maximum{};

  Duration Sample(SeededRandom& random) const {
    return random.GenerateDuration(minimum,
                                   random.GenerateBool(tail_probability) ? tail_maximum : maximum);
  }
};

}  // namespace hivefs
