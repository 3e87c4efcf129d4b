#pragma once

// GoogleTest's ASSERT macros use `return`, which a coroutine cannot. These use `co_return`, and work in any
// coroutine that returns Task<>. The EXPECT macros work everywhere. Arguments may contain co_await.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/result.h"

namespace ridge {

template <typename T>
testing::AssertionResult check_success(const char* expression, const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure() << expression << " failed with code "
                                     << int{uint8_t(result.error().code)} << ": " << result.error().message;
}

template <typename T>
testing::AssertionResult check_error(const char* expression, const char* code_name, const Result<T>& result,
                                     ErrorCode code) {
  if (result.has_error_code(code)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "expected " << code_name << ", but "
                                     << (result ? std::string(expression) + " succeeded"
                                                : check_success(expression, result).message());
}

}  // namespace ridge

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are declarations and names.
#define CO_FATAL_FAILURE(message) co_return GTEST_MESSAGE_(message, ::testing::TestPartResult::kFatalFailure)
#define CO_ASSERT_WITH(formatter, left, right) GTEST_PRED_FORMAT2_(formatter, left, right, CO_FATAL_FAILURE)

#define CO_ASSERT_TRUE(...) GTEST_TEST_BOOLEAN_((__VA_ARGS__), #__VA_ARGS__, false, true, CO_FATAL_FAILURE)
#define CO_ASSERT_FALSE(...) GTEST_TEST_BOOLEAN_(!(__VA_ARGS__), #__VA_ARGS__, true, false, CO_FATAL_FAILURE)
#define CO_ASSERT_EQ(left, right) CO_ASSERT_WITH(::testing::internal::EqHelper::Compare, left, right)
#define CO_ASSERT_NE(left, right) CO_ASSERT_WITH(::testing::internal::CmpHelperNE, left, right)
#define CO_ASSERT_LT(left, right) CO_ASSERT_WITH(::testing::internal::CmpHelperLT, left, right)
#define CO_ASSERT_LE(left, right) CO_ASSERT_WITH(::testing::internal::CmpHelperLE, left, right)
#define CO_ASSERT_GT(left, right) CO_ASSERT_WITH(::testing::internal::CmpHelperGT, left, right)
#define CO_ASSERT_GE(left, right) CO_ASSERT_WITH(::testing::internal::CmpHelperGE, left, right)

// For a Result. A failure prints the error's message.
#define EXPECT_OK(...) EXPECT_PRED_FORMAT1(::ridge::check_success, (__VA_ARGS__))
#define ASSERT_OK(...) ASSERT_PRED_FORMAT1(::ridge::check_success, (__VA_ARGS__))
#define CO_ASSERT_OK(...) GTEST_PRED_FORMAT1_(::ridge::check_success, (__VA_ARGS__), CO_FATAL_FAILURE)
#define EXPECT_ERROR(result, code) EXPECT_PRED_FORMAT2(::ridge::check_error, result, code)

#define CO_ASSERT_ASSIGN_WITH(result, target, ...)                               \
  auto result = (__VA_ARGS__);                                                   \
  GTEST_ASSERT_(::ridge::check_success(#__VA_ARGS__, result), CO_FATAL_FAILURE); \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)

// Asserts success and moves the value into `target`: CO_ASSERT_ASSIGN(auto reply, co_await call());
#define CO_ASSERT_ASSIGN(target, ...) \
  CO_ASSERT_ASSIGN_WITH(RIDGE_CONCATENATE(ridge_result_, __LINE__), target, __VA_ARGS__)
