#include "base/assertion.h"

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <stdexcept>

#include "base/assertion_filter.h"

namespace ridge {
namespace {

std::atomic<bool (*)()> assertion_filter = nullptr;

}  // namespace

void set_assertion_filter(bool (*should_throw)()) { assertion_filter = should_throw; }

void fail_assertion(const char* file, int line, const char* condition, std::string_view detail) {
  const std::string message = fmt::format("{}:{}: assertion failed: {} {}", file, line, condition, detail);
  if (const auto should_throw = assertion_filter.load(); should_throw != nullptr && should_throw())
    throw std::logic_error(message);
  fmt::print(stderr, "{}\n", message);
  std::abort();
}

}  // namespace ridge
