// Runs a burst and a repair on simulated disks with capped bandwidth, and prints how the placement of the
// blobs affects them and the chance of a loss. Times are virtual, and computation takes none. See
// docs/scaling.md.

#include <CLI/CLI.hpp>
#include <map>
#include <set>

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "client/client.h"
#include "cluster/operator_command.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

constexpr const char* kLostServerName = "storage-0";
constexpr uint32_t kTrialCount = 20'000;

struct Options {
  uint32_t server_count = 64;
  uint32_t client_count = 32;
  uint64_t window_mib = 16;
  uint64_t stored_mib = 80;
  uint64_t disk_mib_per_second = 4;
  uint64_t link_mib_per_second = 0;
  uint64_t resync_buffer_mib = WriteShapeOptions().resync_buffer_bytes / kMiB;
  WriteSetOptions write_set;
  uint32_t group_size = 0;
  uint32_t parity_count = 2;
  uint32_t servers_per_domain = 1;
  uint64_t file_kib = 3662;
  uint32_t added_server_count = 0;
  uint32_t down_server_count = 0;
  uint64_t capacity_mib = 32 * kGiB / kMiB;
  bool should_measure_exposure = true;
  bool has_small_files = false;
  bool is_mirrored = false;
  uint64_t seed = 1;
};

class PlacementRun {
 public:
  PlacementRun(Simulator& simulator, const Options& options)
      : options_(options),
        cluster_(simulator,
                 {.meta_count = 1,
                  .storage_count = options.server_count,
                  .servers_per_domain = options.servers_per_domain,
                  .shard_count = 16,
                  .meta = {.root = {.failure_delay = 24h, .placement_group_size = options.group_size},
                           .files = {.rebalance_interval = 0s}},
                  .target = {.capacity_bytes = options.capacity_mib * kMiB, .cache_bytes = 256 * kMiB}}) {}

  Task<Status> run() {
    RIDGE_CO_TRY(co_await cluster_.start());
    cap_disks();
    if (options_.link_mib_per_second > 0) {
      get_simulator().get_network().set_send_rate(get_simulator().get_executing_host()->get_name(),
                                                  options_.link_mib_per_second * kMiB);
    }
    ConnectionOptions connection = cluster_.get_connection_options();
    connection.write_shape.resync_buffer_bytes = options_.resync_buffer_mib * kMiB;
    connection.write_shape.write_set = options_.write_set;
    for (uint32_t index = 0; index < options_.client_count; ++index) {
      RIDGE_CO_ASSIGN(writers_.emplace_back().client, co_await Client::connect({.connection = connection}));
    }
    RIDGE_CO_TRY(co_await measure_burst());
    RIDGE_CO_TRY(co_await measure_layouts());
    RIDGE_CO_TRY(co_await measure_repair());
    if (options_.added_server_count > 0) RIDGE_CO_TRY(co_await measure_changes());
    co_return {};
  }

 private:
  struct Writer {
    std::unique_ptr<Client> client;
    std::vector<InodeId> inode_ids;
  };

  struct TrafficSample {
    TimePoint time = get_time();
    std::map<std::string, DiskTraffic> traffic_by_server;
  };

  void cap_disks() {
    for (const std::string& name : cluster_.get_storage_names())
      cluster_.get_host(name).get_disk().set_conditions(
          {.bytes_per_second = options_.disk_mib_per_second * kMiB});
  }

  TrafficSample sample_traffic() {
    TrafficSample sample;
    for (const std::string& name : cluster_.get_storage_names())
      sample.traffic_by_server[name] = cluster_.get_host(name).get_disk().get_traffic();
    return sample;
  }

  double get_transfer_seconds(uint64_t byte_count) const {
    return static_cast<double>(byte_count) / static_cast<double>(options_.disk_mib_per_second * kMiB);
  }

