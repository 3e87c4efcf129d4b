// Injects faults at the peak of a burst on simulated disks with capped bandwidth, and prints the longest
// request of each kind before and after. Times are virtual, and computation takes none. See docs/scaling.md.

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "client/client.h"
#include "cluster/operator_command.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

constexpr Duration kWarmUpPeriod = 3s;
constexpr Duration kHealthyPeriod = 10s;
constexpr Duration kFaultyPeriod = 25s;
constexpr Duration kRequestInterval = 200ms;
constexpr Duration kBurstFileLifetime = 8s;
constexpr uint64_t kLargeFileSize = 3'750'000;
constexpr uint64_t kSmallFileSize = 32 * kKiB;
constexpr uint64_t kOldFileSize = 100'000;
constexpr size_t kOldFileCount = 64;
constexpr std::array<Policy, 2> kPolicies = {{{.data_mirror_count = 2}, {.geometry = {8, 2}}}};

struct Options {
  uint32_t server_count = 16;
  uint32_t client_count = 8;
  uint64_t window_mib = 2;
  uint64_t disk_mib_per_second = 16;
  bool has_small_files = false;
  std::vector<std::string> fault_names;
  uint64_t seed = 1;
};

struct FaultSite {
  SimulatedCluster& cluster;
  SimulatedHost& server;
  SimulatedHost& leader;  // Of the root group, and of some shards.
  uint64_t disk_bytes_per_second = 0;
};

void isolate_from_group(const FaultSite& site) {
  for (const std::string& name : site.cluster.get_meta_names()) {
    if (name == site.leader.get_name()) continue;
    get_simulator().get_network().block(name, site.leader.get_name());
    get_simulator().get_network().block(site.leader.get_name(), name);
  }
}

const std::map<std::string, void (*)(const FaultSite&)> kFaults = {
    {"kill", [](const FaultSite& site) { site.server.kill(); }},
    {"pause", [](const FaultSite& site) { site.server.pause(); }},
    {"destroy", [](const FaultSite& site) { site.server.crash(); }},
    {"slow",
     [](const FaultSite& site) {
       site.server.get_disk().set_conditions(
           {.latency = {100ms, 300ms}, .bytes_per_second = site.disk_bytes_per_second / 4});
     }},
    {"throttle",
     [](const FaultSite& site) {
       site.server.get_disk().set_conditions({.bytes_per_second = site.disk_bytes_per_second / 10});
     }},
    {"hang", [](const FaultSite& site) { site.server.get_disk().set_conditions({.latency = {1h, 1h}}); }},
    {"read-only",
     [](const FaultSite& site) {
       site.server.get_disk().set_conditions(
           {.write_error_probability = 1, .bytes_per_second = site.disk_bytes_per_second});
     }},
    {"meta-kill", [](const FaultSite& site) { site.leader.kill(); }},
    {"meta-pause", [](const FaultSite& site) { site.leader.pause(); }},
    {"meta-isolate",
     [](const FaultSite& site) { get_simulator().get_network().isolate(site.leader.get_name()); }},
    {"meta-isolate-from-group", isolate_from_group},
    {"meta-block-input",
     [](const FaultSite& site) { get_simulator().get_network().block("*", site.leader.get_name()); }},
    {"meta-block-output",
     [](const FaultSite& site) { get_simulator().get_network().block(site.leader.get_name(), "*"); }},
    {"meta-slow",
     [](const FaultSite& site) { site.leader.get_disk().set_conditions({.latency = {1s, 2s}}); }},
    {"meta-hang",
     [](const FaultSite& site) { site.leader.get_disk().set_conditions({.latency = {1h, 1h}}); }},
};

class FaultRun {
 public:
  FaultRun(Simulator& simulator, const Options& options)
      : options_(options),
        cluster_(simulator, {.storage_count = options.server_count,
                             .shard_count = 6,
                             .target = {.capacity_bytes = 32 * kGiB}}) {}

  Task<Status> run() {
    RIDGE_CO_TRY(co_await set_up());
    TaskGroup tasks;
    for (uint32_t index = 0; index < options_.client_count; ++index) tasks.spawn(write_burst());
    tasks.spawn(send_requests("new", &FaultRun::put_delayed_file));
    tasks.spawn(send_requests("immediate", &FaultRun::put_immediate_file));
    tasks.spawn(send_requests("append", &FaultRun::append_to_file));
    tasks.spawn(send_requests("overwrite", &FaultRun::overwrite_range));
    tasks.spawn(send_requests("read", &FaultRun::read_file));
    tasks.spawn(send_requests("wait", &FaultRun::wait_for_file));
    co_await sleep_for(kWarmUpPeriod);
    max_latencies_.clear();
    burst_bytes_ = 0;
    co_await sleep_for(kHealthyPeriod);
    print_period("before", kHealthyPeriod);
    RIDGE_CO_TRY(co_await inject_faults());
    co_await sleep_for(kFaultyPeriod);
    tasks.cancel_all();
    print_period("after", kFaultyPeriod);
    co_return {};
  }

