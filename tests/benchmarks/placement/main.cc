// Runs a burst and a repair on simulated disks with capped bandwidth, and prints how the placement of the
// blobs affects them. Times are virtual, and computation takes none. See docs/scaling.md.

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

struct Options {
  uint32_t server_count = 64;
  uint32_t client_count = 32;
  uint64_t window_mib = 16;
  uint64_t stored_mib = 80;
  uint64_t disk_mib_per_second = 4;
  uint64_t link_mib_per_second = 0;
  uint64_t resync_buffer_mib = WriteShapeOptions().resync_buffer_bytes / kMiB;
  WriteSetOptions write_set;
  bool has_small_files = false;
  bool is_mirrored = false;
  uint64_t seed = 1;
};

class PlacementRun {
 public:
  PlacementRun(Simulator& simulator, const Options& options)
      : options_(options),
        cluster_(simulator, {.meta_count = 1,
                             .storage_count = options.server_count,
                             .shard_count = 16,
                             .target = {.capacity_bytes = 32 * kGiB, .cache_bytes = 256 * kMiB}}) {}

  Task<Status> run() {
    RIDGE_CO_TRY(co_await cluster_.start());
    for (const std::string& name : cluster_.get_storage_names())
      cluster_.get_host(name).get_disk().set_conditions(
          {.bytes_per_second = options_.disk_mib_per_second * kMiB});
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
    co_return co_await measure_repair();
  }

 private:
  struct Writer {
    std::unique_ptr<Client> client;
    std::vector<InodeId> inode_ids;
  };

  Task<> put_file(Writer& writer, Link link, uint64_t size, Semaphore::Permit /*permit*/) {
    CO_ASSERT_ASSIGN(const Attributes file,
                     co_await writer.client->put_file({}, std::move(link), contents_.slice(0, size)));
    writer.inode_ids.push_back(file.inode_id);
  }

  Task<> write_files(Writer& writer, std::string directory_name) {
    CO_ASSERT_ASSIGN(
        const auto directory,
        co_await writer.client->get_namespace().create(
            {.directory_id = kRootInode,
             .name = directory_name,
             .type = FileType::kDirectory,
             .mode = 0777,
             .policy = options_.is_mirrored ? Policy{.data_mirror_count = 2} : Policy{.geometry = {8, 2}}}));
    const uint64_t stored_bytes = options_.stored_mib * kMiB * options_.server_count / options_.client_count;
    const uint64_t mean_size = options_.has_small_files ? 32 * kKiB : 3'750'000;
    Semaphore window(options_.window_mib * kMiB);
    TaskGroup puts;
    for (uint64_t remaining_bytes = options_.is_mirrored ? stored_bytes / 2 : stored_bytes * 8 / 10;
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

  // Adds the sets of servers whose loss makes a file on `names` unreadable.
  void add_fatal_sets(const std::vector<std::string>& names) {
    if (options_.is_mirrored) fatal_sets_.insert(names.front() + names.back());
    for (size_t first = 0; first < names.size(); ++first) {
      for (size_t second = 0; second < first; ++second) {
        for (size_t third = 0; third < second; ++third)
          fatal_sets_.insert(names[first] + names[second] + names[third]);
      }
    }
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
        add_fatal_sets({names.begin(), names.end()});
        if (names.contains(kLostServerName)) add_repair_sources(names, report.layout.size);
        writer_servers.merge(names);
      }
      pair_count += writer_servers.size();
    }
    const double count = options_.server_count;
    const double set_count = count * (count - 1) / 2 * (options_.is_mirrored ? 1 : (count - 2) / 3);
    fmt::print(", {} servers for a client, {:.0f}% fatal sets", pair_count / writers_.size(),
               100 * static_cast<double>(fatal_sets_.size()) / set_count);
    co_return {};
  }

  Task<Status> measure_repair() {
    cluster_.wipe_node(kLostServerName);
    RIDGE_CO_TRY(co_await send_operator_command(cluster_.get_connection(),
                                                ChangeServerRequest{kLostServerName, ServerAction::kFail}));
    const TimePoint start_time = get_time();
    RIDGE_CO_TRY(co_await wait_for_repair(cluster_.get_connection()));
    const auto bytes_per_second = static_cast<double>(options_.disk_mib_per_second * kMiB);
    uint64_t max_source_bytes = 0;
    for (const auto& [name, byte_count] : source_bytes_)
      max_source_bytes = std::max(max_source_bytes, byte_count);
    fmt::print(", repair {:.1f} s, its reads if evenly spread {:.1f} s, all sources on one server {:.1f} s\n",
               to_seconds(get_time() - start_time),
               static_cast<double>(repair_read_bytes_) / (options_.server_count - 1) / bytes_per_second,
               static_cast<double>(max_source_bytes) / bytes_per_second);
    co_return {};
  }

  const Options& options_;
  SimulatedCluster cluster_;
  Bytes contents_ = Bytes::take_string(std::string(kChunkSize, 'x'));
  std::vector<Writer> writers_;
  std::set<std::string> fatal_sets_;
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
  command.add_flag("--small", options.has_small_files,
                   "Files of 32 KiB with 2 mirrors, instead of 3.75 MB with 8+2");
  command.add_flag("--mirrored", options.is_mirrored, "2 mirrors for large files too");
  command.add_option("--seed", options.seed);
  CLI11_PARSE(command, argc, argv);
  options.is_mirrored |= options.has_small_files;
  ridge::run_simulation(std::bind_front(ridge::run_placement, std::cref(options)), options.seed);
  return testing::Test::HasFailure() ? 1 : 0;
}
