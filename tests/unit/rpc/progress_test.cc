// Timeouts that count only the time without progress, in virtual time.

#include "rpc/progress_log.h"
#include "unit/rpc/echo_service.h"

namespace ridge {
namespace {

const Address kServerAddress{"server", 7000};
constexpr CallOptions kExtendedOptions{.is_extended_by_progress = true};
constexpr uint64_t kLinkRate = 200'000;

// Its handler keeps one disk busy for `EchoRequest::delay`, or hangs if `should_fail` is set.
struct DiskService {
  explicit DiskService(RpcServer& server) : service(server, kEchoRoute) {
    service.add_handler<EchoRequest>(this, &DiskService::use_disk);
    service.enable_progress_reports();
  }

  Task<Result<EchoReply>> use_disk(const Identity& /*caller*/, EchoRequest request) {
    if (request.should_fail) co_await sleep_until(TimePoint::max());
    const Semaphore::Permit permit = co_await disk.acquire();
    co_await sleep_for(request.delay);
    co_return EchoReply{.data = make_zeros(request.extra_reply_size)};
  }

  Semaphore disk{1};
  RpcService service;
};

Task<> serve_requests(ServerLimits limits, bool has_disk, uint32_t cluster_version) {
  EchoServer echo({}, limits, kServerAddress);
  echo.server.require_format_version(cluster_version);
  std::optional<DiskService> disk_service;
  if (has_disk) disk_service.emplace(echo.server);
  co_await sleep_until(TimePoint::max());
}

class RpcProgress {
 protected:
  static Task<> start_server(ServerLimits limits = {}, bool has_disk = false,
                             uint32_t cluster_version = kMaxFormatVersion) {
    get_simulator().get_host("server").start_process(
        [=] { return serve_requests(limits, has_disk, cluster_version); });
    co_await sleep_for(1ms);
  }

  static Task<> expect_success(RpcClient& caller, EchoRequest request) {
    EXPECT_OK(co_await caller.call(kServerAddress, kEchoRoute, request, kExtendedOptions));
  }

  static Task<> call_from_new_client(EchoRequest request) {
    RpcClient new_client(make_test_key(Role::kMount));
    co_await expect_success(new_client, std::move(request));
  }

  static Task<> repeat_calls(RpcClient& caller, EchoRequest request) {
    while (true) co_await expect_success(caller, request);
  }

  // Sends all requests at once. They must take several timeouts in total.
  Task<> expect_slow_success(int call_count, EchoRequest request, bool uses_one_client = true) {
    const TimePoint start_time = get_time();
    TaskGroup calls;
    for (int index = 0; index < call_count; ++index)
      calls.spawn(uses_one_client ? expect_success(client, request) : call_from_new_client(request));
    co_await calls.join();
    EXPECT_GT(get_time() - start_time, 2 * kExtendedOptions.timeout);
  }

  Task<Duration> measure_failure(EchoRequest request, ErrorCode code,
                                 CallOptions options = kExtendedOptions) {
    const TimePoint start_time = get_time();
    EXPECT_ERROR(co_await client.call(kServerAddress, kEchoRoute, request, options), code);
    co_return get_time() - start_time;
  }

