#pragma once

#include <algorithm>
#include <bit>
#include <functional>
#include <vector>

#include "base/ids.h"

namespace hivefs {

// Sorts by the ChunkHash that `get_hash` projects. A bucket sort: linear for uniform hashes, and a
// comparison sort for any others.
template <typename Element, typename Projection>
void SortByHash(std::vector<Element>& elements, Projection get_hash) {
  constexpr size_t kMinBucketSortCount = 64;
  if (elements.size() < kMinBucketSortCount) {
    std::ranges::sort(elements, {}, get_hash);
    return;
  }
  const auto get_word = [&](const Element& element) {
    return std::invoke(get_hash, element).GetWord(0);
  };
  uint64_t min_word = UINT64_MAX;
  uint64_t max_word = 0;
  for (const Element& element : elements) {
    min_word = std::min(min_word, get_word(element));
    max_word = std::max(max_word, get_word(element));
  }
  const auto shift = std::bit_width((max_word - min_word) / elements.size());
  const auto get_bucket = [&](const Element& element) {
    return (get_word(element) - min_word) >> shift;
  };
  std::vector<uint32_t> offsets(((max_word - min_word) >> shift) + 1);
  for (const Element& element : elements) ++offsets[get_bucket(element)];
  uint32_t begin = 0;
  for (uint32_t& offset : offsets) begin += std::exchange(offset, begin);
  std::vector<Element> sorted(elements.size());
  for (Element& element : elements) {
    const uint32_t index = offsets[get_bucket(element)]++;
    sorted[index] = std::move(element);
  }
  begin = 0;
  for (const uint32_t end : offsets) {
    if (end - begin > 1) std::ranges::sort(&sorted[begin], sorted.data() + end, {}, get_hash);
    begin = end;
  }
  elements = std::move(sorted);
}

}  // namespace hivefs
