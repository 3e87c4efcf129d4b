#include "cli/file_batch.h"

#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "api/mount_table.h"
#include "cli/mount_query.h"
#include "cli/progress.h"
#include "client/namespace/directory_times.h"
#include "client/namespace/tree_walk.h"
#include "config/client_config.h"
#include "config/quantities.h"
#include "runtime/real/real_runtime.h"
#include "vfs/fence_query.h"

namespace ridge {
namespace {

// Without --config and RIDGE_CONFIG, the configuration of the first operand's mount applies if it is
// readable.
std::string select_config_path(const GlobalOptions& global, const Operand& first_operand) {
  const char* variable = std::getenv(kConfigVariable);
  if (!global.config_path.empty() || (variable != nullptr && *variable != '\0')) return global.config_path;
  const std::string& path = first_operand.mount_config_path;
  return ::access(path.c_str(), R_OK) == 0 && load_client_config(path) ? path : "";
}

// `config_path` is empty for RIDGE_CONFIG, and may be relative.
bool uses_mount_key(const std::string& config_path, const Operand& operand) {
  const Result<std::string> path = find_client_config(config_path);
  std::error_code error;
  return path && ::access(path->c_str(), R_OK) == 0 &&
         std::filesystem::equivalent(*path, operand.mount_config_path, error);
}

// Asks the mount of the longest prefix of `path` that answers. It blocks.
Result<MountFences> query_mount_fences(std::filesystem::path path) {
  while (true) {
    // A symbolic link may lead to another mount. With a trailing slash, it is resolved like a directory.
    if (std::error_code error; !std::filesystem::is_symlink(path, error)) {
      const Result<MountFences> reply = query_mount<MountFences>(path, kFenceQuery);
      if (reply || reply.has_error_code(ErrorCode::kIo) || is_outage(reply.error())) return reply;
    }
    if (!path.has_filename()) path = path.parent_path();
    if (path == "." || path == path.root_path()) return MountFences();
    path = path.has_parent_path() ? path.parent_path() / "" : ".";
  }
}

bool is_selected(const Selection& selection, FileType type) {
  if (type == FileType::kRegular) return selection.types != Selection::Types::kDirectories;
  if (type == FileType::kDirectory) return selection.types != Selection::Types::kRegularFiles;
  return selection.types == Selection::Types::kAll;
}

// A walk in the store would change the files that a mount below `local_path` covers. It blocks.
Status check_no_nested_mount(const std::string& local_path) {
  RIDGE_ASSIGN(const MountTable table, MountTable::load());
  std::error_code error;
  const std::string path = std::filesystem::canonical(local_path, error);
  const std::optional<std::string> mount_point = error ? std::nullopt : table.find_mount_point_below(path);
  if (!mount_point) return {};
  return make_error(ErrorCode::kRefused,
                    "it contains the mount point {}; to change the files that this covers, use a path that "
                    "begins with 'ridge:/'",
                    *mount_point);
}

Task<> skip_entry() { co_return; }

}  // namespace

Error make_type_error(const Selection& selection, bool is_directory) {
  if (selection.types == Selection::Types::kDirectories) return {ErrorCode::kNotDirectory, "not a directory"};
  if (is_directory) return {ErrorCode::kIsDirectory, "is a directory; pass -r for the files below it"};
  return {ErrorCode::kInvalidArgument, "not a regular file"};
}

bool is_outage(const Error& error) {
  return error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnreachable;
}

bool is_path_error(const Error& error) {
  using enum ErrorCode;
  constexpr std::array kCodes = {kNotFound,    kNotDirectory, kPermissionDenied, kNotPermitted,
                                 kSymlinkLoop, kNameTooLong,  kInvalidArgument};
  return std::ranges::count(kCodes, error.code) > 0;
}

FileBatch::Job::~Job() {
  if (--batch_.job_count_ == 0) batch_.state_changed_.notify_all();
}

FileBatch::FileBatch(const GlobalOptions& global, const FileArguments& arguments,
                     const FileCommandOptions& options)
    : global_(global),
      arguments_(arguments),
      options_(options),
      deadline_(options.timeout ? get_time() + *options.timeout : TimePoint::max()),
      report_(output_, {.is_json = global.is_json && !options.writes_data,
                        .is_dry_run = arguments.is_dry_run,
                        .is_quiet = options.is_quiet && !arguments.is_verbose}),
      operands_(arguments) {}

Result<ExitCode> FileBatch::run(const GlobalOptions& global, const FileArguments& arguments,
                                const FileCommandOptions& options, const Body& body) {
  if (arguments.paths.empty() && arguments.list_path.empty()) {
    print_error("expected at least one PATH, or --files-from FILE");
    return ExitCode::kUsage;
  }
  RealRuntime runtime;
  return runtime.run(create_and_run(global, arguments, options, body));
}

Task<Result<ExitCode>> FileBatch::create_and_run(const GlobalOptions& global, const FileArguments& arguments,
                                                 const FileCommandOptions& options, const Body& body) {
  FileBatch batch(global, arguments, options);
  TaskGroup signal_tasks;
  signal_tasks.spawn(batch.handle_signals());
  {
    const ProgressLine progress([&] { return batch.report_.format_progress(); });
    TaskGroup tasks;
    tasks.spawn(batch.run_body(body));
    if (options.timeout) tasks.spawn(batch.enforce_timeout(*options.timeout));
    const bool should_drain = options.is_mutating;
    while (!batch.is_body_finished_ && (!batch.is_stopping() || (should_drain && batch.job_count_ > 0))) {
      co_await batch.state_changed_.wait();
    }
    // The threads of MountedFiles may be blocked in system calls, so the body cannot be cancelled.
    if (!batch.is_body_finished_ && options.works_without_key && !batch.has_session())
      std::_Exit(static_cast<int>(co_await batch.finish()));
  }
  co_return co_await batch.finish();
}

Task<Status> FileBatch::connect_and_run(const Body& body) {
  RIDGE_CO_ASSIGN(const std::optional<Operand> first_operand, co_await operands_.peek_operand());
  if (!first_operand && options_.requires_operand)
    co_return make_error(ErrorCode::kInvalidArgument, "--files-from {} has no PATH", arguments_.list_path);
  if (!first_operand) co_return {};
  const std::string config_path = select_config_path(global_, *first_operand);
  // With the mount's key the command acts for that mount's processes, which may lose a lock.
  MountFences mount;
  if (options_.is_mutating && uses_mount_key(config_path, *first_operand)) {
    RIDGE_CO_ASSIGN(mount, co_await run_blocking(std::bind_front(query_mount_fences, first_operand->text)));
  }
  const bool is_mounted = !first_operand->mount_config_path.empty() || first_operand->error;
  Result<std::unique_ptr<Session>> session = co_await Session::connect(
      config_path, options_.timeout, load_client_config, is_mounted ? first_operand->text : ".");
  // The mount has refused a channel, or the command has not found the mount.
  if (options_.works_without_key && is_mounted && config_path.empty() &&
      (session.has_error_code(ErrorCode::kNotPermitted) || (!session && first_operand->error)))
    co_return co_await body(*this);
  RIDGE_CO_ASSIGN(session_, std::move(session));
  session_->get_client().get_shard_caller().get_lock_fences().set_mount_fences(std::move(mount.fences));
  resolver_.emplace(*session_);
  co_return co_await body(*this);
}

Task<> FileBatch::run_body(const Body& body) {
  if (const Status status = co_await connect_and_run(body); !status) stop(status.error());
  is_body_finished_ = true;
  state_changed_.notify_all();
}

Task<> FileBatch::handle_signals() {
  co_await get_real_runtime().wait_for_termination_signal();
  stop({ErrorCode::kInterrupted, "interrupted"});
  if (options_.is_mutating && job_count_ > 0) {
    print_error(fmt::format("waiting for {} files in progress; interrupt again to exit now", job_count_));
  }
  co_await get_real_runtime().wait_for_termination_signal();
  print_error(fmt::format("interrupted again: {}; the outcome of {} files is unknown",
                          report_.format_counts(), job_count_));
  // A helper thread may be blocked in a system call, so the process cannot wait for it.
  std::_Exit(static_cast<int>(ExitCode::kFailure));
}

Task<> FileBatch::enforce_timeout(Duration timeout) {
  co_await sleep_for(timeout + kTimeoutGracePeriod);
  stop(make_error(ErrorCode::kTimeout, "timeout after {}", format_duration(timeout)));
}

Task<ExitCode> FileBatch::finish() {
  co_await output_.flush();
  if (const Status status = output_.get_status(); !status) stop(status.error());
  if (session_ != nullptr) {
    if (const Status status = co_await session_->get_client().close(); !status) stop(status.error());
  }
  if (!stop_cause_) {
    if (!report_.has_failures()) co_return ExitCode::kSuccess;
    report_.print_summary();
    co_return ExitCode::kSomeFilesFailed;
  }
  if (options_.is_mutating && report_.get_result_count() > 0) {
    print_error(fmt::format("{}; {}, and the other files are unchanged", stop_cause_->message,
                            report_.format_counts()));
  } else if (!output_.is_pipe_broken()) {
    print_error(stop_cause_->message);
  }
  co_return ExitCode::kFailure;
}

void FileBatch::stop(Error cause) {
  if (!stop_cause_) stop_cause_ = std::move(cause);
  state_changed_.notify_all();
}

Task<bool> FileBatch::wait_for_admission() {
  co_await output_.wait_for_capacity();
  if (const Status status = output_.get_status(); !status) stop(status.error());
  co_return !is_stopping();
}

Task<> FileBatch::report_failure(FileName name, Error error, Json fields) {
  report_.add_failure(name, error, fields);
  if (error.code == ErrorCode::kUnauthenticated) stop(error);
  if (is_stopping() || !has_session() || !is_outage(error)) co_return;
  if (const Status status = co_await session_->check_reachability(); !status) stop(status.error());
}

Task<> FileBatch::run_job(FileName name, Task<Status> task) {
  const Semaphore::Permit permit = co_await job_permits_.acquire();
  if (!co_await wait_for_admission()) co_return;
  const Job job(*this);
  if (const Status status = co_await task; !status) co_await report_failure(name, status.error());
}

Status FileBatch::check_store_operand(const Operand& operand) {
  if (operand.error) return *operand.error;
  if (operand.is_local_symlink) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a symbolic link outside the mount, which this command does not follow; its target is "
                      "ridge:{}",
                      operand.store_path);
  }
  if (operand.store_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "not inside a RidgeFS mount; a path in the store begins with 'ridge:/'");
  }
  if (operand.has_store_prefix() ||
      operand.mount_cluster_id == session_->get_connection().get_map()->cluster_id)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the mount belongs to another cluster; pass --config with a key of the cluster of {}",
                    operand.mount_config_path);
}

