#include "base/assertion.h"

#include <cstdio>
#include <cstdlib>
#include <stdexcept>
#include <utility>

#include "base/assertion_scope.h"

namespace ridge {
namespace {

thread_local bool should_throw_on_failure = false;

}  // namespace

AssertionScope::AssertionScope(bool should_throw)
    : previous_should_throw_(std::exchange(should_throw_on_failure, should_throw)) {}

AssertionScope::~AssertionScope() { should_throw_on_failure = previous_should_throw_; }

void fail_assertion(const char* file, int line, const char* condition, std::string_view detail) {
  const std::string message = fmt::format("{}:{}: assertion failed: {} {}", file, line, condition, detail);
  if (should_throw_on_failure) throw std::logic_error(message);
  fmt::print(stderr, "{}\n", message);
  std::abort();
}

}  // namespace ridge