  // A disk's reads and writes are capped separately.
  void print_traffic(std::string_view phase, const TrafficSample& start) {
    DiskTraffic total;
    uint64_t max_bytes = 0;
    for (const auto& [name, traffic] : sample_traffic().traffic_by_server) {
      const uint64_t read_bytes = traffic.read_bytes - start.traffic_by_server.at(name).read_bytes;
      const uint64_t written_bytes = traffic.written_bytes - start.traffic_by_server.at(name).written_bytes;
      total.read_bytes += read_bytes;
      total.written_bytes += written_bytes;
      max_bytes = std::max({max_bytes, read_bytes, written_bytes});
    }
    fmt::print("{} {:.1f} s, busiest disk {:.1f} s, {} MiB read, {} MiB written\n", phase,
               to_seconds(get_time() - start.time), get_transfer_seconds(max_bytes), total.read_bytes / kMiB,
               total.written_bytes / kMiB);
  }

  Task<> put_file(Writer& writer, Link link, uint64_t size, Semaphore::Permit /*permit*/) {
    CO_ASSERT_ASSIGN(const Attributes file,
                     co_await writer.client->put_file({}, std::move(link), contents_.slice(0, size)));
    writer.inode_ids.push_back(file.inode_id);
  }

  Task<> write_files(Writer& writer, std::string directory_name) {
    CO_ASSERT_ASSIGN(const auto directory,
                     co_await writer.client->get_namespace().create(
                         {.directory_id = kRootInode,
                          .name = directory_name,
                          .type = FileType::kDirectory,
                          .mode = 0777,
                          .policy = options_.is_mirrored ? Policy{.data_mirror_count = 2}
                                                         : Policy{.geometry = {8, options_.parity_count}}}));
    const uint64_t stored_bytes = options_.stored_mib * kMiB * options_.server_count / options_.client_count;
    const uint64_t mean_size = options_.has_small_files ? 32 * kKiB : options_.file_kib * kKiB;
    Semaphore window(options_.window_mib * kMiB);
    TaskGroup puts;
    for (uint64_t remaining_bytes = options_.is_mirrored ? stored_bytes / 2
                                                         : stored_bytes * 8 / (8 + options_.parity_count);
         remaining_bytes > 0;) {
      const uint64_t size =
          std::min(remaining_bytes, mean_size / 2 + get_runtime().get_random()() % mean_size);
      remaining_bytes -= size;
      puts.spawn(put_file(writer, {directory.attributes.inode_id, std::to_string(remaining_bytes)}, size,
                          co_await window.acquire(size)));
    }
    co_await puts.join();
  }

  Task<Status> measure_burst() {
    const TimePoint start_time = get_time();
    TaskGroup tasks;
    for (size_t index = 0; index < writers_.size(); ++index)
      tasks.spawn(write_files(writers_[index], std::to_string(index)));
    co_await tasks.join();
    const double durable_s = to_seconds(get_time() - start_time);
    RIDGE_CO_TRY(co_await wait_for_resync(cluster_.get_connection()));
    const double protected_s = to_seconds(get_time() - start_time);
    RIDGE_CO_ASSIGN(const ClusterView view, co_await fetch_cluster_view(cluster_.get_connection()));
    uint64_t max_bytes = 0;
    for (const TargetReport& target : view.targets) max_bytes = std::max(max_bytes, target.status.live_bytes);
    fmt::print("durable {:.1f} s, protected {:.1f} s, disk limit {} s, fullest {} MiB", durable_s,
               protected_s, options_.stored_mib / options_.disk_mib_per_second, max_bytes / kMiB);
    co_return {};
  }

  void add_repair_sources(const std::set<std::string>& names, uint64_t file_size) {
    repair_read_bytes_ += file_size;
    for (const std::string& name : names) {
      if (name != kLostServerName) source_bytes_[name] += file_size / (options_.is_mirrored ? 1 : 8);
    }
  }

  Task<Status> measure_layouts() {
    FileAdmin admin(writers_.front().client->get_shard_caller(), {});
    size_t pair_count = 0;
    for (const Writer& writer : writers_) {
      std::set<std::string> writer_servers;
      for (const InodeId inode_id : writer.inode_ids) {
        RIDGE_CO_ASSIGN(const LayoutReport report, co_await admin.describe_layout(inode_id));
        std::set<std::string> names;
        for (const MirrorReport& mirror : report.mirrors)
          names.insert(mirror.server_names.begin(), mirror.server_names.end());
        if (names.contains(kLostServerName)) add_repair_sources(names, report.layout.size);
        writer_servers.merge(names);
      }
      pair_count += writer_servers.size();
    }
    fmt::print(", {} servers for a client\n", pair_count / writers_.size());
    co_return co_await measure_exposure("the burst");
  }

