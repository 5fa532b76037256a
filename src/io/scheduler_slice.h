#pragma once

namespace hivefs {

// Lets the calling thread, and those that it starts later, preempt a busy thread when they wake up.
// Their share of the processor is unchanged. It has no effect before Linux 6.12.
void RequestShortSchedulerSlice();

}  // namespace hivefs