 private:
  Task<Status> set_up() {
    RIDGE_CO_TRY(co_await cluster_.start());
    RIDGE_CO_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
    // New directories rotate over the shards.
    for (uint32_t index = 0; index < cluster_.get_connection().get_map()->get_shard_count(); ++index) {
      RIDGE_CO_ASSIGN(const InodeReply directory, co_await client_->get_namespace().make_directory(
                                                      {}, kRootInode, std::to_string(index), 0777));
      directory_ids_.push_back(directory.attributes.inode_id);
    }
    for (size_t index = 0; index < 2 * kOldFileCount; ++index) {
      RIDGE_CO_ASSIGN(
          old_links_.emplace_back(),
          co_await put_file(kOldFileSize, index % 2 == 0 ? SyncMode::kDelayed : SyncMode::kImmediate));
    }
    const PutOptions options{.policy = kPolicies[1]};
    RIDGE_CO_ASSIGN(const Attributes file, co_await client_->put_file({}, make_link(), contents_, options));
    awaited_inode_id_ = file.inode_id;
    RIDGE_CO_TRY(co_await wait_for_resync(cluster_.get_connection()));
    for (const std::string& name : cluster_.get_storage_names())
      cluster_.get_host(name).get_disk().set_conditions(
          {.bytes_per_second = options_.disk_mib_per_second * kMiB});
    co_return {};
  }

  Task<Status> inject_faults() {
    RIDGE_CO_ASSIGN(const std::string leader_name, co_await cluster_.find_leader_name(kRootShard));
    for (size_t index = 0; index < options_.fault_names.size(); ++index) {
      const std::string server_name = cluster_.get_storage_names().at(index);
      kFaults.at(options_.fault_names[index])({cluster_, cluster_.get_host(server_name),
                                               cluster_.get_host(leader_name),
                                               options_.disk_mib_per_second * kMiB});
      if (options_.fault_names[index] != "destroy") continue;
      RIDGE_CO_TRY(co_await send_operator_command(cluster_.get_connection(),
                                                  ChangeServerRequest{server_name, ServerAction::kFail}));
    }
    co_return {};
  }

  void print_period(std::string_view name, Duration period) {
    fmt::print("{:6} {:4.0f} MiB/s", name,
               static_cast<double>(std::exchange(burst_bytes_, 0)) / kMiB / to_seconds(period));
    for (const auto& [kind, latency] : std::exchange(max_latencies_, {}))
      fmt::print(", {} {:.2f}", kind, to_seconds(latency));
    fmt::print("\n");
  }

  // A request that is cancelled at the end of the run counts with its age.
  Task<> measure_request(std::string_view kind, Task<Status> request) {
    const absl::Cleanup record_latency = [&, start_time = get_time()] {
      max_latencies_[kind] = std::max(max_latencies_[kind], get_time() - start_time);
      if (get_time() - start_time > 1s)
        spdlog::info("{} took {:.2f} s", kind, to_seconds(get_time() - start_time));
    };
    EXPECT_OK(co_await request) << kind;
  }

  Task<> send_requests(std::string_view kind, Task<Status> (FaultRun::*send_request)()) {
    for (TaskGroup requests;; co_await sleep_for(get_random_duration(0s, 2 * kRequestInterval)))
      requests.spawn(measure_request(kind, (this->*send_request)()));
  }

  Link make_link() {
    return {directory_ids_[get_random_index(directory_ids_.size())], std::to_string(file_count_++)};
  }

  Task<Status> put_contents(Client& client, Link link, uint64_t size, Policy policy) {
    const PutOptions options{.policy = policy};
    RIDGE_CO_TRY(co_await client.put_file({}, std::move(link), contents_.slice(0, size), options));
    co_return {};
  }

  Task<> write_burst_file(Client& client, uint64_t size, Semaphore::Permit permit) {
    const Link link = make_link();
    co_await measure_request("burst",
                             put_contents(client, link, size, kPolicies[options_.has_small_files ? 0 : 1]));
    burst_bytes_ += size;
    permit = {};
    co_await sleep_for(kBurstFileLifetime);
    EXPECT_OK(co_await client.get_namespace().unlink({}, link.directory_id, link.name));
  }

