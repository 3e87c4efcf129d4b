#include "cli/file_wait.h"

#include <fmt/format.h>

#include "admin/cluster_view.h"
#include "admin/tree_wait.h"
#include "cli/mounted_files.h"

namespace ridge {
namespace {

class FileWait {
 public:
  explicit FileWait(FileBatch& batch) : batch_(batch) {}

  Task<Status> run() {
    if (!batch_.has_session()) co_return co_await run_without_key();
    map_ = session_->get_connection().get_map();
    RIDGE_CO_TRY(co_await batch_.visit_operands(std::bind_front(&FileWait::wait_for_operand, this)));
    // A server that stopped during the wait may hold files that had already passed.
    while (!batch_.is_stopping() && !batch_.get_report().has_failures()) {
      RIDGE_CO_ASSIGN(ClusterView view,
                      co_await fetch_cluster_view(session_->get_connection(), ProbeMode::kSkipStraggler));
      if (has_same_readable_blobs(*map_, view.map)) break;
      map_ = std::make_shared<ClusterMap>(std::move(view.map));
      co_await repeat_waits();
    }
    co_return {};
  }

 private:
  Task<> wait_for_operand(Operand operand) {
    const std::optional<StoreEntry> entry = co_await batch_.resolve_operand(operand, SymlinkMode::kFollow);
    if (!entry) co_return;
    if (entry->attributes.type != FileType::kDirectory)
      co_return co_await batch_.visit_tree(*entry, {}, std::bind_front(&FileWait::wait_for_entry, this));
    co_await batch_.run_job(get_file_name(*entry), wait_for_new_directory(*entry));
  }

  Task<Status> wait_for_new_directory(const StoreEntry& root) {
    RIDGE_CO_TRY(co_await session_->get_namespace().get_inode(
        session_->get_credentials(), root.attributes.inode_id, {.access = kReadAccess | kExecuteAccess}));
    co_return co_await wait_for_directory(session_->get_file_admin(), directories_.emplace_back(root), true);
  }

  Task<Status> wait_for_directory(FileAdmin& admin, const StoreEntry& root, bool should_report) {
    const Semaphore::Permit permit = co_await batch_.acquire_walk_permit();
    const auto report_file = [&](const std::string& path, const Result<WaitOutcome>& outcome) {
      should_report = false;
      report_descendant(root, path, outcome);
    };
    RIDGE_CO_TRY(co_await wait_for_tree(
        session_->get_namespace(), session_->get_connection(), admin,
        {root.attributes.inode_id, session_->get_credentials(), map_, batch_.get_deadline(), report_file}));
    if (should_report) batch_.get_report().add_success(get_file_name(root), "protected");
    co_return {};
  }

  void report_descendant(const StoreEntry& root, const std::string& path,
                         const Result<WaitOutcome>& outcome) {
    const StoreEntry file = get_descendant(root, path);
    if (const Result<bool> result = check_outcome(outcome, file.text); !result)
      batch_.get_report().add_failure(get_file_name(file), result.error());
  }

  Task<> repeat_waits() {
    FileAdmin admin(session_->get_client().get_shard_caller(), session_->get_credentials());
    TaskGroup tasks;
    for (const StoreEntry& root : directories_) {
      co_await tasks.join(FileBatch::kMaxConcurrentFileCount - 1);
      tasks.spawn(batch_.run_job(get_file_name(root), wait_for_directory(admin, root, false)));
    }
    for (const InodeId inode_id : protected_inode_ids_) {
      co_await tasks.join(FileBatch::kMaxConcurrentFileCount - 1);
      tasks.spawn(repeat_wait(admin, inode_id));
    }
    co_await tasks.join();
  }

  std::string describe_wait_causes() const {
    if (session_ == nullptr) return {};
    const ClusterConnection& connection = session_->get_connection();
    const std::vector<std::string> names = list_down_servers(*connection.get_map());
    return (names.empty() ? "" : fmt::format("; unreachable: {}", fmt::join(names, " "))) +
           (connection.get_settings().is_resync_paused ? "; resync is paused" : "");
  }