  Task<Status> measure_repair() {
    cluster_.wipe_node(kLostServerName);
    RIDGE_CO_TRY(co_await send_operator_command(cluster_.get_connection(),
                                                ChangeServerRequest{kLostServerName, ServerAction::kFail}));
    const TrafficSample start = sample_traffic();
    RIDGE_CO_TRY(co_await wait_for_repair(cluster_.get_connection()));
    print_traffic("repair", start);
    uint64_t max_source_bytes = 0;
    for (const auto& [name, byte_count] : source_bytes_)
      max_source_bytes = std::max(max_source_bytes, byte_count);
    const ClusterMap& map = *cluster_.get_connection().get_map();
    const TargetInfo& lost_target = *std::ranges::find(map.targets, TargetState::kFailed, &TargetInfo::state);
    const auto group_size = std::ranges::count(map.targets, lost_target.group_id, &TargetInfo::group_id);
    fmt::print("its reads if evenly spread over the group {:.1f} s, all sources on one server {:.1f} s\n",
               get_transfer_seconds(repair_read_bytes_ / (group_size - 1)),
               get_transfer_seconds(max_source_bytes));
    co_return co_await measure_exposure("repair");
  }

  Task<Status> measure_changes() {
    ClusterConnection& connection = cluster_.get_connection();
    RIDGE_CO_TRY(
        co_await send_operator_command(connection, ChangeServerRequest{"storage-1", ServerAction::kDrain}));
    TrafficSample start = sample_traffic();
    RIDGE_CO_TRY(co_await wait_for_repair(connection));
    print_traffic("drain", start);
    RIDGE_CO_TRY(co_await measure_exposure("drain"));
    for (uint32_t index = 0; index < options_.added_server_count; ++index)
      cluster_.start_node(fmt::format("storage-{}", options_.server_count + index));
    RIDGE_CO_TRY(co_await cluster_.wait_until_ready());
    cap_disks();
    for (uint32_t index = 0; index < options_.down_server_count; ++index)
      cluster_.get_host(fmt::format("storage-{}", 2 + index)).kill();
    co_await sleep_for(15s);
    start = sample_traffic();
    RIDGE_CO_ASSIGN(const RebalanceResult result, co_await rebalance_targets(connection));
    print_traffic("rebalancing", start);
    co_await sleep_for(60s);
    RIDGE_CO_ASSIGN(const RebalanceResult rest, co_await rebalance_targets(connection, {.is_dry_run = true}));
    fmt::print("rebalancing moved {} MiB for an excess of {} MiB, and left {} MiB\n",
               result.moved_bytes / kMiB, result.excess_bytes / kMiB, rest.excess_bytes / kMiB);
    co_return co_await measure_exposure("rebalancing");
  }

  // Counts the random losses of 3 and of 6 servers that destroy some file, by the files' layouts.
  Task<Status> measure_exposure(std::string_view phase) {
    if (!options_.should_measure_exposure) co_return {};
    FileAdmin admin(writers_.front().client->get_shard_caller(), {});
    std::map<std::string, std::vector<uint32_t>> file_indexes_by_server;
    uint32_t file_count = 0;
    for (const Writer& writer : writers_) {
      for (const InodeId inode_id : writer.inode_ids) {
        RIDGE_CO_ASSIGN(const LayoutReport report, co_await admin.describe_layout(inode_id));
        for (const MirrorReport& mirror : report.mirrors) {
          for (const std::string& name : mirror.server_names)
            file_indexes_by_server[name].push_back(file_count);
        }
        ++file_count;
      }
    }
    std::vector<const std::vector<uint32_t>*> servers;
    servers.reserve(file_indexes_by_server.size());
    for (const auto& [name, file_indexes] : file_indexes_by_server) servers.push_back(&file_indexes);
    const auto get_loss_percent = [&](size_t loss_count) {
      uint32_t fatal_count = 0;
      for (uint32_t trial = 0; trial < kTrialCount; ++trial) {
        std::vector<uint32_t> file_indexes;
        for (size_t index = 0; index < loss_count; ++index) {
          std::swap(servers[index], servers[index + get_random_index(servers.size() - index)]);
          const auto middle =
              file_indexes.insert(file_indexes.end(), servers[index]->begin(), servers[index]->end());
          std::ranges::inplace_merge(file_indexes, middle);
        }
        const size_t tolerance = options_.is_mirrored ? 1 : options_.parity_count;
        bool is_fatal = false;
        for (size_t index = tolerance; index < file_indexes.size(); ++index)
          is_fatal |= file_indexes[index] == file_indexes[index - tolerance];
        fatal_count += is_fatal;
      }
      return 100.0 * fatal_count / kTrialCount;
    };
    RIDGE_CO_ASSIGN(const ShardStatus status, co_await get_file_status(cluster_.get_connection()));
    fmt::print(
        "after {}: of the losses of 3 and 6 servers, {:.2f}% and {:.2f}% lose one of {} files; {} displaced "
        "chunks\n",
        phase, get_loss_percent(3), get_loss_percent(6), file_count, status.counts.displaced_chunk_count);
    co_return {};
  }

