#pragma once

#include <fmt/core.h>

#include <string_view>

namespace ridge {

// Prints the failed condition and aborts the process.
[[noreturn]] void fail_assertion(const char* file, int line, const char* condition,
                                 std::string_view detail = {});

}  // namespace ridge

// Aborts if an invariant is broken, in every build type. The optional arguments are a format string and
// its values. Never use it on input from a peer, a disk or a user: return an Error instead.
#define RIDGE_ASSERT(condition, ...)  \
  (__builtin_expect(!!(condition), 1) \
       ? void()                       \
       : ::ridge::fail_assertion(__FILE__, __LINE__, #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
