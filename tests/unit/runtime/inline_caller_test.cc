#include "runtime/real/inline_caller.h"

#include <future>

#include "runtime/real/real_runtime.h"
#include "support/assertions.h"

namespace ridge {
namespace {

using CallOutcome = std::optional<InlineCaller::CallResult>;

InlineCaller& get_caller() { return get_real_runtime().get_inline_caller(); }

Task<> check_lone_and_concurrent_calls() {
  const auto get_thread_id = [] { return ::gettid(); };
  std::optional<CallOutcome> first;
  TaskGroup calls;
  calls.spawn(store_result(get_caller().try_call(get_thread_id), first));
  EXPECT_FALSE(co_await get_caller().try_call(get_thread_id));
  co_await calls.join();
  CO_ASSERT_TRUE(first->has_value());
  EXPECT_EQ((*first)->value, ::gettid());

  calls.spawn(store_result(get_caller().try_call(get_thread_id), first));
  get_caller().decline_pending_call();
  co_await calls.join();
  EXPECT_FALSE(first->has_value());
}

TEST(InlineCaller, RunsOnlyALoneCallOnTheThreadOfTheLoop) {
  RealRuntime().run(check_lone_and_concurrent_calls());
}

Task<> check_hung_call(bool should_cancel) {
  std::promise<void> release;
  std::optional<CallOutcome> outcome;
  TaskGroup calls;
  const auto wait_for_release = [released = release.get_future().share()] {
    released.wait();
    return 7;
  };
  calls.spawn(store_result(get_caller().try_call(wait_for_release), outcome));
  co_await sleep_for(1ms);
  EXPECT_FALSE(co_await get_caller().try_call([] { return 0; }));
  if (should_cancel) calls.cancel_all();
  release.set_value();
  co_await calls.join();
  CO_ASSERT_EQ(outcome.has_value(), !should_cancel);
  if (outcome) EXPECT_EQ((*outcome)->value, 7);
}

TEST(InlineCaller, LoopRunsWhileACallHangs) {
  for (const bool should_cancel : {false, true}) RealRuntime().run(check_hung_call(should_cancel));
}

}  // namespace
}  // namespace ridge
