#include "runtime/real/resolver.h"

#include <atomic>
#include <semaphore>

#include "runtime/real/real_runtime.h"
#include "support/assertions.h"

namespace ridge {
namespace {

Task<> check_hung_name_service() {
  std::counting_semaphore<> answers(1);
  std::atomic<int> query_count = 0;
  Resolver resolver([&](const std::string& host) -> Resolver::Addresses {
    if (host == "other") return std::vector<std::string>{"127.0.1.1"};
    const int number = ++query_count;
    answers.acquire();
    return std::vector{fmt::format("127.0.0.{}", number)};
  });
  // The second query hangs.
  for (int count = 0; count < 100; ++count)
    EXPECT_EQ((co_await resolver.resolve_host("server"))->front(), "127.0.0.1");
  EXPECT_LE(query_count, 2);
  EXPECT_OK(co_await resolver.resolve_host("other"));
  answers.release(1000);
  while ((co_await resolver.resolve_host("server"))->front() == "127.0.0.1") co_await sleep_for(1ms);
}

TEST(Resolver, UsesThePreviousAddressesWhileAQueryHangs) { RealRuntime().run(check_hung_name_service()); }

}  // namespace
}  // namespace ridge