Task<Operand> FileBatch::parse_operand(std::string text) {
  co_return co_await confirm_directory(co_await operands_.parse_operand(std::move(text)));
}

Task<Operand> FileBatch::confirm_directory(Operand operand) {
  const std::optional<NamedDirectory> directory = std::exchange(operand.unconfirmed_directory, std::nullopt);
  if (!directory || !resolver_ ||
      operand.mount_cluster_id != session_->get_connection().get_map()->cluster_id)
    co_return operand;
  const Result<Link> link = co_await resolver_->resolve_link(join_path(directory->store_path, "entry"));
  if (!link) {
    operand.error = link.error();
  } else if (link->directory_id != directory->inode_id) {
    operand.error =
        make_error(ErrorCode::kConflict, "the mounted directory was moved from ridge:{}; use its new path",
                   directory->store_path);
  }
  co_return operand;
}

Task<Result<StoreEntry>> FileBatch::find_entry(Operand operand, SymlinkMode symlink_mode) {
  operand.is_local_symlink = false;
  RIDGE_CO_TRY(check_store_operand(operand));
  const bool has_slash = operand.store_path.ends_with('/');
  // Only the kernel knows where a link in a mount leads: its target may be absolute, or leave the mount.
  if (!operand.has_store_prefix() && (has_slash || symlink_mode == SymlinkMode::kFollow)) {
    RIDGE_CO_ASSIGN(StoreEntry entry, co_await resolver_->resolve_entry(
                                          remove_trailing_slash(operand).store_path, SymlinkMode::kNoFollow));
    if (entry.attributes.type == FileType::kSymlink) {
      operand = co_await confirm_directory(co_await operands_.follow_symlink(operand.text));
      RIDGE_CO_TRY(check_store_operand(operand));
    } else if (!has_slash) {
      co_return entry;
    }
    symlink_mode = SymlinkMode::kNoFollow;
  }
  co_return co_await resolver_->resolve_entry(operand.store_path, symlink_mode);
}

