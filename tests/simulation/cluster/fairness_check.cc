#include "simulation/cluster/fairness_check.h"

#include <spdlog/spdlog.h>

#include "admin/cluster_admin.h"
#include "client/client.h"
#include "cluster/operator_command.h"
#include "meta/request_scheduler.h"
#include "protocol/limit_messages.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "support/result_value.h"

namespace ridge {
namespace {

constexpr uint32_t kRunawayUserId = 1001;
constexpr uint32_t kAnalystUserId = 1002;
constexpr char kJobId[] = "4711";

Task<> stat_root(Client& client, uint32_t user_id, uint64_t& finished_count) {
  EXPECT_OK(co_await client.get_namespace().get_inode({user_id}, kRootInode));
  ++finished_count;
}

Task<> repeat_stat(Client& client, uint32_t user_id, uint64_t& finished_count) {
  while (true) co_await stat_root(client, user_id, finished_count);
}

Task<> read_file(Client& client, std::string name, uint64_t expected_size) {
  CO_ASSERT_ASSIGN(const FileContents contents, co_await client.get_file({}, Link{kRootInode, name}));
  EXPECT_EQ(contents.data.size(), expected_size);
}

Task<> write_file(Client& client, std::string name, uint64_t size) {
  EXPECT_OK(co_await client.put_file({}, Link{kRootInode, name},
                                     ByteChain(Bytes::copy_from(std::string(size, 'x'))),
                                     {.policy = Policy{1}}));
}

Task<> repeat_scan_step(RequestScheduler& scheduler, uint64_t& step_count) {
  for (;; ++step_count) co_await scheduler.wait_for_scan_turn();
}

// A step takes no virtual time, so the pause is that for the shortest one.
Task<> check_scan_pacing() {
  RequestScheduler scheduler;
  uint64_t step_count = 0;
  TaskGroup scans;
  for (int index = 0; index < 4; ++index) scans.spawn(repeat_scan_step(scheduler, step_count));
  co_await sleep_for(1ms);
  const uint64_t idle_step_count = std::exchange(step_count, 0);
  std::optional<Task<>> turn = scheduler.admit_request({.role = Role::kMount}, LookupRequest::kMethod, {});
  EXPECT_TRUE(turn && co_await with_timeout(1ms, std::move(*turn))) << "scan does not yield";
  co_await sleep_for(1ms);
  EXPECT_LT(step_count, idle_step_count / 3) << "scan does not yield";
  EXPECT_GT(step_count, 10U) << "starved scan";
}

Task<> wait_for_turn(RequestScheduler& scheduler, MethodId method, uint32_t user_id, uint64_t client_id,
                     uint64_t& started_count) {
  const LookupRequest request{.header = {{user_id}, SessionId{client_id}}};
  Task<> turn =
      scheduler.admit_request({.role = Role::kMount}, method, {Bytes::copy_from(encode(request))}).value();
  co_await turn;
  ++started_count;
}

Task<> send_requests(RequestScheduler& scheduler, Duration interval) {
  uint64_t started_count = 0;
  TaskGroup requests;
  while (true) {
    requests.spawn(wait_for_turn(scheduler, CreateRequest::kMethod, kRunawayUserId, 1, started_count));
    co_await sleep_for(interval);
  }
}

Task<uint64_t> count_scan_steps(Duration request_interval) {
  RequestScheduler scheduler;
  uint64_t step_count = 0;
  TaskGroup tasks;
  tasks.spawn(send_requests(scheduler, request_interval));
  tasks.spawn(repeat_scan_step(scheduler, step_count));
  co_await sleep_for(10ms);
  co_return step_count;
}

Task<> check_scan_beside_backlog() {
  const uint64_t light_step_count = co_await count_scan_steps(5ms);
  const uint64_t busy_step_count = co_await count_scan_steps(1us);
  EXPECT_LT(busy_step_count, light_step_count * 3 / 5) << "scan does not yield to a backlog";
  EXPECT_GT(busy_step_count, light_step_count * 2 / 5) << "starved scan";
}

// Each client of the burst has one waiting request, so equal shares for clients give the order of arrival.
Task<> check_reader_beside_burst() {
  constexpr uint64_t kClientCount = 4000;
  // As a message needs from one socket to the next.
  constexpr int kPassCount = 6;
  RequestScheduler scheduler;
  uint64_t started_count = 0;
  TaskGroup burst;
  for (uint64_t id = 1; id <= kClientCount; ++id)
    burst.spawn(wait_for_turn(scheduler, CreateRequest::kMethod, kRunawayUserId, id, started_count));
  co_await wait_for_turn(scheduler, LookupRequest::kMethod, kAnalystUserId, 0, started_count);
  EXPECT_EQ(scheduler.adjust_round_interval(1ms), 0ms) << "light user waits for a round";

  int slice_count = 0;
  for (int index = 0; index < kPassCount; ++index) {
    const uint64_t previous_count = started_count;
    co_await yield_now();
    if (started_count > previous_count) ++slice_count;
  }
  // The first is the rest of the analyst's own slice.
  EXPECT_LE(slice_count, 2) << "slices delay a message";

  co_await wait_for_turn(scheduler, LookupRequest::kMethod, kRunawayUserId, 0, started_count);
  EXPECT_LT(started_count, kClientCount / 2) << "read waits behind changes";
  co_await burst.join();
  co_await sleep_for(10ms);
  EXPECT_EQ(scheduler.adjust_round_interval(0ms), 0ms) << "rounds are spaced without a backlog";
  for (uint64_t id = 1; id <= kClientCount; ++id)
    burst.spawn(wait_for_turn(scheduler, CreateRequest::kMethod, kRunawayUserId, id, started_count));
  EXPECT_GT(scheduler.adjust_round_interval(0ms), 0ms) << "rounds are not spaced during a backlog";
  burst.cancel_all();
  EXPECT_EQ(scheduler.adjust_round_interval(0ms), 0ms) << "cancelled requests count as a backlog";
}

class FairnessCheck {
 public:
  explicit FairnessCheck(Simulator& simulator)
      : simulator_(simulator),
        cluster_(simulator, {.storage_count = 1, .thread_count = 1, .shard_count = 1}) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    CO_ASSERT_OK(co_await cluster_.start());
    co_await check_scan_pacing();
    co_await check_scan_beside_backlog();
    co_await check_reader_beside_burst();
    co_await check_metadata_queue();
    co_await check_disk_queue();
    co_await check_drain();
    co_await check_limit();
  }