  Task<Status> run_without_key() {
    MountedFiles files(batch_);
    for (bool is_first_pass = true;; is_first_pass = false) {
      RIDGE_CO_TRY(co_await files.visit_entries(
          {Selection::Types::kFilesAndDirectories},
          std::bind_front(&FileWait::wait_for_mounted_file, this, is_first_pass)));
      if (batch_.is_stopping() || batch_.get_report().has_failures()) co_return {};
      RIDGE_CO_ASSIGN(const bool should_repeat, co_await files.have_servers_changed());
      if (!should_repeat) co_return {};
    }
  }

  int64_t get_timeout_ms() const {
    return std::clamp<int64_t>((batch_.get_deadline() - get_time()) / 1ms, 0, UINT32_MAX);
  }

  Task<Status> wait_for_mounted_file(bool should_report, MountedFiles& files, const Operand& operand) {
    const Result<WaitReport> report =
        co_await files.query<WaitReport>(operand, kWaitQueryPrefix + std::to_string(get_timeout_ms()));
    if (report.has_error_code(ErrorCode::kStaleHandle)) co_return {};
    RIDGE_CO_TRY(report);
    const StoreEntry root{operand.store_path, operand.text};
    for (const auto& [path, outcome, error] : report->unprotected_files)
      report_descendant(root, path, error ? Result<WaitOutcome>(*error) : outcome);
    if (report->omitted_file_count > 0)
      co_return make_error(ErrorCode::kIo, "{} further files are not protected", report->omitted_file_count);
    if (should_report && report->unprotected_files.empty())
      batch_.get_report().add_success(get_file_name(root), "protected");
    co_return {};
  }

  Task<Result<bool>> wait_for_inode(FileAdmin& admin, InodeId inode_id, std::string_view name) {
    co_return check_outcome(co_await admin.wait_for_resync(inode_id, batch_.get_deadline()), name);
  }

  // Returns false if the file was removed, or the command has timed out.
  Result<bool> check_outcome(const Result<WaitOutcome>& outcome, std::string_view name) {
    if (outcome.has_error_code(ErrorCode::kStaleHandle)) return false;
    if (!outcome) return outcome.error();
    switch (*outcome) {
      case WaitOutcome::kProtected:
        return true;
      case WaitOutcome::kPending:
        break;
      case WaitOutcome::kLost:
        return make_error(ErrorCode::kDataUnavailable, "some bytes are lost; see 'ridge lost list'");
      case WaitOutcome::kFailedSave:
        return make_error(
            ErrorCode::kIo,
            "a save failed, so it lacks some writes; write it again, or run 'ridge lost dismiss'");
      case WaitOutcome::kUnplaceable:
        return make_error(ErrorCode::kNoSpace,
                          "cannot be placed: too few failure domains are up, or they have no space");
      case WaitOutcome::kNotRedundant:
        return make_error(ErrorCode::kInvalidArgument,
                          "has no redundancy, so resync cannot protect it; add a mirror or parity with "
                          "'ridge mirror extend', or clear the flag nosync");
    }
    if (!batch_.is_stopping())
      batch_.stop(make_error(ErrorCode::kTimeout, "timeout: {} is not yet protected{}", name,
                             describe_wait_causes()));
    return false;
  }

  Task<Status> wait_for_entry(const StoreEntry& entry) {
    const InodeId inode_id = entry.attributes.inode_id;
    RIDGE_CO_ASSIGN(const bool is_protected,
                    co_await wait_for_inode(session_->get_file_admin(), inode_id, entry.text));
    if (!is_protected) co_return {};
    protected_inode_ids_.push_back(inode_id);
    batch_.get_report().add_success(get_file_name(entry), "protected");
    co_return {};
  }

  Task<> repeat_wait(FileAdmin& admin, InodeId inode_id) {
    const std::string name = fmt::format("inode {}", inode_id);
    const Result<bool> result = co_await wait_for_inode(admin, inode_id, name);
    if (result) co_return;
    const Result<std::string> path = co_await session_->get_namespace().get_path(inode_id);
    const std::string& text = path ? *path : name;
    co_await batch_.report_failure({text, text}, result.error());
  }

  FileBatch& batch_;
  Session* const session_ = batch_.has_session() ? &batch_.get_session() : nullptr;
  std::shared_ptr<const ClusterMap> map_;
  // The operands.
  std::deque<StoreEntry> directories_;
  std::vector<InodeId> protected_inode_ids_;
};

}  // namespace

Task<Status> wait_for_files(FileBatch& batch) { co_return co_await FileWait(batch).run(); }

}  // namespace ridge
