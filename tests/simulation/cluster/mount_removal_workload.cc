// A thread removes, replaces or creates the directory "current" while a client moves or removes it. The
// thread has that directory as its working directory, which must stay usable.

#include <deque>

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/random.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr int kLockAttemptCount = 20;

struct Race {
  InodeId parent_id{};
  bool is_removal = false;  // Otherwise the client moves the directory, and may create another.
  bool has_lock = false;    // Both then use a second directory as a lock.
  Status status;            // Of that change.
  Event started;
  Event finished;
};

class RemovalWorkload final : public MountWorkload {
 public:
  explicit RemovalWorkload(const Scenario& scenario) : max_delay_(10 * scenario.network_latency.maximum) {}

  Task<Status> create_files(Client& /*client*/) override { co_return {}; }

  Task<> run_operation(Client& client) override {
    if (races_.empty() && !co_await race_added_.wait_for(100ms)) co_return;
    if (races_.empty()) co_return;
    const std::shared_ptr<Race> race = races_.front();
    races_.pop_front();
    race->started.set();
    co_await sleep_for(get_random_duration(0s, max_delay_));
    NamespaceClient& names = client.get_namespace();
    auto change = race->is_removal
                      ? names.remove_directory({}, race->parent_id, "current")
                      : names.rename({}, {race->parent_id, "current"}, {race->parent_id, "archived"});
    race->status = co_await change;
    // The thread may have taken the name.
    if (!race->is_removal) std::ignore = co_await names.make_directory({}, race->parent_id, "current", 0755);
    race->finished.set();
    for (int count = 0; race->has_lock && count < kLockAttemptCount; ++count) {
      if (co_await names.make_directory({}, race->parent_id, "lock", 0755))
        std::ignore = co_await names.remove_directory({}, race->parent_id, "lock");
    }
  }

  Task<> run_calls(kernel::Thread& thread, const MountState& /*mount*/) override {
    const std::string parent = fmt::format("/removals-{}", race_count_++);
    Result<kernel::File> directory = co_await create_directories(thread, parent);
    if (!directory) co_return record_outcome("mount: race for a directory", directory.error());
    thread.set_working_directory(directory->entry);
    const Status status = co_await run_race(thread, parent, *directory);
    EXPECT_TRUE(status || is_outage(status.error()))
        << "unusable directory: " << parent << ": " << status.error().message;
    record_outcome("mount: race for a directory", status);
    thread.set_working_directory(nullptr);
    std::ignore = co_await thread.close(std::move(*directory));
  }

 private:
  static Task<Result<kernel::File>> create_directories(kernel::Thread& thread, const std::string& parent) {
    for (const char* name : {"", "/current", "/next"})
      RIDGE_CO_TRY(co_await thread.mkdir(parent + name, 0755));
    co_return co_await thread.open(parent + "/current", O_RDONLY);
  }

  static Task<Status> take_lock_repeatedly(kernel::Thread& thread, std::string path) {
    for (int count = 0; count < kLockAttemptCount; ++count) {
      const Status status = co_await thread.mkdir(path, 0755);
      if (status.has_error_code(ErrorCode::kAlreadyExists)) continue;
      RIDGE_CO_TRY(status);
      RIDGE_CO_TRY(co_await thread.rmdir(path));
    }
    co_return {};
  }

  static Task<Status> change_name(kernel::Thread& thread, const std::string& parent) {
    switch (draw_integer(0, 2)) {
      case 0:
        return thread.rmdir(parent + "/current");
      case 1:
        return thread.rename(parent + "/next", parent + "/current");
      default:
        return thread.chmod(parent + "/current", 0755);
    }
  }

  Task<Status> run_race(kernel::Thread& thread, const std::string& parent, const kernel::File& directory) {
    const auto race = std::make_shared<Race>(directory.entry->parent->inode->attributes.inode_id,
                                             draw_boolean(0.5), draw_boolean(0.2));
    races_.push_back(race);
    race_added_.notify_all();
    // The clients stop before the mounts do.
    if (!co_await race->started.wait_until(get_time() + 3s)) co_return {};
    co_await sleep_for(get_random_duration(0s, max_delay_));
    const Status status = co_await change_name(thread, parent);
    if (!status.has_error_code(ErrorCode::kNotFound) && !status.has_error_code(ErrorCode::kAlreadyExists))
      RIDGE_CO_TRY(status);
    if (!co_await race->finished.wait_until(get_time() + 3s)) co_return {};
    if (!race->status.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(race->status);
    if (race->has_lock) RIDGE_CO_TRY(co_await take_lock_repeatedly(thread, parent + "/lock"));

    RIDGE_CO_TRY(co_await thread.stat(".."));
    const Result<Attributes> archived = co_await thread.stat("../archived");
    if (archived.has_error_code(ErrorCode::kNotFound)) co_return {};
    RIDGE_CO_TRY(archived);
    if (archived->inode_id != directory.entry->inode->attributes.inode_id) co_return {};
    increment_counter("check: working directory moved beside a change");
    co_return co_await thread.mkdir("result", 0755);
  }

  Duration max_delay_;
  uint64_t race_count_ = 0;
  std::deque<std::shared_ptr<Race>> races_;
  Condition race_added_;
};

}  // namespace

std::unique_ptr<MountWorkload> make_mount_removal_workload(const Scenario& scenario) {
  return std::make_unique<RemovalWorkload>(scenario);
}

}  // namespace ridge