  RpcClient client{make_test_key(Role::kMount)};
};

SIMULATION_TEST_F(RpcProgress, WaitsBehindEarlierRequestsAlsoInFormatVersion5) {
  co_await start_server({}, false, kMinFormatVersion);
  simulator.get_network().set_send_rate("test", kLinkRate);
  co_await expect_slow_success(1000, {.data = make_zeros(20'000)});
}

SIMULATION_TEST_F(RpcProgress, WaitsForOneLargeRequest) {
  co_await start_server();
  simulator.get_network().set_send_rate("test", kLinkRate);
  co_await expect_slow_success(1, {.data = make_zeros(16 * kMiB)});
}

SIMULATION_TEST_F(RpcProgress, WaitsForLargeReplies) {
  co_await start_server();
  simulator.get_network().set_send_rate("server", kLinkRate);
  co_await expect_slow_success(2, {.extra_reply_size = 8 * kMiB});
}

SIMULATION_TEST_F(RpcProgress, WaitsForAReplyBehindThoseOfLaterCalls) {
  co_await start_server();
  simulator.get_network().set_send_rate("server", kLinkRate);
  TaskGroup first_call;
  first_call.spawn(expect_success(client, {.delay = 1s}));
  co_await expect_slow_success(20, {.extra_reply_size = kMiB});
  co_await first_call.join();
}

SIMULATION_TEST_F(RpcProgress, WaitsForMemoryBehindOtherClients) {
  co_await start_server({.client_request_bytes = kMiB});
  co_await expect_slow_success(10, {.data = make_zeros(600 * kKiB), .delay = 10s}, false);
}

SIMULATION_TEST_F(RpcProgress, WaitsForADiskBehindOtherClients) {
  co_await start_server({}, true);
  co_await expect_slow_success(100, {.delay = 1s}, false);
}

SIMULATION_TEST_F(RpcProgress, LaterCallsDoNotExtendAHungOne) {
  co_await start_server({}, true);
  std::optional<Duration> duration;
  TaskGroup calls;
  calls.spawn(store_result(measure_failure({.should_fail = true}, ErrorCode::kTimeout), duration));
  calls.spawn(repeat_calls(client, {.delay = 50ms}));
  co_await sleep_for(kExtendedOptions.timeout + 1ms);
  EXPECT_GE(duration, kExtendedOptions.timeout);
}

SIMULATION_TEST_F(RpcProgress, EndlessLaterRepliesDoNotKeepAHungCall) {
  co_await start_server({}, true);
  simulator.get_network().set_send_rate("server", 4 * kMiB);
  std::optional<Duration> duration;
  TaskGroup calls;
  calls.spawn(store_result(measure_failure({.should_fail = true}, ErrorCode::kTimeout), duration));
  for (int index = 0; index < 2; ++index) calls.spawn(repeat_calls(client, {.extra_reply_size = kMiB}));
  co_await sleep_for(2 * kExtendedOptions.timeout);
  EXPECT_TRUE(duration.has_value());
}

SIMULATION_TEST_F(RpcProgress, FailsIfTheServerNeverAdmitsTheRequest) {
  co_await start_server({.client_request_bytes = kMiB}, true);
  for (int index = 0; index < 2; ++index) {
    EXPECT_LT(
        co_await measure_failure({.data = make_zeros(600 * kKiB), .should_fail = true}, ErrorCode::kTimeout),
        kExtendedOptions.timeout + 1s);
  }
}

SIMULATION_TEST_F(RpcProgress, KeepsDeadlinesAndDetectsSilence) {
  co_await start_server();
  simulator.get_network().set_send_rate("test", kLinkRate);
  std::optional<Duration> duration;
  TaskGroup calls;
  calls.spawn(
      store_result(measure_failure({.data = make_zeros(16 * kMiB)}, ErrorCode::kUnreachable), duration));
  EXPECT_LT(co_await measure_failure({}, ErrorCode::kTimeout, {.timeout = 40s}), 41s);
  simulator.get_host("server").pause();
  co_await sleep_for(kExtendedOptions.silence_timeout * 5 / 4);
  EXPECT_TRUE(duration.has_value());
}

SIMULATION_TEST(ProgressLog, ReturnsTheLastProgressUpToASequence) {
  ProgressLog log;
  std::vector<std::pair<uint64_t, TimePoint>> events;
  for (int step = 0; step < 500; ++step) {
    co_await sleep_for(get_random_duration(0ms, 150ms));
    log.record_progress(events.emplace_back(step + get_random_index(20), get_time()).first);
    const uint64_t sequence = get_random_index(step + 20);
    TimePoint expected_time = TimePoint::min();
    for (const auto& [event_sequence, time] : events) {
      if (event_sequence <= sequence) expected_time = time;
    }
    EXPECT_LE(log.get_last_time(sequence), expected_time);
    EXPECT_GT(log.get_last_time(sequence) + ProgressLog::kResolution, expected_time);
  }
}

}  // namespace
}  // namespace ridge
