#include "simulation/cluster/upgrade_check.h"

#include <spdlog/spdlog.h>

#include "admin/upgrade.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

class UpgradeCheck {
 public:
  explicit UpgradeCheck(Simulator& simulator) : cluster_(simulator, draw_options()) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    CO_ASSERT_OK(co_await cluster_.start());
    node_names_ = cluster_.get_meta_names();
    for (const std::string& name : cluster_.get_storage_names()) node_names_.push_back(name);
    ConnectionOptions old_options = cluster_.get_connection_options();
    old_options.transport.max_format_version = kMaxFormatVersion;
    CO_ASSERT_ASSIGN(const auto old_client, co_await Client::connect({.connection = old_options}));
    CO_ASSERT_ASSIGN(const auto new_client,
                     co_await Client::connect({.connection = cluster_.get_connection_options()}));
    TaskGroup writers;
    writers.spawn(write_files(*old_client, "old"));
    writers.spawn(write_files(*new_client, "new"));

    const std::string late_name = draw_element(node_names_);
    for (uint32_t step_count = draw_integer(0, 8); step_count > 0; --step_count) {
      const std::string name = draw_element(node_names_);
      co_await restart_node(name,
                            name != late_name && draw_boolean(0.6) ? get_next_version() : kMaxFormatVersion);
    }
    for (const std::string& name : node_names_) {
      if (name != late_name) co_await restart_node(name, get_next_version());
    }
    if (testing::Test::HasFailure()) co_return;
    co_await expect_refusal_without(late_name);
    if (testing::Test::HasFailure()) co_return;
    co_await restart_node(late_name, get_next_version());
    EXPECT_ERROR(co_await finalize(false), ErrorCode::kRefused)
        << "unsafe upgrade: an older client is connected";

    co_await finalize_despite_a_crash();
    EXPECT_FALSE(co_await old_client->put_file({}, "/refused", Bytes::copy_from("refused")))
        << "unsafe upgrade: an older client has changed a finalized cluster";
    is_stopping_ = true;
    co_await writers.join();
    for (const std::string& path : saved_paths_) {
      CO_ASSERT_ASSIGN(const FileContents file, co_await new_client->get_file({}, path));
      EXPECT_EQ(file.data.to_string(), path) << "data loss in an upgrade";
    }
  }

 private:
  static uint32_t get_next_version() { return kMaxFormatVersion + 1; }

  static SimulatedClusterOptions draw_options() {
    return {.meta_count = draw_value({3U, 3U, 5U}),
            .storage_count = draw_value({4U, 6U}),
            .targets_per_server = draw_value({1U, 2U}),
            .thread_count = draw_value({1U, 2U}),
            .shard_count = draw_integer(1, 3),
            .client_format_version = get_next_version()};
  }

  Task<> write_files(Client& client, std::string prefix) {
    for (uint64_t index = 0; !is_stopping_; co_await sleep_for(get_random_duration(0s, 1s))) {
      std::string path = fmt::format("/{}-{}", prefix, index++);
      const Result<Attributes> file = co_await client.put_file({}, path, Bytes::copy_from(path));
      if (file) saved_paths_.push_back(std::move(path));
      if (!file && (prefix == "new" || !is_finalizing_))
        ADD_FAILURE() << "failed job in an upgrade: " << file.error().message;
    }
  }

  Task<> restart_node(std::string name, uint32_t format_version) {
    if (testing::Test::HasFailure()) co_return;
    uint32_t& installed_version = cluster_.get_node_options(name).transport.max_format_version;
    increment_counter(format_version < installed_version ? "fault: rollback"
                                                         : "fault: restart in an upgrade");
    spdlog::info("{} restarts with format version {}", name, format_version);
    if (draw_boolean(0.5))
      cluster_.get_host(name).crash();
    else
      cluster_.get_host(name).kill();
    co_await sleep_for(get_random_duration(0s, 3s));
    installed_version = format_version;
    cluster_.start_node(name);
    co_await sleep_for(3s);
    const std::optional<Error> error = cluster_.take_exit_error(name);
    CO_ASSERT_FALSE(error) << "failed rollback or upgrade: " << error->message;
    CO_ASSERT_OK(co_await cluster_.wait_until_ready()) << "no convergence in an upgrade";
  }

  Task<Result<uint32_t>> finalize(bool should_disconnect_clients) {
    return finalize_upgrade(cluster_.get_connection(), should_disconnect_clients, get_next_version());
  }

  // The node has the older program, and may be down.
  Task<> expect_refusal_without(std::string name) {
    if (draw_boolean(0.7)) cluster_.get_host(name).kill();
    co_await sleep_for(get_random_duration(0s, 20s));
    EXPECT_FALSE(co_await finalize(true)) << "unsafe upgrade: it was finalized without " << name;
  }

  Task<> finalize_despite_a_crash() {
    is_finalizing_ = true;
    TaskGroup fault;
    fault.spawn(restart_node_soon(draw_element(node_names_)));
    co_await sleep_for(get_random_duration(0s, 20ms));
    while (!co_await finalize(true)) co_await sleep_for(1s);
    co_await fault.join();
    // A server learns the version when it has found the root group's leader again.
    co_await sleep_for(15s);
  }

  Task<> restart_node_soon(std::string name) {
    co_await sleep_for(get_random_duration(0s, 40ms));
    co_await restart_node(std::move(name), get_next_version());
  }

  SimulatedCluster cluster_;
  std::vector<std::string> node_names_;
  std::vector<std::string> saved_paths_;
  bool is_finalizing_ = false;
  bool is_stopping_ = false;
};

}  // namespace

Task<> check_upgrade(Simulator& simulator) { co_await UpgradeCheck(simulator).run_check(); }

}  // namespace ridge
