#include "client/content/range_map.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace hivefs {
namespace {

TEST(RangeMapTest, MatchesAnArrayAfterRandomChanges) {
  constexpr int kSize = 300;
  std::mt19937 random(1);
  const auto draw_range = [&] {
    const auto begin = static_cast<int>(random() % kSize);
    return std::pair(begin, std::min(kSize, begin + static_cast<int>(random() % 40)));
  };
  RangeMap<int> map;
  std::vector<int> expected(kSize);  // 0 is unassigned.
  for (int step = 1; step <= 20000; ++step) {
    const auto [begin, end] = draw_range();
    const int value = random() % 3 == 0 ? 0 : step;
    if (value == 0) {
      map.EraseRange(begin, end);
    } else {
      map.AssignRange(begin, end, value);
    }
    std::fill(expected.begin() + begin, expected.begin() + end, value);

    const auto [visit_begin, visit_end] = draw_range();
    std::vector<int> actual;
    map.VisitRange(visit_begin, visit_end, [&](uint64_t from, uint64_t to, const int* visited) {
      EXPECT_LT(from, to);
      EXPECT_EQ(from, visit_begin + actual.size());
      actual.insert(actual.end(), to - from, visited == nullptr ? 0 : *visited);
      return true;
    });
    ASSERT_EQ(actual, std::vector(expected.begin() + visit_begin, expected.begin() + visit_end));
  }
}

}  // namespace
}  // namespace hivefs
