#include <absl/cleanup/cleanup.h>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

// Longer than a save and two attempts to flag its failure take.
constexpr Duration kOutcomeTimeout = 4min;
constexpr FileLock kExclusiveLock{.mode = LockMode::kExclusive};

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

  // A silent client loses only the locks that another one asks for.
  Task<> run_background_task(Client& client) override {
    while (lock_loss_probability_ > 0) {
      co_await sleep_for(1s);
      for (const auto inode_ids = locked_inode_ids_; const InodeId inode_id : inode_ids)
        std::ignore = co_await client.get_namespace().test_lock({}, inode_id, kExclusiveLock);
    }
  }

  Task<> check_files(Client& client, const std::set<InodeId>& lost_inode_ids) override {
    for (const auto& [inode_id, link, expected] : changed_files_) {
      if (lost_inode_ids.contains(inode_id)) continue;
      const Result<FileContents> contents = co_await client.get_file({}, link);
      EXPECT_TRUE(contents && expected.contains(contents->data.to_string())) << "hidden loss: " << link.name;
    }
  }

 private:
  struct ChangedFile {
    InodeId inode_id{};
    Link link;
    std::set<std::string> expected_contents;
  };

  static WriteSource draw_source() { return draw_boolean(0.5) ? WriteSource::kCall : WriteSource::kMapping; }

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

  // A lost lock fails the changes of all workloads until its release.
  static Task<> release_lock(Client& client, InodeId inode_id) {
    while (true) {
      const Status status = co_await client.get_namespace().set_lock({}, inode_id, {});
      if (status || !is_shard_outage(status.error().code)) co_return;
      co_await sleep_for(1s);
    }
  }

  // The put stands for the next owner of the lock. Returns its result, or nullopt if the lock was not lost.
  Task<Result<std::optional<Attributes>>> write_with_lost_lock(Client& client, const Link& link,
                                                               OpenFile& file) {
    const InodeId inode_id = file.get_inode_id();
    RIDGE_CO_TRY(co_await client.get_namespace().set_lock({}, inode_id, kExclusiveLock));
    RIDGE_CO_ASSIGN(const Attributes saved, co_await client.put_file({}, link, Bytes::copy_from("next")));
    // After a read, the refused stores count as stores into the new contents.
    if (draw_boolean(0.5)) RIDGE_CO_TRY(co_await file.read(0, saved.size));
    locked_inode_ids_.insert(inode_id);
    const absl::Cleanup end_contention = [&] { locked_inode_ids_.erase(inode_id); };
    co_await outlast_session(session_timeout_);
    const Status status = co_await client.get_namespace().set_lock({}, inode_id, kExclusiveLock);
    if (!status.has_error_code(ErrorCode::kIo)) co_return std::nullopt;
    get_hooks().abandoned_inode_ids.insert(inode_id);
    RIDGE_CO_TRY(co_await file.write(saved.size - 1, Bytes::copy_from("new"), draw_source()));
    co_await file.flush();
    co_return saved;
  }

  Task<Status> write_after_lock_loss(Client& client, const Link& link, InodeId inode_id) {
    RIDGE_CO_ASSIGN(std::optional<OpenFile> file, co_await client.open_file({}, inode_id, O_RDWR));
    const Result<std::optional<Attributes>> result = co_await write_with_lost_lock(client, link, *file);
    co_await release_lock(client, inode_id);
    RIDGE_CO_TRY(result);
    if (!result->has_value()) co_return {};
    const Attributes saved = **result;
    // After kIo the writer has learned the file's generation, unless that request timed out.
    const bool knows_generation = file->get_committed_attributes().data_generation == saved.data_generation;
    if (draw_boolean(0.3)) co_await separate_meta_nodes();
    if (knows_generation && draw_boolean(0.5))
      co_return co_await replace_before_flag(client, link, std::move(*file));
    const bool is_refused = (co_await file->sync_without_report()).has_error_code(ErrorCode::kIo);
    file.reset();
    const FailedSave failed_save = co_await wait_for_outcome(client, link, saved, "next", "next");
    EXPECT_FALSE(is_refused && knows_generation && failed_save == FailedSave::kMappedStores)
        << "data loss: the next lock owner's bytes of " << link.name << " are unreadable";
    co_return {};
  }

  // `file` has an unreported failure.
  static Task<Status> replace_before_flag(Client& client, const Link& link, OpenFile file) {
    RIDGE_CO_TRY(co_await client.put_file({}, link, Bytes::copy_from("last")));
    co_await file.flush_or_flag();
    RIDGE_CO_ASSIGN(const FileLayout layout, co_await fetch_layout(client, file.get_inode_id()));
    EXPECT_EQ(layout.failed_save, FailedSave::kNone) << "false flag: the new contents of " << link.name;
    co_return {};
  }

  Task<Status> write_and_drop_handle(Client& client, const Link& link, const Attributes& initial) {
    const bool is_append = draw_boolean(0.3);
    const WriteSource source = is_append ? WriteSource::kCall : draw_source();
    {
      RIDGE_CO_ASSIGN(OpenFile file, co_await client.open_file({}, initial.inode_id, O_RDWR));
      get_hooks().abandoned_inode_ids.insert(initial.inode_id);
      const Bytes data = Bytes::copy_from("new");
      RIDGE_CO_TRY(co_await (is_append ? file.append(data) : file.write(0, data, source)));
    }
    const FailedSave failed_save =
        co_await wait_for_outcome(client, link, initial, "old", is_append ? "oldnew" : "new");
    if (failed_save != FailedSave::kMappedStores) co_return {};
    EXPECT_EQ(source, WriteSource::kMapping) << "a failed write made " << link.name << " unreadable";
    EXPECT_FALSE(co_await client.get_file({}, link)) << "hidden loss: the stores into " << link.name;
    co_return {};
  }

  static Task<Result<FileLayout>> fetch_layout(Client& client, InodeId inode_id) {
    RIDGE_CO_ASSIGN(InodeReply reply,
                    co_await client.get_namespace().get_inode({}, inode_id, {.access = kReadAccess}));
    co_return std::move(reply.layout.value());
  }

  // Returns the file's flag, once it has one or has a later generation than `initial`.
  Task<FailedSave> wait_for_outcome(Client& client, const Link& link, const Attributes& initial,
                                    std::string old_contents, std::string new_contents) {
    Backoff backoff(10ms, 1s);
    const auto get_true_time = [] { return get_simulator().get_scheduler().get_time(); };
    for (const auto deadline = get_true_time() + kOutcomeTimeout; get_true_time() < deadline;) {
      co_await backoff.wait();
      const Result<FileLayout> layout = co_await fetch_layout(client, initial.inode_id);
      if (!layout) continue;
      const bool is_saved = layout->data_generation != initial.data_generation;
      if (!is_saved && layout->failed_save == FailedSave::kNone) continue;
      // A commit that has timed out can still take effect.
      changed_files_.push_back(
          {initial.inode_id, link, {is_saved ? new_contents : old_contents, new_contents}});
      co_return layout->failed_save;
    }
    ADD_FAILURE() << "hidden loss: a write to " << link.name << " is neither saved nor flagged";
    co_return FailedSave::kNone;
  }

  Policy policy_;
  uint32_t server_count_;
  uint32_t meta_count_;
  Duration session_timeout_;
  double lock_loss_probability_ = draw_value({0.0, 0.0, 0.1});
  InodeId directory_id_{};
  uint64_t file_count_ = 0;
  std::set<InodeId> locked_inode_ids_;
  std::vector<ChangedFile> changed_files_;
};

}  // namespace

std::unique_ptr<Workload> make_unsynced_workload(const Scenario& scenario) {
  return std::make_unique<UnsyncedWorkload>(scenario);
}

}  // namespace ridge
