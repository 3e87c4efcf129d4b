// Each client polls a few values that only rise, often enough to keep its leases valid. A read must return at
// least the highest value that any client had saved or read before it started.

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"

namespace ridge {
namespace {

constexpr uint64_t kRemovableNameCount = 8;
constexpr int kPollsPerRun = 100;
// A client that is cut off goes on polling, and so on trying its leases.
constexpr Duration kPollTimeout = 200ms;

Task<Result<InodeReply>> create_file(Client& client, InodeId directory_id, std::string name) {
  return client.get_namespace().create({.directory_id = directory_id,
                                        .name = std::move(name),
                                        .create_mode = CreateMode::kOpenExisting,
                                        .mode = 0644});
}

class LeaseWorkload final : public Workload {
 public:
  explicit LeaseWorkload(const Scenario& scenario)
      : max_poll_interval_(2 * scenario.duration / kPollsPerRun) {}

  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(directory_id_, co_await create_directory(client, "leases"));
    for (uint64_t index = 0; index < kRemovableNameCount; ++index) {
      RIDGE_CO_TRY(co_await create_file(client, directory_id_, get_removed_name(index)));
    }
    RIDGE_CO_ASSIGN(const InodeReply file, co_await create_file(client, directory_id_, "growing"));
    file_id_ = file.attributes.inode_id;
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    poll_requested_.notify_all();
    co_await sleep_for(get_random_duration(0ms, 20ms));
    record_outcome("change polled value", co_await change_value(client));
    poll_requested_.notify_all();
  }

  Task<> run_background_task(Client& client) override {
    while (client.get_namespace().get_leases().is_enabled()) {
      co_await with_timeout(kPollTimeout, check_values(client));
      co_await poll_requested_.wait_for(get_random_duration(1ms, max_poll_interval_));
    }
  }

  Task<> check_files(Client& client, const std::set<InodeId>& /*lost_inode_ids*/) override {
    EXPECT_OK(co_await check_values(client));
  }

 private:
  static std::string get_added_name(uint64_t index) { return fmt::format("added-{}", index); }
  static std::string get_removed_name(uint64_t index) { return fmt::format("removed-{}", index); }

  Task<Status> change_value(Client& client) {
    const uint32_t kind = draw_integer(0, 3);
    if (kind == 3) {
      const uint64_t index = subdirectory_count_;
      const Result<InodeReply> reply =
          co_await client.get_namespace().make_directory({}, directory_id_, std::to_string(index), 0755);
      if (!reply.has_error_code(ErrorCode::kAlreadyExists)) RIDGE_CO_TRY(reply);
      subdirectory_count_ = std::max(subdirectory_count_, index + 1);
    } else if (kind == 0) {
      const uint64_t index = added_count_;
      RIDGE_CO_TRY(co_await create_file(client, directory_id_, get_added_name(index)));
      added_count_ = std::max(added_count_, index + 1);
    } else if (kind == 1 && removed_count_ < kRemovableNameCount) {
      const uint64_t index = removed_count_;
      const Status status =
          co_await client.get_namespace().unlink({}, directory_id_, get_removed_name(index));
      if (!status.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(status);
      removed_count_ = std::max(removed_count_, index + 1);
    } else {
      const uint64_t size = size_ + 1;
      RIDGE_CO_TRY(co_await client.set_attributes({}, file_id_, {.size = size, .is_extension_only = true}));
      size_ = std::max(size_, size);
    }
    co_return {};
  }

  Task<Status> check_values(Client& client) {
    NamespaceClient& names = client.get_namespace();
    const uint64_t minimum_size = size_;
    RIDGE_CO_ASSIGN(const InodeReply file, co_await names.get_inode({}, file_id_));
    EXPECT_GE(file.attributes.size, minimum_size) << "stale read: the size of the growing file";
    size_ = std::max(size_, file.attributes.size);
    const uint64_t minimum_count = subdirectory_count_;
    RIDGE_CO_ASSIGN(const InodeReply directory,
                    co_await names.get_inode({}, directory_id_, {.should_lease_directory = true}));
    EXPECT_TRUE(directory.attributes.partition_count > 0 ||
                directory.attributes.link_count >= 2 + minimum_count)
        << "stale read: the link count of the directory";
    RIDGE_CO_TRY(co_await check_names(names, get_added_name, added_count_, /*exists_after_change=*/true));
    co_return co_await check_names(names, get_removed_name, removed_count_, /*exists_after_change=*/false);
  }

  // Looks up the last name that is known to have changed, and the next one.
  Task<Status> check_names(NamespaceClient& names, std::string (*get_name)(uint64_t), uint64_t& changed_count,
                           bool exists_after_change) {
    const uint64_t next_index = changed_count;
    for (uint64_t index = next_index - std::min<uint64_t>(next_index, 1); index <= next_index; ++index) {
      const Result<InodeReply> reply = co_await names.lookup_entry({}, directory_id_, get_name(index));
      if (!reply.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(reply);
      const bool has_changed = reply.has_value() == exists_after_change;
      EXPECT_TRUE(has_changed || index == next_index) << "stale read: the lookup of " << get_name(index);
      if (has_changed) changed_count = std::max(changed_count, index + 1);
    }
    co_return {};
  }

  Duration max_poll_interval_;
  Condition poll_requested_;  // Just before a change, and at its acknowledgement.
  InodeId directory_id_{};
  InodeId file_id_{};
  uint64_t size_ = 0;
  uint64_t added_count_ = 0;
  uint64_t removed_count_ = 0;
  uint64_t subdirectory_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_lease_workload(const Scenario& scenario) {
  return std::make_unique<LeaseWorkload>(scenario);
}

}  // namespace ridge