Task<std::optional<StoreEntry>> FileBatch::resolve_operand(const Operand& operand, SymlinkMode symlink_mode,
                                                           bool needs_times) {
  Result<StoreEntry> entry = co_await find_entry(operand, symlink_mode);
  if (entry && needs_times) {
    const Status status = co_await merge_partition_times(session_->get_client().get_shard_caller(),
                                                         session_->get_credentials(), entry->attributes);
    // Another directory may have taken its name.
    if (status.has_error_code(ErrorCode::kNotFound))
      co_return co_await resolve_operand(operand, symlink_mode, needs_times);
    if (!status) entry = status.error();
  }
  if (!entry) {
    co_await report_failure(get_file_name(operand), entry.error());
    co_return std::nullopt;
  }
  entry->text = operand.text;
  co_return std::move(*entry);
}

Task<Status> FileBatch::visit_operands(OperandVisitor visitor, size_t max_concurrent_count) {
  TaskGroup tasks;
  while (co_await wait_for_admission()) {
    Result<std::optional<Operand>> operand = co_await operands_.read_operand();
    if (!operand) {
      co_await tasks.join();  // The entries before an invalid one are done.
      stop(operand.error());
    }
    if (!operand || !*operand) break;
    tasks.spawn(visitor(co_await confirm_directory(std::move(**operand))));
    co_await tasks.join(max_concurrent_count - 1);
  }
  co_await tasks.join();
  co_return {};
}

