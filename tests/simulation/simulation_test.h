#pragma once

// GoogleTest support for code that needs an Environment.
//
//   class LogTest : public SimulationTest {};
//
//   TEST_F(LogTest, KeepsSyncedRecords) {
//     auto log = TakeValue(Await(Log::Open(environment_, "/log")));
//     ASSERT_OK(Await(log->Append("record")));
//     log.reset();
//     environment_.disk().CutPower();
//     ...
//   }

#include <gtest/gtest.h>

#include "async/wait.h"
#include "simulation/environment/simulator.h"

namespace hivefs {

// The test body and the members of derived fixtures belong to the simulator's driver process.
class SimulationTest : public testing::Test {
 protected:
  explicit SimulationTest(uint64_t seed = 1, const SimulatedProcessOptions& driver_options = {})
      : simulator_(seed, driver_options) {}

  // Returns the result of a Task, a Future or a coroutine lambda.
  template <typename Work>
  auto Await(Work work, Duration timeout = Simulator::kDefaultTimeout) {
    return simulator_.Run(std::move(work), timeout);
  }

  Simulator simulator_;
  SimulatedProcess& environment_ = simulator_.driver();
  SeededRandom& random_ = simulator_.random();
};

// Runs each TEST_P once per seed:
//   INSTANTIATE_TEST_SUITE_P(Seeds, LogTest, testing::Range<uint64_t>(0, 50));
class SeededSimulationTest : public SimulationTest, public testing::WithParamInterface<uint64_t> {
 protected:
  SeededSimulationTest() : SimulationTest(GetParam()) {}
};

inline testing::AssertionResult IsStatusOk(const Status& status) {
  if (status.ok()) return testing::AssertionSuccess();
  return testing::AssertionFailure() << status.message();
}

}  // namespace hivefs

// The argument is a Status or a Result.
#define EXPECT_OK(...) EXPECT_TRUE(::hivefs::IsStatusOk(::hivefs::GetStatus(__VA_ARGS__)))
#define ASSERT_OK(...) ASSERT_TRUE(::hivefs::IsStatusOk(::hivefs::GetStatus(__VA_ARGS__)))
