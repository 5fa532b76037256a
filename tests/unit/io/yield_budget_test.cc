#include "async/yield_budget.h"

#include <thread>

#include "unit/io/linux_test.h"

namespace hivefs {
namespace {

using YieldBudgetTest = LinuxTest;

TEST_F(YieldBudgetTest, StepsGrowOnASaturatedLoop) {
  RunOnLinux({}, [](Environment& /*environment*/) -> Task<> {
    int turn_count = 0;
    TaskScope scope;
    scope.Spawn([&]() -> Task<> {
      for (;; ++turn_count) {
        std::this_thread::sleep_for(20ms);
        co_await YieldToLoop();
      }
    });
    YieldBudget budget;
    for (int step = 0; step < 100; ++step) co_await budget.ChargeWork(250us);
    EXPECT_LE(turn_count, 10);
  });
}

TEST_F(YieldBudgetTest, StepEndsByTheClockIfItsCostIsUnderestimated) {
  RunOnLinux({}, [](Environment&) -> Task<> {
    YieldBudget budget;
    const auto has_yielded = std::make_shared<bool>(false);
    EventLoop::GetCurrent().Post([has_yielded] { *has_yielded = true; });
    std::this_thread::sleep_for(1ms);
    co_await budget.ChargeWork(1us);
    EXPECT_TRUE(*has_yielded);
  });
}

}  // namespace
}  // namespace hivefs