  const Options& options_;
  SimulatedCluster cluster_;
  Bytes contents_ = Bytes::take_string(std::string(kChunkSize, 'x'));
  std::vector<Writer> writers_;
  uint64_t repair_read_bytes_ = 0;
  std::map<std::string, uint64_t> source_bytes_;  // By server, of the files that the repair rebuilds.
};

Task<> run_placement(const Options& options, Simulator& simulator) {
  EXPECT_OK(co_await PlacementRun(simulator, options).run());
}

}  // namespace
}  // namespace ridge

int main(int argc, char** argv) {
  ridge::Options options;
  CLI::App command("Simulates a burst and a repair on capped disks");
  command.option_defaults()->always_capture_default();
  command.add_option("--storage", options.server_count, "Storage servers")->check(CLI::Range(11, 1000));
  command.add_option("--clients", options.client_count, "Writers")->check(CLI::PositiveNumber);
  command.add_option("--window", options.window_mib, "MiB that each writer has in flight")
      ->check(CLI::PositiveNumber);
  command.add_option("--stored", options.stored_mib, "MiB for each server");
  command.add_option("--disk-rate", options.disk_mib_per_second, "MiB/s of each disk")
      ->check(CLI::PositiveNumber);
  command.add_option("--link-rate", options.link_mib_per_second, "MiB/s that all writers together can send");
  command.add_option("--resync-buffer", options.resync_buffer_mib, "MiB for each writer's copies and parity");
  command.add_option("--write-set-width", options.write_set.width, "Targets in each write set, or 0");
  command.add_flag("--fixed-write-set", options.write_set.is_fixed, "Write sets do not drift");
  command.add_option("--group-size", options.group_size, "Servers in a placement group, or 0");
  command.add_option("--parity", options.parity_count, "Parity units for 8 data units")
      ->check(CLI::Range(1, 4));
  command.add_option("--rack-size", options.servers_per_domain, "Servers in a failure domain")
      ->check(CLI::PositiveNumber);
  command.add_option("--file-size", options.file_kib, "Mean KiB of a file")->check(CLI::Range(1, 5000));
  command.add_option("--add", options.added_server_count,
                     "Then drains a server, adds this many, and rebalances");
  command.add_option("--down", options.down_server_count, "Servers that are down during the rebalancing");
  command.add_option("--capacity", options.capacity_mib, "MiB of each disk")->check(CLI::PositiveNumber);
  command.add_flag("!--no-exposure", options.should_measure_exposure, "Omits the random losses");
  command.add_flag("--small", options.has_small_files,
                   "Files of 32 KiB with 2 mirrors, instead of 3.75 MB with 8+2");
  command.add_flag("--mirrored", options.is_mirrored, "2 mirrors for large files too");
  command.add_option("--seed", options.seed);
  CLI11_PARSE(command, argc, argv);
  options.is_mirrored |= options.has_small_files;
  ridge::run_simulation(std::bind_front(ridge::run_placement, std::cref(options)), options.seed);
  return testing::Test::HasFailure() ? 1 : 0;
}
