#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

// Longer than a save and two attempts to mark its failure take.
constexpr Duration kOutcomeTimeout = 4min;

class UnsyncedWorkload final : public Workload {
 public:
  explicit UnsyncedWorkload(const Scenario& scenario)
      : policy_(draw_policy(scenario)), server_count_(scenario.cluster.storage_count) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(directory_id_, co_await create_directory(client, "unsynced", policy_));
    // Random faults rarely last until a save gives up, so some runs start with one that has failed.
    if (!draw_boolean(0.1)) co_return {};
    SimulatedNetwork& network = get_simulator().get_network();
    const std::string host_name = get_simulator().get_executing_host()->get_name();
    const Link link{directory_id_, "failed"};
    RIDGE_CO_ASSIGN(const Attributes initial, co_await client.put_file({}, link, Bytes::copy_from("old")));
    for (uint32_t index = 0; index < server_count_; ++index)
      network.block(host_name, fmt::format("storage-{}", index));
    const Status status = co_await write_and_drop_handle(client, link, initial);
    network.heal();
    co_return status;
  }

  Task<> run_operation(Client& client) override {
    record_outcome("write without a sync", co_await create_and_change_file(client));
  }

  Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) override {
    for (const auto& [inode_id, link] : changed_files_) {
      if (lost_inode_ids.contains(inode_id)) continue;
      const Result<FileContents> contents = co_await client.get_file({}, link);
      EXPECT_TRUE(contents && contents->data.to_string().ends_with("new")) << "hidden loss: " << link.name;
    }
  }

 private:
  Task<Status> create_and_change_file(Client& client) {
    const Link link{directory_id_, std::to_string(++file_count_)};
    RIDGE_CO_ASSIGN(const Attributes initial, co_await client.put_file({}, link, Bytes::copy_from("old")));
    co_return co_await write_and_drop_handle(client, link, initial);
  }

  Task<Status> write_and_drop_handle(Client& client, const Link& link, const Attributes& initial) {
    {
      RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, initial.inode_id, O_WRONLY));
      const Bytes data = Bytes::copy_from("new");
      RIDGE_CO_TRY(co_await (draw_boolean(0.5) ? file.write(0, data) : file.append(data)));
    }
    // The save and the mark of its failure both start a generation.
    Backoff backoff(10ms, 1s);
    const auto get_true_time = [] { return get_simulator().get_scheduler().get_time(); };
    for (const auto deadline = get_true_time() + kOutcomeTimeout; get_true_time() < deadline;) {
      co_await backoff.wait();
      const Result<InodeReply> reply = co_await client.get_namespace().get_inode({}, initial.inode_id);
      if (!reply || reply->attributes.data_generation == initial.data_generation) continue;
      changed_files_.emplace_back(initial.inode_id, link);
      co_return {};
    }
    ADD_FAILURE() << "hidden loss: a write to " << link.name << " is neither saved nor marked as lost";
    co_return {};
  }

  Policy policy_;
  uint32_t server_count_;
  InodeId directory_id_{};
  uint64_t file_count_ = 0;
  std::vector<std::pair<InodeId, Link>> changed_files_;
};

}  // namespace

std::unique_ptr<Workload> make_unsynced_workload(const Scenario& scenario) {
  return std::make_unique<UnsyncedWorkload>(scenario);
}

}  // namespace ridge
