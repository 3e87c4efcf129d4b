#include "admin/cluster_admin.h"
#include "benchmarks/rotating/phases.h"
#include "client/client.h"
#include "cluster/operator_command.h"
#include "layout/pools.h"
#include "protocol/lifecycle_messages.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

constexpr uint32_t kFlashServerCount = 12;
constexpr Geometry kGeometry{8, 2};

// The default pool has the rotating disks.
class DiskPoolRun {
 public:
  explicit DiskPoolRun(const RotatingDiskOptions& options)
      : options_(options),
        cluster_(get_simulator(),
                 {.meta_count = 1,
                  .storage_count = options.server_count + kFlashServerCount,
                  .shard_count = options.shard_count,
                  .meta = {.root = {.default_pool_name = "disk"}, .files = {.rebalance_interval = 0s}},
                  .target = {.capacity_bytes = 64 * kGiB}}) {}

  Task<Status> run_direct_use() {
    RIDGE_CO_TRY(co_await start_cluster());
    RIDGE_CO_TRY(co_await measure_phase("writes", write_files({.geometry = kGeometry})));
    RIDGE_CO_TRY(co_await measure_phase("reads in the order of writing", read_files()));
    std::ranges::shuffle(files_, get_runtime().get_random());
    RIDGE_CO_TRY(co_await measure_phase("reads in random order", read_files()));
    co_return co_await measure_phase("repair", repair_server());
  }

  Task<Status> run_migration() {
    RIDGE_CO_TRY(co_await start_cluster());
    RIDGE_CO_TRY(co_await write_files({.pool_ids = {derive_pool_id("flash")}}));
    RIDGE_CO_TRY(co_await measure_phase("migration", migrate_files()));
    co_return co_await read_files();
  }

 private:
  struct File {
    Link link;
    uint64_t size = 0;
  };
  struct Sample {
    TimePoint time;
    DiskTraffic traffic;
  };

  Task<Status> start_cluster() {
    for (uint32_t index = 0; index < options_.server_count + kFlashServerCount; ++index) {
      const std::string name = fmt::format("storage-{}", index);
      const bool is_disk = index < options_.server_count;
      StorageServerOptions& server = cluster_.get_storage_options(name);
      server.pool_name = is_disk ? "disk" : "flash";
      server.targets.front().is_rotational = is_disk && !options_.uses_flash_profile;
      if (is_disk) disk_names_.push_back(name);
    }
    RIDGE_CO_TRY(co_await cluster_.start());
    for (const std::string& name : disk_names_)
      cluster_.get_host(name).get_disk().set_conditions(options_.disk);
    for (uint32_t index = 0; index < options_.client_count; ++index) {
      RIDGE_CO_ASSIGN(
          clients_.emplace_back(),
          co_await Client::connect({.connection = cluster_.get_connection_options(), .cache_bytes = 0}));
      RIDGE_CO_ASSIGN(const InodeReply directory, co_await clients_.back()->get_namespace().make_directory(
                                                      {}, kRootInode, std::to_string(index), 0755));
      directory_ids_.push_back(directory.attributes.inode_id);
    }
    std::string contents(2 * kMeanFileSize, 0);
    std::ranges::generate(contents, [] { return static_cast<char>(get_random_index(256)); });
    contents_ = Bytes::take_string(std::move(contents));
    // Sizes are uniform from 60% to 140% of the mean, so that a rule moves every file.
    files_.resize(options_.stored_mb * 1'000'000 * options_.server_count * 8 / 10 / kMeanFileSize);
    for (size_t index = 0; index < files_.size(); ++index) {
      files_[index] = {{directory_ids_[index % clients_.size()], std::to_string(index)},
                       kMeanFileSize * 6 / 10 + get_random_index(kMeanFileSize * 8 / 10)};
    }
    co_return {};
  }

  Sample take_sample() {
    Sample sample{get_time()};
    for (const std::string& name : disk_names_) {
      const DiskTraffic traffic = cluster_.get_host(name).get_disk().get_traffic();
      sample.traffic.read_bytes += traffic.read_bytes;
      sample.traffic.written_bytes += traffic.written_bytes;
    }
    return sample;
  }

  Task<> record_samples(std::vector<Sample>& samples) {
    for (;; co_await sleep_for(10ms)) samples.push_back(take_sample());
  }

  std::string format_rates(const Sample& first, const Sample& last) const {
    const double percent_bytes = to_seconds(last.time - first.time) *
                                 static_cast<double>(options_.disk.bytes_per_second * up_disk_count_) / 100;
    return fmt::format(
        "{:.2f} s, {:.1f}% written, {:.1f}% read", to_seconds(last.time - first.time),
        static_cast<double>(last.traffic.written_bytes - first.traffic.written_bytes) / percent_bytes,
        static_cast<double>(last.traffic.read_bytes - first.traffic.read_bytes) / percent_bytes);
  }