  Task<> write_burst() {
    CO_ASSERT_ASSIGN(const auto client,
                     co_await Client::connect({.connection = cluster_.get_connection_options()}));
    const uint64_t mean_size = options_.has_small_files ? kSmallFileSize : kLargeFileSize;
    Semaphore window(options_.window_mib * kMiB);
    for (TaskGroup puts;;) {
      const uint64_t size = mean_size / 2 + get_random_index(mean_size);
      puts.spawn(write_burst_file(*client, size, co_await window.acquire(size)));
    }
  }

  Task<Result<Link>> put_file(uint64_t size, SyncMode sync_mode) {
    Policy policy = kPolicies[get_random_index(kPolicies.size())];
    policy.sync_mode = sync_mode;
    const Link link = make_link();
    RIDGE_CO_TRY(co_await put_contents(*client_, link, size, policy));
    co_return link;
  }

  Task<Status> put_delayed_file() {
    RIDGE_CO_TRY(co_await put_file(kSmallFileSize, SyncMode::kDelayed));
    co_return {};
  }

  Task<Status> put_immediate_file() {
    RIDGE_CO_TRY(co_await put_file(kSmallFileSize, SyncMode::kImmediate));
    co_return {};
  }

  Task<Result<OpenFile>> open_changed_file() {
    return client_->open_file({}, old_links_[kOldFileCount + get_random_index(kOldFileCount)], O_WRONLY);
  }

  Task<Status> append_to_file() {
    RIDGE_CO_ASSIGN(OpenFile file, co_await open_changed_file());
    RIDGE_CO_TRY(co_await file.append(contents_.slice(0, kSmallFileSize)));
    co_return co_await file.close();
  }

  Task<Status> overwrite_range() {
    RIDGE_CO_ASSIGN(OpenFile file, co_await open_changed_file());
    RIDGE_CO_TRY(co_await file.write(get_random_index(kOldFileSize), contents_.slice(0, kSmallFileSize)));
    co_return co_await file.close();
  }

  Task<Status> read_file() {
    RIDGE_CO_TRY(co_await client_->get_file({}, old_links_[get_random_index(kOldFileCount)]));
    co_return {};
  }

  // The file is protected, because the wait for a file with its only copy on the faulty server must not end.
  Task<Status> wait_for_file() {
    FileAdmin admin(client_->get_shard_caller(), {});
    RIDGE_CO_ASSIGN(const WaitOutcome outcome, co_await admin.wait_for_resync(awaited_inode_id_));
    EXPECT_EQ(outcome, WaitOutcome::kProtected);
    co_return {};
  }

  const Options& options_;
  SimulatedCluster cluster_;
  Bytes contents_ = Bytes::take_string(std::string(kChunkSize, 'x'));
  std::unique_ptr<Client> client_;  // For all requests but those of the burst.
  std::vector<InodeId> directory_ids_;
  std::vector<Link> old_links_;  // The first half is only read, and the second half is only changed.
  InodeId awaited_inode_id_{};
  uint64_t file_count_ = 0;
  uint64_t burst_bytes_ = 0;
  std::map<std::string_view, Duration> max_latencies_;
};

Task<> run_faults(const Options& options, Simulator& simulator) {
  EXPECT_OK(co_await FaultRun(simulator, options).run());
}

}  // namespace
}  // namespace ridge

int main(int argc, char** argv) {
  ridge::Options options;
  CLI::App command(
      "Simulates faults during a burst on capped disks, and prints the longest requests in seconds");
  command.option_defaults()->always_capture_default();
  command.add_option("faults", options.fault_names, "Each storage fault hits another server")
      ->check(CLI::IsMember(ridge::kFaults));
  command.add_option("--storage", options.server_count, "Storage servers")->check(CLI::Range(11, 1000));
  command.add_option("--clients", options.client_count, "Writers of the burst");
  command.add_option("--window", options.window_mib, "MiB that each writer has in flight")
      ->check(CLI::PositiveNumber);
  command.add_option("--disk-rate", options.disk_mib_per_second, "MiB/s of each disk")
      ->check(CLI::PositiveNumber);
  command.add_flag("--small", options.has_small_files,
                   "Files of 32 KiB with 2 mirrors, instead of 3.75 MB with 8+2");
  command.add_option("--seed", options.seed);
  CLI11_PARSE(command, argc, argv);
  ridge::run_simulation(std::bind_front(ridge::run_faults, std::cref(options)), options.seed);
  return testing::Test::HasFailure() ? 1 : 0;
}
