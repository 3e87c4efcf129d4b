#pragma once

#include "runtime/real/real_runtime.h"
#include "support/simulation_test.h"

// Runs the coroutine body on the real and on the simulated runtime.
// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are names.
#define BOTH_RUNTIMES_TEST(suite, name)                                           \
  static ::ridge::Task<> run_##suite##_##name(); /* NOLINT */                     \
  TEST(suite, name##Real) { ::ridge::RealRuntime().run(run_##suite##_##name()); } \
  SIMULATION_TEST(suite, name##Simulated) { return run_##suite##_##name(); }      \
  static ::ridge::Task<> run_##suite##_##name() /* NOLINT */
// NOLINTEND(bugprone-macro-parentheses)