Task<Status> FileBatch::visit_entries(Selection selection, EntryVisitor visitor) {
  co_return co_await visit_operands(
      [&](Operand operand) { return visit_operand(std::move(operand), selection, visitor); });
}

Task<> FileBatch::visit_operand(Operand operand, const Selection& selection, const EntryVisitor& visitor) {
  const SymlinkMode mode =
      selection.types == Selection::Types::kAll ? SymlinkMode::kNoFollow : SymlinkMode::kFollow;
  if (const auto entry = co_await resolve_operand(
          operand, mode, selection.needs_attributes && is_selected(selection, FileType::kDirectory)))
    co_await visit_tree(*entry, selection, visitor);
}

bool FileBatch::record_visit(const Selection& selection, InodeId inode_id) {
  return !selection.should_visit_inode_once || visited_inode_ids_.insert_id(inode_id);
}

Task<> FileBatch::visit_entry(StoreEntry entry, const EntryVisitor& visitor) {
  co_await run_job(get_file_name(entry), visitor(entry));
}

Task<Status> FileBatch::visit_listed_entry(const EntryVisitor& visitor, const StoreEntry& entry) {
  const Status status = co_await visitor(entry);
  if (!status.has_error_code(ErrorCode::kStaleHandle)) co_return status;
  // The error may concern another inode, or the name may now have another file.
  const Result<InodeReply> reply = co_await session_->get_namespace().lookup_entry(
      session_->get_credentials(), entry.link.directory_id, entry.link.name);
  co_return !reply && is_removal_error(reply.error()) ? Status() : status;
}

Task<bool> FileBatch::check_nested_mounts(const StoreEntry& root) {
  if (root.text.starts_with(kStorePrefix)) co_return true;
  const Status status = co_await run_blocking(std::bind_front(check_no_nested_mount, root.text));
  if (!status) co_await report_failure(get_file_name(root), status.error());
  co_return status.has_value();
}

Task<> FileBatch::visit_tree(const StoreEntry& root, const Selection& selection, const EntryVisitor& visitor,
                             bool should_skip_root) {
  const FileType type = root.attributes.type;
  const bool should_walk = selection.is_recursive && type == FileType::kDirectory;
  const bool should_visit_root = is_selected(selection, type) && !should_skip_root;
  if (!should_walk && !should_visit_root)
    co_await report_failure(get_file_name(root), make_type_error(selection, type == FileType::kDirectory));
  if (should_walk && options_.is_mutating && !co_await check_nested_mounts(root)) co_return;
  if (should_visit_root && !record_visit(selection, root.attributes.inode_id)) co_return;
  if (should_visit_root) co_await visit_entry(root, visitor);
  if (should_walk) co_await walk_directory(root, selection, visitor);
}

Task<> FileBatch::walk_directory(const StoreEntry& root, const Selection& selection,
                                 const EntryVisitor& visitor) {
  const auto get_text = [&](std::string_view path) {
    path.remove_prefix(std::min(path.size(), root.path.size()));
    if (path.starts_with('/')) path.remove_prefix(1);
    return path.empty() ? root.text : join_path(root.text, path);
  };
  const EntryVisitor listed_entry_visitor =
      std::bind_front(&FileBatch::visit_listed_entry, this, std::cref(visitor));
  const auto visit = [&](const TreeEntry& found) {
    const DirectoryEntry& entry = found.entry;
    const Attributes attributes =
        entry.attributes.value_or(Attributes{.inode_id = entry.inode_id, .type = entry.type});
    if (!is_selected(selection, entry.type) || !record_visit(selection, entry.inode_id)) return skip_entry();
    return visit_entry({found.path, get_text(found.path), {found.directory_id, entry.name}, attributes},
                       listed_entry_visitor);
  };
  TreeVisitor tree_visitor{
      .visit_entry = visit,
      .report_error =
          [&](const std::string& path, const Error& error) {
            // A subdirectory that was removed during the walk has no entries.
            if (is_removal_error(error) && path != root.path) return;
            report_.add_failure({path, get_text(path)}, add_context(error, "cannot list the directory"));
          },
      .should_include_attributes = selection.needs_attributes || selection.should_visit_inode_once,
      .should_skip_moved_directories = options_.is_mutating,
      .max_concurrent_visit_count = kMaxConcurrentFileCount};
  const Semaphore::Permit permit = co_await walk_permits_.acquire();
  co_await walk_tree(session_->get_namespace(), session_->get_credentials(), root.attributes.inode_id,
                     root.path, std::move(tree_visitor));
}

}  // namespace ridge
