#pragma once

// Hooks for the whole-cluster simulation (docs/testing.md), which compiles the files that include this header
// a second time, with RIDGE_SIMULATION_HOOKS. In the product they are constants. Use them in source files
// only.

#ifdef RIDGE_SIMULATION_HOOKS

#include <string_view>

namespace ridge {
void record_branch(std::string_view name);
bool is_bug_planted(std::string_view name);
bool is_fault_injected(std::string_view name);
void count_work();
}  // namespace ridge

// Counts a rare branch. The simulation may inject a fault into the process right after it.
#define RIDGE_RECORD_BRANCH(name) ::ridge::record_branch(name)
// True in a run that must prove that the checkers catch this bug.
#define RIDGE_IS_BUG_PLANTED(name) ::ridge::is_bug_planted(name)
// True, at random, while the fault of this name makes the calling code misbehave.
#define RIDGE_IS_FAULT_INJECTED(name) ::ridge::is_fault_injected(name)
// Counts one iteration of an inner loop. A run fails if one step of an event loop has too many.
#define RIDGE_COUNT_WORK() ::ridge::count_work()
// The size of a page or of one step of long work. Small files then reach the code for huge ones.
#define RIDGE_STEP_SIZE(size) 2

#else

#define RIDGE_RECORD_BRANCH(name) static_cast<void>(0)
#define RIDGE_IS_BUG_PLANTED(name) false
#define RIDGE_IS_FAULT_INJECTED(name) false
#define RIDGE_COUNT_WORK() static_cast<void>(0)
#define RIDGE_STEP_SIZE(size) (size)

#endif
