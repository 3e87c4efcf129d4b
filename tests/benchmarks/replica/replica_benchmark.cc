// Measures the transactions a second of one leader thread, with real sockets, disk and RocksDB. Each replica
// is a thread. The transactions start inside the leader, so the cost of clients' RPCs is not included.

#include <CLI/CLI.hpp>
#include <atomic>
#include <filesystem>
#include <latch>
#include <thread>

#include "base/key_encoding.h"
#include "replica/host.h"
#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

struct Settings {
  std::string directory;
  std::string workload = "create";
  size_t node_count = 3;
  uint32_t group_count = 2;
  size_t concurrency = 2000;
  int duration_s = 10;
  int think_time_us = 0;
};

struct SharedState {
  explicit SharedState(const Settings& run_settings)
      : settings(run_settings),
        members(settings.node_count),
        addresses_known(static_cast<ptrdiff_t>(settings.node_count)) {}

  Settings settings;
  std::vector<GroupMember> members;
  std::latch addresses_known;
  std::optional<ClusterSecret> secret;
  std::atomic<uint64_t> term_count = 0;
  std::atomic<uint64_t> transaction_count = 0;
  std::atomic<uint64_t> total_latency_us = 0;
  std::atomic<bool> should_stop = false;
};

template <typename T>
T take_value(Result<T> result) {
  RIDGE_ASSERT(result.has_value(), "{}", result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

class LoadService final : public LeaderService {
 public:
  LoadService(Leadership& leadership, SharedState& state) : leadership_(leadership), state_(state) {
    ++state.term_count;
    for (size_t index = 0; index < state.settings.concurrency / state.settings.group_count; ++index) {
      tasks_.spawn(run_client(index));
    }
  }

  void flush_deferred_writes(Transaction& transaction) override {
    transaction.put("next", make_key(next_inode_));
  }

 private:
  Task<> run_client(uint64_t directory_id) {
    const std::string& workload = state_.settings.workload;
    while (true) {
      if (const int delay_us = state_.settings.think_time_us)
        co_await sleep_for(get_random_duration(0us, 2us * delay_us));
      const TimePoint start_time = get_time();
      co_await leadership_.wait_for_capacity();
      Transaction& transaction = leadership_.begin_transaction();
      const std::string name_key =
          make_key('d', directory_id, fmt::format("{:x}.nc", get_runtime().get_random()()));
      if (!transaction.get(name_key) && workload != "read") create_file(transaction, name_key);
      for (int count = 0; workload == "huge" && count < 500'000; ++count) create_file(transaction, name_key);
      if (workload == "queue") pop_queue_head(transaction);
      co_await leadership_.commit_transaction();
      state_.transaction_count.fetch_add(1, std::memory_order_relaxed);
      state_.total_latency_us.fetch_add((get_time() - start_time) / 1us, std::memory_order_relaxed);
    }
  }

  void create_file(Transaction& transaction, const std::string& name_key) {
    const uint64_t inode = ++next_inode_;
    std::string record(100, 'i');
    for (int count = 0; count < 6; ++count) record += make_key(get_runtime().get_random()());
    transaction.put(name_key, make_key(inode));
    transaction.put(make_key('i', inode), std::move(record));
    transaction.put(make_key('q', inode), {});
  }

  // Scans from the start of the queue, over the keys that were erased before.
  static void pop_queue_head(Transaction& transaction) {
    std::string head;
    transaction.scan("q", "r", [&](std::string_view key, std::string_view /*value*/) {
      head = key;
      return false;
    });
    transaction.erase(head);
  }

  Leadership& leadership_;
  SharedState& state_;
  uint64_t next_inode_ = 0;
  TaskGroup tasks_;
};

Task<> run_node(SharedState& state, size_t index) {
  const std::string directory = fmt::format("{}/{}", state.settings.directory, index);
  std::filesystem::create_directories(directory);
  RpcServer server(take_value(get_runtime().get_network().listen({"127.0.0.1", 0})), *state.secret);
  RpcClient client(derive_key(*state.secret, {.role = Role::kServer}));
  state.members[index] = {MetaNodeId{static_cast<uint32_t>(index + 1)}, server.get_local_address()};
  state.addresses_known.arrive_and_wait();

  const auto store = take_value(open_rocksdb_store(directory + "/store"));
  for (uint32_t group = 1; group <= state.settings.group_count; ++group) {
    take_value(co_await format_groups(*store, {{ShardId{group}, state.members}}));
  }
  const auto host = take_value(co_await ReplicaHost::open(
      {.log_directory = directory + "/log", .self = state.members[index]}, server, client, *store,
      [&](Leadership& leadership) { return std::make_unique<LoadService>(leadership, state); }));
  while (!state.should_stop) co_await sleep_for(100ms);
}

double read_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// Returns the CPU time of the process, then of each node's thread.
std::vector<double> read_cpu_times(std::vector<std::jthread>& threads) {
  std::vector<double> seconds{read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID)};
  for (std::jthread& thread : threads) {
    clockid_t clock{};
    pthread_getcpuclockid(thread.native_handle(), &clock);
    seconds.push_back(read_cpu_seconds(clock));
  }
  return seconds;
}

Task<> generate_secret(SharedState& state) {
  state.secret = generate_cluster_secret();
  co_return;
}

void run_benchmark(const Settings& settings) {
  SharedState state(settings);
  RealRuntime().run(generate_secret(state));
  std::vector<std::jthread> threads(settings.node_count);
  for (size_t index = 0; index < settings.node_count; ++index) {
    threads[index] = std::jthread([&state, index] { RealRuntime().run(run_node(state, index)); });
  }
  while (state.term_count < settings.group_count) std::this_thread::sleep_for(10ms);

  const std::vector<double> start_cpu = read_cpu_times(threads);
  const uint64_t start_count = state.transaction_count;
  std::this_thread::sleep_for(std::chrono::seconds(settings.duration_s));
  const auto count = static_cast<double>(state.transaction_count - start_count);
  const std::vector<double> end_cpu = read_cpu_times(threads);
  state.should_stop = true;

  fmt::print(
      "{:.1f} transactions/s; mean latency {} us; {} extra elections; CPU us a transaction (process, then "
      "threads):",
      count / settings.duration_s, state.total_latency_us / state.transaction_count,
      state.term_count - settings.group_count);
  for (size_t index = 0; index < end_cpu.size(); ++index) {
    fmt::print(" {:.2f}", (end_cpu[index] - start_cpu[index]) * 1e6 / count);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace ridge

int main(int argument_count, char** arguments) {
  ridge::Settings settings;
  CLI::App application("Measures one leader thread");
  application.add_option("directory", settings.directory, "Created, and removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--workload", settings.workload)
      ->check(CLI::IsMember({"create", "read", "queue", "huge"}));
  application.add_option("--nodes", settings.node_count)->check(CLI::PositiveNumber);
  application.add_option("--groups", settings.group_count)->check(CLI::PositiveNumber);
  application.add_option("--concurrency", settings.concurrency);
  application.add_option("--think-time-us", settings.think_time_us, "Mean pause of each client");
  application.add_option("--seconds", settings.duration_s)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  ridge::run_benchmark(settings);
  std::filesystem::remove_all(settings.directory);
}