 private:
  Task<Client*> connect_client(LoadOwner owner) {
    ClientOptions options{.connection = cluster_.get_connection_options(), .cache_bytes = 0};
    options.connection.load_owner = std::move(owner);
    auto client = co_await Client::connect(options);
    co_return clients_.emplace_back(std::move(client).value()).get();
  }

  Task<> check_metadata_queue() {
    constexpr uint64_t kStormRequestCount = 2000;
    // A client of the same user has its own queue too.
    const uint32_t analyst_id = draw_value({kRunawayUserId, kAnalystUserId});
    Client& runaway = *co_await connect_client({kRunawayUserId});
    Client& analyst = *co_await connect_client({analyst_id});
    uint64_t finished_count = 0;
    for (Client* client : {&runaway, &analyst}) co_await stat_root(*client, 0, finished_count);
    simulator_.get_network().set_latency({1us, 5us});
    TaskGroup storm;
    for (uint64_t index = 0; index < kStormRequestCount; ++index)
      storm.spawn(stat_root(runaway, kRunawayUserId, finished_count));
    // The storm has reached the shard after this time.
    co_await sleep_for(50us);
    const uint64_t start_count = finished_count;
    co_await stat_root(analyst, analyst_id, finished_count);
    spdlog::info("{} requests of the storm ended during the analyst's", finished_count - start_count);
    EXPECT_LT(finished_count, kStormRequestCount / 2) << "unfair metadata queue";
    co_await storm.join();
    simulator_.get_network().set_latency({50us, 200us});
  }

