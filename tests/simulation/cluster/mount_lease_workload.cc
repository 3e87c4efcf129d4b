// The mounts poll a directory until their kernels cache it. Then a mount or a library changes it once. After
// any call has seen that change, each later call on each mount must see it too.

#include <sys/stat.h>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/random.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

using kernel::File;
using kernel::Thread;

constexpr uint32_t kUserId = 1000;
constexpr uint32_t kOpenMode = 0755;
constexpr uint32_t kClosedMode = 0700;

enum class Change : uint8_t { kUnlink, kRename, kCreate, kMkdir, kChmodFile, kChmodDirectory, kCount };
enum class Probe : uint8_t { kStatOld, kStatNew, kAccessOld, kStatDirectory, kFstatDirectory, kCount };

// At first it has only the file "old".
struct Directory {
  std::string format_path(std::string_view name) const { return fmt::format("{}/{}", path, name); }

  std::string path;
  InodeId inode_id{};
  InodeId file_id{};
  Change change{};
  bool is_changed_by_mount = false;
  bool is_only_open = false;  // No lookup ends the timeout of its attributes.
  bool is_change_due = false;
  bool has_change_started = false;
  bool is_change_visible = false;
};

Duration get_scheduler_time() { return get_simulator().get_scheduler().get_time(); }

std::string format_status(uint32_t mode, uint32_t link_count) {
  return fmt::format("mode {:o}, {} links", mode, link_count);
}

// Without `change`, it is the result before the change.
std::string predict_result(Probe probe, std::optional<Change> change) {
  using enum Change;
  const bool has_old_name = change != kUnlink && change != kRename;
  if (probe == Probe::kStatOld)
    return has_old_name ? format_status(change == kChmodFile ? kClosedMode : kOpenMode, 1) : "absent";
  if (probe == Probe::kStatNew) {
    if (change != kRename && change != kCreate && change != kMkdir) return "absent";
    return format_status(kOpenMode, change == kMkdir ? 2 : 1);
  }
  if (probe == Probe::kAccessOld)
    return change == kChmodFile || change == kChmodDirectory ? "denied" : has_old_name ? "allowed" : "absent";
  return format_status(change == kChmodDirectory ? kClosedMode : kOpenMode, change == kMkdir ? 3 : 2);
}

Result<std::string> format_error(const Error& error) {
  if (error.code == ErrorCode::kNotFound) return std::string("absent");
  if (error.code == ErrorCode::kPermissionDenied) return std::string("denied");
  return error;
}

Task<Result<std::string>> run_probe(Thread& thread, const Directory& directory, const File& file,
                                    Probe probe) {
  thread.set_user_id(probe == Probe::kAccessOld ? kUserId : 0);
  if (probe == Probe::kAccessOld) {
    const Status status = co_await thread.access(directory.format_path("old"), R_OK);
    co_return status ? Result<std::string>("allowed") : format_error(status.error());
  }
  const std::string path = probe == Probe::kStatDirectory
                               ? directory.path
                               : directory.format_path(probe == Probe::kStatOld ? "old" : "new");
  auto call = probe == Probe::kFstatDirectory ? thread.fstat(file) : thread.stat(path);
  const Result<Attributes> attributes = co_await call;
  if (!attributes) co_return format_error(attributes.error());
  // An unlink can fall between the lookup and the getattr.
  co_return attributes->link_count == 0 ? "absent" : format_status(attributes->mode, attributes->link_count);
}

Task<Status> change_through_library(NamespaceClient& names, const Directory& directory) {
  using enum Change;
  const InodeId inode_id = directory.inode_id;
  if (directory.change == kUnlink) co_return co_await names.unlink({}, inode_id, "old");
  if (directory.change == kRename) co_return co_await names.rename({}, {inode_id, "old"}, {inode_id, "new"});
  auto call =
      directory.change == kCreate || directory.change == kMkdir
          ? names.create({.directory_id = inode_id,
                          .name = "new",
                          .type = directory.change == kMkdir ? FileType::kDirectory : FileType::kRegular,
                          .mode = kOpenMode})
          : names.set_attributes({}, directory.change == kChmodFile ? directory.file_id : inode_id,
                                 {.mode = kClosedMode});
  RIDGE_CO_TRY(co_await call);
  co_return {};
}

Task<Status> change_through_mount(Thread& thread, const Directory& directory) {
  using enum Change;
  const std::string old_path = directory.format_path("old");
  const std::string new_path = directory.format_path("new");
  thread.set_user_id(0);
  if (directory.change == kUnlink) co_return co_await thread.unlink(old_path);
  if (directory.change == kRename) co_return co_await thread.rename(old_path, new_path);
  if (directory.change == kMkdir) co_return co_await thread.mkdir(new_path, kOpenMode);
  if (directory.change != kCreate)
    co_return co_await thread.chmod(directory.change == kChmodFile ? old_path : directory.path, kClosedMode);
  RIDGE_CO_ASSIGN(File file, co_await thread.open(new_path, O_WRONLY | O_CREAT | O_EXCL, kOpenMode));
  co_return co_await thread.close(std::move(file));
}

