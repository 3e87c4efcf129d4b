#include "simulation/cluster/repair_order_check.h"

#include "admin/cluster_admin.h"
#include "admin/file_admin.h"
#include "client/client.h"
#include "cluster/operator_command.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"

namespace ridge {
namespace {

constexpr size_t kFileCount = 300;
constexpr uint64_t kFileSize = 24 * kKiB;
constexpr Duration kConvergenceTimeout = 5min;
constexpr std::array kServerNames = {"storage-0", "storage-1"};

class RepairOrderCheck {
 public:
  explicit RepairOrderCheck(Simulator& simulator)
      : cluster_(simulator, {.meta_count = 1,
                             .storage_count = 14,
                             .thread_count = 1,
                             .shard_count = 1,
                             .meta = {.files = {.rebalance_interval = 0s, .max_job_count = 2}}}) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    CO_ASSERT_OK(co_await cluster_.start());
    CO_ASSERT_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
    CO_ASSERT_OK(co_await write_files());
    for (const std::string& name : cluster_.get_storage_names())
      cluster_.get_host(name).get_disk().set_conditions({.bytes_per_second = 32 * kKiB});
    CO_ASSERT_ASSIGN(const WorkCounts old_counts, co_await count_work());
    if (first_action_) {
      CO_ASSERT_OK(co_await change_server(kServerNames[0], *first_action_));
    }
    if (first_action_ == ServerAction::kDrain || draw_boolean(0.5)) co_await sleep_for(1s);
    CO_ASSERT_OK(co_await change_server(kServerNames[1], ServerAction::kFail));

    const TimePoint deadline = get_time() + kConvergenceTimeout;
    WorkCounts counts = old_counts;
    while (counts.urgent_file_count > 0) {
      CO_ASSERT_TRUE(get_time() < deadline) << "no convergence of the repair";
      co_await sleep_for(1s);
      CO_ASSERT_ASSIGN(counts, co_await count_work());
    }
    EXPECT_GE(2 * counts.other_file_count, old_counts.other_file_count) << "repair in the wrong order";
    increment_counter("check: files repaired first", old_counts.urgent_file_count);
    CO_ASSERT_ASSIGN(const WaitResult result,
                     co_await wait_for_repair(get_connection(), {.deadline = deadline}));
    EXPECT_EQ(result.outcome, WaitOutcome::kProtected) << "no convergence of the repair";
    for (const std::string& name : cluster_.get_storage_names())
      cluster_.get_host(name).get_disk().set_conditions({});
    CO_ASSERT_ASSIGN(const CheckReport report,
                     co_await check_cluster(client_->get_namespace(), get_connection()));
    EXPECT_EQ(report.violations, std::vector<std::string>()) << "fsck";
  }

 private:
  struct WorkCounts {
    size_t urgent_file_count = 0;  // They have the least redundancy after the failures.
    size_t other_file_count = 0;
  };

  ClusterConnection& get_connection() { return client_->get_connection(); }

  bool has_less_parity(size_t index) const { return !first_action_ && index % 10 == 9; }

  // Each new client gets its own write set.
  Task<Status> write_files() {
    const Bytes contents = Bytes::take_string(std::string(kFileSize, 'x'));
    for (size_t index = 0; index < kFileCount; ++index) {
      if (index % 4 == 0) {
        RIDGE_CO_ASSIGN(client_, co_await Client::connect({.connection = cluster_.get_connection_options()}));
      }
      RIDGE_CO_ASSIGN(
          const Attributes attributes,
          co_await client_->put_file({}, {kRootInode, std::to_string(index)}, contents,
                                     {.policy = Policy{1, {3, has_less_parity(index) ? 2U : 3U}}}));
      inode_ids_.push_back(attributes.inode_id);
    }
    RIDGE_CO_TRY(co_await wait_for_resync(get_connection()));
    co_return {};
  }

  Task<Status> change_server(std::string name, ServerAction action) {
    if (action == ServerAction::kFail) cluster_.wipe_node(name);
    RIDGE_CO_TRY(co_await send_operator_command(get_connection(), ChangeServerRequest{name, action}));
    co_return {};
  }

  Task<Result<WorkCounts>> count_work() {
    FileAdmin admin(client_->get_shard_caller(), {});
    WorkCounts counts;
    for (size_t index = 0; index < inode_ids_.size(); ++index) {
      RIDGE_CO_ASSIGN(const LayoutReport report, co_await admin.describe_layout(inode_ids_[index]));
      const auto has_unit = [&](const char* name) {
        return std::ranges::any_of(report.mirrors, [&](const MirrorReport& mirror) {
          return std::ranges::count(mirror.server_names, name) > 0;
        });
      };
      const bool has_first_unit = first_action_ && has_unit(kServerNames[0]);
      const bool has_second_unit = has_unit(kServerNames[1]);
      if (has_second_unit &&
          (first_action_ == ServerAction::kDrain || has_first_unit || has_less_parity(index)))
        ++counts.urgent_file_count;
      else
        counts.other_file_count += has_first_unit || has_second_unit;
    }
    co_return counts;
  }

  SimulatedCluster cluster_;
  // Without one, a single server fails, and the files have two policies.
  std::optional<ServerAction> first_action_ =
      draw_value<std::optional<ServerAction>>({ServerAction::kDrain, ServerAction::kFail, std::nullopt});
  std::unique_ptr<Client> client_;
  std::vector<InodeId> inode_ids_;
};

}  // namespace

Task<> check_repair_order(Simulator& simulator) { co_await RepairOrderCheck(simulator).run_check(); }

}  // namespace ridge