  Task<> check_disk_queue() {
    constexpr uint64_t kLargeSize = 256 * kKiB;
    constexpr uint64_t kSmallSize = 100;
    constexpr uint64_t kDiskRate = 20 * kMiB;
    constexpr int kLargeCount = 64;
    constexpr int kSmallCount = 8;
    Client& runaway = *co_await connect_client({kRunawayUserId});
    Client& analyst = *co_await connect_client({kAnalystUserId});
    for (int index = 0; index < kLargeCount; ++index)
      co_await write_file(runaway, fmt::format("large-{}", index), kLargeSize);
    for (int index = 0; index < kSmallCount; ++index)
      co_await write_file(analyst, fmt::format("small-{}", index), kSmallSize);
    // The restart empties the server's caches.
    cluster_.get_host("storage-0").kill();
    cluster_.start_node("storage-0");
    co_await sleep_for(5s);
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
    cluster_.get_host("storage-0").get_disk().set_conditions({.bytes_per_second = kDiskRate});
    co_await read_file(analyst, "small-0", kSmallSize);
    TaskGroup storm;
    for (int index = 0; index < kLargeCount; ++index)
      storm.spawn(read_file(runaway, fmt::format("large-{}", index), kLargeSize));
    Duration max_latency{};
    for (int index = 1; index < kSmallCount; ++index) {
      co_await sleep_for(20ms);
      const TimePoint start_time = get_time();
      co_await read_file(analyst, fmt::format("small-{}", index), kSmallSize);
      max_latency = std::max(max_latency, get_time() - start_time);
    }
    spdlog::info("the analyst's longest read took {} us", max_latency / 1us);
    EXPECT_LT(max_latency, get_refill_time(kMiB, kDiskRate)) << "unfair disk queue";
    co_await storm.join();
    cluster_.get_host("storage-0").get_disk().set_conditions({});
  }

  // The paced routine pass must find the blobs of a draining server, before the final search of the wait
  // does.
  Task<> check_drain() {
    ClusterConnection& connection = cluster_.get_connection();
    cluster_.start_node("storage-1");
    CO_ASSERT_OK(co_await cluster_.wait_until_ready());
    CO_ASSERT_OK(
        co_await send_operator_command(connection, ChangeServerRequest{"storage-0", ServerAction::kDrain}));
    CO_ASSERT_OK(co_await wait_for_repair(connection, {.deadline = get_time() + 60s}));
    EXPECT_FALSE(get_hooks().counters.contains("branch: blob on a draining target found by a wait"))
        << "blob left on a drained server by the routine pass";
    cluster_.wipe_node("storage-0");
    const auto contents = co_await clients_.front()->get_file({}, Link{kRootInode, "small-0"});
    EXPECT_TRUE(contents.has_value()) << "blob left on a drained server";
  }

  Task<> check_limit() {
    constexpr uint64_t kRate = 50;
    constexpr uint64_t kSecondCount = 4;
    const LimitSubject subject = draw_boolean(0.5) ? LimitSubject{kRunawayUserId} : LimitSubject{0, kJobId};
    ClusterConnection& connection = cluster_.get_connection();
    CO_ASSERT_OK(co_await send_operator_command(connection, SetRateLimitRequest{subject, kRate, kMiB}));
    uint64_t finished_count = 0;
    TaskGroup job;
    for (int index = 0; index < 3; ++index) {
      Client& client = *co_await connect_client({kRunawayUserId, kJobId});
      for (uint32_t count = draw_integer(1, 4); count > 0; --count)
        job.spawn(repeat_stat(client, kRunawayUserId, finished_count));
    }
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster_.find_leader_name(kRootShard));
    cluster_.get_host(leader_name).crash();
    co_await sleep_for(10s);
    finished_count = 0;
    co_await sleep_for(kSecondCount * 1s);
    EXPECT_NEAR(static_cast<double>(finished_count), kRate * kSecondCount, kRate) << "wrong capped rate";
    job.cancel_all();

    Client& capped_client = *clients_.back();
    Client& analyst = *co_await connect_client({kAnalystUserId});
    const TimePoint start_time = get_time();
    co_await write_file(capped_client, "capped", 2 * kMiB);
    co_await read_file(capped_client, "capped", 2 * kMiB);
    EXPECT_GT(get_time() - start_time, 3s) << "wrong capped rate";
    job.spawn(write_file(capped_client, "waiting", 8 * kMiB));
    EXPECT_TRUE(co_await with_timeout(1s, read_file(analyst, "capped", 2 * kMiB))) << "capped the wrong user";
    CO_ASSERT_OK(co_await send_operator_command(connection, SetRateLimitRequest{subject, 0, 0}));
    EXPECT_TRUE(co_await with_timeout(4s, job.join())) << "removed cap still applies";
  }

  Simulator& simulator_;
  SimulatedCluster cluster_;
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace

Task<> check_fairness(Simulator& simulator) {
  FairnessCheck check(simulator);
  co_await check.run_check();
}

}  // namespace ridge
