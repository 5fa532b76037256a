#include "fuse/transport/write_intake.h"

#include "simulation/simulation_test.h"

namespace hivefs {
namespace {

using WriteIntakeTest = SimulationTest;

TEST_F(WriteIntakeTest, StalledWritesStopCountingUntilTheyEnd) {
  WriteIntake intake(10);
  intake.BeginWrite(11);
  ASSERT_TRUE(intake.IsFull());
  Await(AwaitFor(1s, intake.WaitForSpace()));
  intake.BeginWrite(10);
  EXPECT_FALSE(intake.IsFull());
  intake.EndWrite(21);
  intake.BeginWrite(11);
  EXPECT_TRUE(intake.IsFull());
}

}  // namespace
}  // namespace hivefs
