// Libraries and mounts change the owners of directories and a FIFO that the mounts keep open. fchmod(2),
// which checks the kernel's cached owner, must admit exactly an owner of the time of the call. Libraries also
// rename the directories and reuse their names, after which no path leads to the open nodes.

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/version_history.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr uint32_t kFirstUserId = 1000;

struct OwnedInode {
  std::string name;
  FileType type = FileType::kDirectory;
  InodeId inode_id{};
  VersionHistory<uint32_t> owners{0};
  Condition changed;
  std::string former_name;
  uint32_t rename_count = 0;
};

class OwnerWorkload final : public MountWorkload {
 public:
  explicit OwnerWorkload(const Scenario& scenario)
      : max_think_time_(scenario.max_think_time),
        are_mounts_connected_(scenario.concurrent_fault_count == 0) {}

  Task<Status> create_files(Client& client) override {
    for (OwnedInode& inode : inodes_) {
      CreateRequest request{.directory_id = kRootInode, .name = inode.name, .type = inode.type, .mode = 0777};
      RIDGE_CO_ASSIGN(const InodeReply reply, co_await client.get_namespace().create(std::move(request)));
      inode.inode_id = reply.attributes.inode_id;
    }
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    OwnedInode& inode = draw_element(inodes_);
    if (inode.type == FileType::kDirectory && draw_boolean(0.1))
      co_return record_outcome("rename an open directory", co_await rename_directory(client, inode));
    if (!inode.owners.may_change()) co_return;
    VersionHistory<uint32_t>::Change change(inode.owners, next_user_id_++);
    inode.changed.notify_all();
    const Result<InodeReply> reply =
        co_await client.get_namespace().set_attributes({}, inode.inode_id, {.user_id = change.get_state()});
    finish_change(inode, change, reply ? Status() : reply.error());
  }

  Task<> run_calls(kernel::Thread& thread, const MountState& mount) override {
    OwnedInode& inode = draw_element(inodes_);
    co_await inode.changed.wait_for(get_random_duration(0s, max_think_time_));
    Result<kernel::File> file = co_await thread.open(inode.name, O_RDONLY);
    if (!file) co_return record_outcome("mount: open", file.error());
    const bool is_replacement = file->entry->inode->attributes.inode_id != inode.inode_id;
    // The longest opens outlast a watch.
    for (uint32_t count = is_replacement ? 0 : draw_value({1, 10, 200}); count > 0 && !mount.is_stopping;
         --count) {
      co_await inode.changed.wait_for(get_random_duration(0s, max_think_time_));
      thread.set_user_id(0);
      if (draw_boolean(0.1) && inode.owners.may_change()) {
        VersionHistory<uint32_t>::Change change(inode.owners, next_user_id_++);
        finish_change(inode, change, co_await thread.fsetattr(*file, {.user_id = change.get_state()}));
      } else if (!inode.former_name.empty() && draw_boolean(0.2)) {
        // The first call invalidates the open node's entry. The second holds the kernel's rename mutex.
        std::ignore = co_await thread.stat(inode.former_name);
        std::ignore = co_await thread.rename(inode.name + "/absent", "absent");
      } else if (draw_boolean(0.3)) {
        // The reply waits for the other mount, and the kernel applies its owner even if it has a newer one.
        record_outcome("mount: change a group",
                       co_await thread.fsetattr(*file, {.group_id = next_user_id_++}));
      } else {
        co_await check_owner(thread, mount, inode, *file);
      }
    }
    std::ignore = co_await thread.close(std::move(*file));
  }

 private:
  Task<Status> rename_directory(Client& client, OwnedInode& inode) {
    NamespaceClient& names = client.get_namespace();
    if (std::exchange(is_renaming_, true)) co_return {};
    const absl::Cleanup finish_rename = [this] { is_renaming_ = false; };
    const std::string name = inode.name;
    const std::string new_name = fmt::format("owned-{}-{}", inode.inode_id, inode.rename_count);
    const auto reply = co_await names.rename_entry({{}, kRootInode, name, kRootInode, new_name});
    // An earlier attempt may have failed after it took effect.
    if (!reply.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(reply);
    ++inode.rename_count;
    inode.name = new_name;
    inode.former_name = name;
    CreateRequest request{.directory_id = kRootInode,
                          .name = name,
                          .type = draw_value({FileType::kDirectory, FileType::kRegular})};
    RIDGE_CO_TRY(co_await names.create(std::move(request)));
    co_return {};
  }

  static void finish_change(OwnedInode& inode, VersionHistory<uint32_t>::Change& change,
                            const Status& status) {
    record_outcome("change an owner", status);
    if (status) change.confirm();
    inode.changed.notify_all();
  }

  Task<> check_owner(kernel::Thread& thread, const MountState& mount, const OwnedInode& inode,
                     const kernel::File& file) const {
    const Duration start_time = get_simulator().get_scheduler().get_time();
    const size_t first_index = inode.owners.get_confirmed_index();
    thread.set_user_id(inode.owners.get_confirmed_state());
    const Status status = co_await thread.fsetattr(file, {.mode = 0777});
    if (!status && is_outage(status.error())) co_return record_outcome("mount: check an owner", status);
    // A mount that is paused or cut off cannot refresh the owner.
    if (start_time < mount.owner_recovery_time || (!are_mounts_connected_ && get_hooks().has_injected_fault))
      co_return;
    increment_counter("check: owner");
    EXPECT_TRUE(status || inode.owners.list_states(first_index).size() > 1)
        << "stale owner: " << inode.name << " refuses its owner in thread " << thread.get_id() << " of "
        << mount.name << ": " << status.error().message;
  }

  Duration max_think_time_;
  bool are_mounts_connected_;
  uint32_t next_user_id_ = kFirstUserId;
  bool is_renaming_ = false;
  std::array<OwnedInode, 3> inodes_{{{"owned-first"}, {"owned-second"}, {"owned-fifo", FileType::kFifo}}};
};

}  // namespace

std::unique_ptr<MountWorkload> make_mount_owner_workload(const Scenario& scenario) {
  return std::make_unique<OwnerWorkload>(scenario);
}

}  // namespace ridge
