// A library changes the mode of one directory and one file, which all threads of the mounts keep checking.
// The kernel must use a mode of the time of the call, whichever reply it has applied.

#include "simulation/cluster/hooks.h"
#include "simulation/cluster/mount_workload.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/version_history.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr uint32_t kUserId = 1000;
constexpr int kCheckCount = 16;

struct Subject {
  std::string name;
  FileType type = FileType::kRegular;
  InodeId inode_id{};
  VersionHistory<uint32_t> modes{0777};
};

// The states of a directory that denies the search only under its second name, in the order of its changes.
enum class Phase : uint8_t { kFirstName, kRenamed, kDenying, kPermitting };
constexpr int kPhaseCount = 4;

Task<Status> change_phase(NamespaceClient& names, InodeId inode_id, Phase phase) {
  const Link first{kRootInode, "first-name"};
  const Link second{kRootInode, "second-name"};
  if (phase == Phase::kRenamed) co_return co_await names.rename({}, first, second);
  if (phase == Phase::kFirstName) co_return co_await names.rename({}, second, first);
  RIDGE_CO_TRY(co_await names.set_attributes({}, inode_id, {.mode = phase == Phase::kDenying ? 0 : 0777}));
  co_return {};
}

class ModeWorkload final : public MountWorkload {
 public:
  explicit ModeWorkload(const Scenario& scenario) : max_think_time_(scenario.max_think_time) {}

  Task<Status> create_files(Client& client) override {
    for (Subject& subject : subjects_) {
      CreateRequest request{
          .directory_id = kRootInode, .name = subject.name, .type = subject.type, .mode = 0777};
      RIDGE_CO_ASSIGN(const InodeReply reply, co_await client.get_namespace().create(std::move(request)));
      subject.inode_id = reply.attributes.inode_id;
    }
    RIDGE_CO_ASSIGN(const InodeReply renamed,
                    co_await client.get_namespace().make_directory({}, kRootInode, "first-name", 0777));
    renamed_id_ = renamed.attributes.inode_id;
    co_return {};
  }

  Task<> run_operation(Client& client) override {
    if (draw_boolean(0.4)) co_return co_await advance_phases(client);
    Subject& subject = draw_element(subjects_);
    if (!subject.modes.may_change()) co_return;
    VersionHistory<uint32_t>::Change change(subject.modes, subject.modes.get_confirmed_state() ^ 0777U);
    const Result<InodeReply> reply =
        co_await client.get_namespace().set_attributes({}, subject.inode_id, {.mode = change.get_state()});
    if (!reply) co_return record_outcome("change a mode", reply.error());
    record_outcome("change a mode", {});
    change.confirm();
    mode_changed_.notify_all();
  }

  Task<> run_calls(kernel::Thread& thread, const MountState& mount) override {
    if (draw_boolean(0.8)) co_return co_await check_first_name(thread);
    const Subject& subject = draw_element(subjects_);
    Result<kernel::File> file = co_await thread.open(subject.name, O_RDONLY);
    // Other clients' changes of a file that is open refresh it.
    if (file && subject.type == FileType::kRegular) std::ignore = co_await thread.close(std::move(*file));
    for (int count = 0; count < kCheckCount; ++count) {
      co_await mode_changed_.wait_for(get_random_duration(0s, max_think_time_ / 4));
      co_await check_mode(thread, mount, subject,
                          file && subject.type == FileType::kDirectory ? &*file : nullptr);
    }
    if (file && subject.type == FileType::kDirectory) std::ignore = co_await thread.close(std::move(*file));
  }

 private:
  Task<> advance_phases(Client& client) {
    for (int count = 0; count < 2 && phases_.may_change(); ++count) {
      const auto phase =
          static_cast<Phase>((static_cast<int>(phases_.get_confirmed_state()) + 1) % kPhaseCount);
      VersionHistory<Phase>::Change change(phases_, phase);
      const Status status = co_await change_phase(client.get_namespace(), renamed_id_, phase);
      record_outcome("change a mode", status);
      if (status) change.confirm();
    }
    phase_changed_.notify_all();
  }

  Task<> check_first_name(kernel::Thread& thread) {
    co_await phase_changed_.wait_for(get_random_duration(0s, 4 * max_think_time_));
    thread.set_user_id(kUserId);
    if (draw_boolean(0.5)) std::ignore = co_await thread.stat("second-name");
    const size_t first_index = phases_.get_confirmed_index();
    const Result<Attributes> result = co_await thread.stat("first-name/absent");
    EXPECT_TRUE(!result.has_error_code(ErrorCode::kPermissionDenied) ||
                std::ranges::count(phases_.list_states(first_index), Phase::kFirstName) > 0)
        << "stale path: a name that did not exist gives thread " << thread.get_id() << " EACCES";
  }

  // fchdir(2) has one getattr and no retry, so no other request can correct the mode.
  static Task<Status> use_subject(kernel::Thread& thread, const Subject& subject,
                                  const kernel::File* directory) {
    if (directory != nullptr && draw_boolean(0.5)) co_return co_await thread.fchdir(*directory);
    if (draw_boolean(0.5)) co_return co_await thread.access(subject.name, R_OK);
    if (subject.type == FileType::kDirectory) {
      const Result<Attributes> absent = co_await thread.stat(subject.name + "/absent");
      co_return absent.has_error_code(ErrorCode::kNotFound) ? Status() : absent.error();
    }
    RIDGE_CO_ASSIGN(kernel::File file, co_await thread.open(subject.name, O_RDONLY));
    co_return co_await thread.close(std::move(file));
  }

  static Task<> check_mode(kernel::Thread& thread, const MountState& mount, const Subject& subject,
                           const kernel::File* directory) {
    thread.set_user_id(draw_boolean(0.7) ? kUserId : 0);
    const size_t first_index = subject.modes.get_confirmed_index();
    const Status status = co_await use_subject(thread, subject, directory);
    if (!status && is_outage(status.error())) co_return record_outcome("mount: check a mode", status);
    const auto is_expected = [&](uint32_t mode) {
      if (mode != 0 || thread.get_user_id() == 0) return status.has_value();
      return status.has_error_code(ErrorCode::kPermissionDenied);
    };
    increment_counter("check: mode");
    EXPECT_TRUE(std::ranges::any_of(subject.modes.list_states(first_index), is_expected))
        << "stale mode: " << subject.name << " gives thread " << thread.get_id() << " of " << mount.name
        << " " << (status ? "success" : status.error().message);
  }

  Duration max_think_time_;
  std::array<Subject, 2> subjects_{{{"mode-directory", FileType::kDirectory}, {"mode-file"}}};
  Condition mode_changed_;
  InodeId renamed_id_{};
  VersionHistory<Phase> phases_{Phase::kFirstName};
  Condition phase_changed_;
};

}  // namespace

std::unique_ptr<MountWorkload> make_mount_mode_workload(const Scenario& scenario) {
  return std::make_unique<ModeWorkload>(scenario);
}

}  // namespace ridge
