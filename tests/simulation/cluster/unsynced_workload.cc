#include <absl/cleanup/cleanup.h>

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
      : policy_(draw_policy(scenario)),
        server_count_(scenario.cluster.storage_count),
        meta_count_(scenario.cluster.meta_count),
        session_timeout_(scenario.cluster.meta.shard.session_timeout) {}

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
    if (get_hooks().has_injected_fault && draw_boolean(lock_loss_probability_))
      co_return co_await write_after_lock_loss(client, link, initial.inode_id);
    co_return co_await write_and_drop_handle(client, link, initial);
  }

  // Each leader loses its majority, so the shards start new terms.
  Task<> separate_meta_nodes() const {
    increment_counter("fault: separated metadata nodes");
    SimulatedNetwork& network = get_simulator().get_network();
    for (uint32_t index = 0; index < meta_count_; ++index) network.block(fmt::format("meta-{}", index), "*");
    const absl::Cleanup unblock = [&] {
      for (uint32_t index = 0; index < meta_count_; ++index)
        network.unblock(fmt::format("meta-{}", index), "*");
    };
    co_await sleep_for(4s);
  }

  // A put is not fenced, so it stands for the next owner of the lock.
  Task<Status> write_after_lock_loss(Client& client, const Link& link, InodeId inode_id) {
    RIDGE_CO_ASSIGN(std::optional<OpenFile> file, co_await client.open_file({}, inode_id, O_WRONLY));
    const FileLock lock{.mode = LockMode::kExclusive};
    RIDGE_CO_TRY(co_await client.get_namespace().set_lock({}, inode_id, lock));
    // Otherwise the put would be a truncation, which supersedes the write.
    RIDGE_CO_TRY(co_await file->truncate(0));
    co_await outlast_session(session_timeout_);
    const Status status = co_await client.get_namespace().set_lock({}, inode_id, lock);
    if (!status.has_error_code(ErrorCode::kIo)) co_return status;
    // While another session has the file open, the put enters the save log, which a later leader reads.
    ShardCaller other_caller(client.get_shard_caller().get_connection());
    NamespaceClient other_names(other_caller);
    const bool is_shared = draw_boolean(0.5);
    if (is_shared) {
      RIDGE_CO_TRY(
          co_await other_names.get_inode({}, inode_id, {.access = kReadAccess, .should_keep_open = true}));
    }
    RIDGE_CO_ASSIGN(const Attributes saved, co_await client.put_file({}, link, Bytes::copy_from("next")));
    co_await other_caller.close();
    if (is_shared) co_await separate_meta_nodes();
    get_hooks().abandoned_inode_ids.insert(inode_id);
    RIDGE_CO_TRY(co_await file->write(saved.size - 1, Bytes::copy_from("new")));
    file.reset();
    co_await wait_for_outcome(client, link, saved);
    RIDGE_CO_ASSIGN(const InodeReply reply, co_await client.get_namespace().get_inode(
                                                {}, inode_id, {.access = kReadAccess, .chunk_limit = 1}));
    for (const Layer& layer : get_current_copy(reply.chunks.at(0)).layers) {
      EXPECT_FALSE(layer.units.front() == kUnsavedBlob && layer.ranges.front().begin < saved.size)
          << "data loss: the next lock owner's bytes of " << link.name << " are marked as lost";
    }
    co_return {};
  }

  Task<Status> write_and_drop_handle(Client& client, const Link& link, const Attributes& initial) {
    {
      RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, initial.inode_id, O_WRONLY));
      get_hooks().abandoned_inode_ids.insert(initial.inode_id);
      const Bytes data = Bytes::copy_from("new");
      RIDGE_CO_TRY(co_await (draw_boolean(0.5) ? file.write(0, data) : file.append(data)));
    }
    co_await wait_for_outcome(client, link, initial);
    co_return {};
  }

  // The save and the mark of its failure both start a generation.
  Task<> wait_for_outcome(Client& client, const Link& link, const Attributes& initial) {
    Backoff backoff(10ms, 1s);
    const auto get_true_time = [] { return get_simulator().get_scheduler().get_time(); };
    for (const auto deadline = get_true_time() + kOutcomeTimeout; get_true_time() < deadline;) {
      co_await backoff.wait();
      const Result<InodeReply> reply = co_await client.get_namespace().get_inode({}, initial.inode_id);
      if (!reply || reply->attributes.data_generation == initial.data_generation) continue;
      changed_files_.emplace_back(initial.inode_id, link);
      co_return;
    }
    ADD_FAILURE() << "hidden loss: a write to " << link.name << " is neither saved nor marked as lost";
  }

  Policy policy_;
  uint32_t server_count_;
  uint32_t meta_count_;
  Duration session_timeout_;
  double lock_loss_probability_ = draw_value({0.0, 0.0, 0.1});
  InodeId directory_id_{};
  uint64_t file_count_ = 0;
  std::vector<std::pair<InodeId, Link>> changed_files_;
};

}  // namespace

std::unique_ptr<Workload> make_unsynced_workload(const Scenario& scenario) {
  return std::make_unique<UnsyncedWorkload>(scenario);
}

}  // namespace ridge