  // Prints the disks' traffic as a share of their sequential rate: in all, and without the first and the last
  // tenth of the bytes.
  Task<Status> measure_phase(std::string_view name, Task<Status> phase) {
    std::vector<Sample> samples = {take_sample()};
    TaskGroup sampler;
    sampler.spawn(record_samples(samples));
    RIDGE_CO_TRY(co_await phase);
    samples.push_back(take_sample());
    const auto sum_bytes = [](const Sample& sample) {
      return sample.traffic.read_bytes + sample.traffic.written_bytes;
    };
    const uint64_t byte_count = sum_bytes(samples.back()) - sum_bytes(samples.front());
    const auto find_sample = [&](uint64_t tenth_count) {
      return *std::ranges::lower_bound(samples, sum_bytes(samples.front()) + byte_count * tenth_count / 10,
                                       {}, sum_bytes);
    };
    fmt::print("{}: {} MB; whole {}; steady {}\n", name, byte_count / 1'000'000,
               format_rates(samples.front(), samples.back()), format_rates(find_sample(1), find_sample(9)));
    co_return {};
  }

  // Writes the file with `policy`, or reads it if there is none.
  Task<> transfer_file(Client& client, File file, std::optional<Policy> policy,
                       Semaphore::Permit /*permit*/) {
    const Bytes contents = contents_.slice(file.size % 4096, file.size);
    if (policy) {
      EXPECT_OK(co_await client.put_file({}, file.link, contents, {.policy = policy}));
    } else {
      CO_ASSERT_ASSIGN(const FileContents result, co_await client.get_file({}, file.link));
      EXPECT_TRUE(result.data.flatten().view() == contents.view()) << "wrong contents of " << file.link.name;
    }
  }

  Task<> run_client(size_t client_index, std::optional<Policy> policy) {
    Semaphore window(options_.window_mib * kMiB);
    TaskGroup transfers;
    for (size_t index = client_index; index < files_.size(); index += clients_.size()) {
      Semaphore::Permit permit = co_await window.acquire(files_[index].size);
      transfers.spawn(transfer_file(*clients_[client_index], files_[index], policy, std::move(permit)));
    }
    co_await transfers.join();
  }

  Task<> run_clients(std::optional<Policy> policy) {
    TaskGroup tasks;
    for (size_t index = 0; index < clients_.size(); ++index) tasks.spawn(run_client(index, policy));
    co_await tasks.join();
  }

  Task<Status> write_files(Policy policy) {
    co_await run_clients(policy);
    // The wait refuses files with a single copy.
    if (policy.geometry.has_parity()) RIDGE_CO_TRY(co_await wait_for_resync(cluster_.get_connection()));
    co_return {};
  }

  Task<Status> read_files() {
    co_await run_clients(std::nullopt);
    co_return {};
  }

  Task<Status> repair_server() {
    cluster_.wipe_node(disk_names_.front());
    --up_disk_count_;
    RIDGE_CO_TRY(co_await send_operator_command(
        cluster_.get_connection(), ChangeServerRequest{disk_names_.front(), ServerAction::kFail}));
    RIDGE_CO_TRY(co_await wait_for_repair(cluster_.get_connection()));
    co_return {};
  }

  Task<Status> migrate_files() {
    Client& client = *clients_.front();
    const LifecycleActions actions{LifecycleConversion{1s, {.geometry = kGeometry}}};
    RIDGE_CO_TRY(co_await client.get_shard_caller().call_mutation(
        kLifecycleShard, SetLifecycleRuleRequest{{}, kRootInode, actions}));
    for (auto file = files_.begin(); file != files_.end();) {
      RIDGE_CO_ASSIGN(const InodeReply reply,
                      co_await client.get_namespace().lookup({}, file->link.directory_id, file->link.name,
                                                             {.access = kReadAccess}));
      if (list_mirror_pools(reply.layout.value()).empty())
        ++file;
      else
        co_await sleep_for(20ms);
    }
    co_return {};
  }

  const RotatingDiskOptions options_;
  SimulatedCluster cluster_;
  uint64_t up_disk_count_ = options_.server_count;
  std::vector<std::string> disk_names_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<InodeId> directory_ids_;
  std::vector<File> files_;
  Bytes contents_;
};

}  // namespace

Task<Status> measure_direct_use(RotatingDiskOptions options) {
  DiskPoolRun run(options);
  co_return co_await run.run_direct_use();
}

Task<Status> measure_migration(RotatingDiskOptions options) {
  DiskPoolRun run(options);
  co_return co_await run.run_migration();
}

}  // namespace ridge