class KernelLeaseWorkload final : public MountWorkload {
 public:
  Task<Status> create_files(Client& client) override {
    RIDGE_CO_ASSIGN(parent_id_, co_await create_directory(client, "leases"));
    co_return co_await replace_directory(client.get_namespace());
  }

  Task<> run_operation(Client& client) override {
    if (std::exchange(is_round_running_, true)) co_return;
    const absl::Cleanup finish_round = [this] { is_round_running_ = false; };
    const std::shared_ptr<Directory> directory = directory_;
    // The attributes of a new directory are leased only after a second.
    co_await mount_paused_.wait_for(
        get_random_duration(0s, directory->is_only_open ? 5s : draw_value<Duration>({300ms, 3s})));
    directory->is_change_due = true;
    if (!directory->is_changed_by_mount && !std::exchange(directory->has_change_started, true))
      record_change(*directory, co_await change_through_library(client.get_namespace(), *directory));
    co_await sleep_for(get_random_duration(0s, 500ms));
    record_outcome("replace the polled directory", co_await replace_directory(client.get_namespace()));
  }

  void handle_pause() override { mount_paused_.notify_all(); }

  Task<> run_calls(Thread& thread, const MountState& mount) override {
    const std::shared_ptr<Directory> directory = directory_;
    const Duration max_interval = draw_value<Duration>({5ms, 20ms, 100ms});
    co_await sleep_for(get_random_duration(0s, max_interval));
    Result<File> file = co_await thread.open(directory->path, O_RDONLY);
    if (!file) co_return record_outcome("mount: open the polled directory", file.error());
    RandomMix mix(static_cast<size_t>(Probe::kCount));
    // A thread that a pause has stopped polls its directory for a while longer.
    for (int final_count = 10; final_count > 0 && !mount.is_stopping;
         final_count -= directory != directory_) {
      if (directory->is_change_due && !std::exchange(directory->has_change_started, true))
        record_change(*directory, co_await change_through_mount(thread, *directory));
      co_await check_probe(
          thread, mount, *directory, *file,
          directory->is_only_open ? Probe::kFstatDirectory : static_cast<Probe>(mix.draw_index()));
      co_await sleep_for(get_random_duration(0s, max_interval));
    }
    record_outcome("mount: close", co_await thread.close(std::move(*file)));
  }

 private:
  Task<Status> replace_directory(NamespaceClient& names) {
    const std::string name = std::to_string(directory_count_++);
    RIDGE_CO_ASSIGN(const InodeReply directory,
                    co_await names.make_directory({}, parent_id_, name, kOpenMode));
    CreateRequest request{.directory_id = directory.attributes.inode_id, .name = "old", .mode = kOpenMode};
    RIDGE_CO_ASSIGN(const InodeReply file, co_await names.create(std::move(request)));
    directory_ = std::make_shared<Directory>(
        "leases/" + name, directory.attributes.inode_id, file.attributes.inode_id,
        static_cast<Change>(get_random_index(static_cast<size_t>(Change::kCount))), draw_boolean(0.4));
    directory_->is_only_open = predict_result(Probe::kFstatDirectory, directory_->change) !=
                                   predict_result(Probe::kFstatDirectory, std::nullopt) &&
                               draw_boolean(0.7);
    co_return {};
  }

  static void record_change(Directory& directory, const Status& status) {
    record_outcome("change the polled directory", status);
    EXPECT_TRUE(status || is_outage(status.error())) << "refused change: " << status.error().message;
    directory.is_change_visible |= status.has_value();
  }

  static Task<> check_probe(Thread& thread, const MountState& mount, Directory& directory, const File& file,
                            Probe probe) {
    const bool was_change_visible = directory.is_change_visible;
    const Duration start_time = get_scheduler_time();
    const Result<std::string> result = co_await run_probe(thread, directory, file, probe);
    if (!result) co_return record_outcome("mount: poll a directory", result.error());
    increment_counter(was_change_visible ? "check: poll after a change" : "check: poll before a change");
    if (!was_change_visible && *result == predict_result(probe, std::nullopt)) co_return;
    EXPECT_TRUE(directory.has_change_started && *result == predict_result(probe, directory.change))
        << "stale cache: probe " << static_cast<int>(probe) << " of " << directory.path << " gives \""
        << *result << "\" to thread " << thread.get_id() << " of " << mount.name << " at "
        << to_seconds(start_time) << " s, with change " << static_cast<int>(directory.change);
    directory.is_change_visible = true;
  }

  InodeId parent_id_{};
  std::shared_ptr<Directory> directory_;
  uint64_t directory_count_ = 0;
  bool is_round_running_ = false;
  Condition mount_paused_;
};

}  // namespace

std::unique_ptr<MountWorkload> make_mount_lease_workload() { return std::make_unique<KernelLeaseWorkload>(); }

}  // namespace ridge
