#pragma once

// The shared implementation of commands on files: streaming operands, concurrency, per-file results,
// progress, interruption and exit codes.

#include <functional>
#include <optional>

#include "base/inode_set.h"
#include "cli/file_report.h"
#include "cli/operands.h"
#include "cli/path_resolver.h"
#include "cli/session.h"

namespace ridge {

struct FileCommandOptions {
  // An interrupted command waits for its requests in flight, so that it reports exactly what it changed.
  bool is_mutating = false;
  bool is_quiet = false;     // Successes have a line of text only with --verbose.
  bool writes_data = false;  // Standard output carries file contents, so results never go there.
  std::optional<Duration> timeout;
  // Without a key and a MountChannel, the body runs without a Session if the first PATH is inside a mount.
  bool works_without_key = false;
  bool requires_operand = false;  // An empty --files-from is an error.
};

// Which entries a command visits.
struct Selection {
  enum class Types : uint8_t {
    kRegularFiles,         // Any other operand is an error, and other types below a directory are skipped.
    kDirectories,          // The same.
    kFilesAndDirectories,  // The same.
    kAll,                  // Symbolic links are not followed.
  };

  Types types = Types::kRegularFiles;
  bool is_recursive = false;
  bool needs_attributes = false;
  bool should_visit_inode_once = false;  // Skips repeated and overlapping PATHs, and further hard links.
};

// Returns the error for an operand that `selection` does not include.
Error make_type_error(const Selection& selection, bool is_directory);
// True if the cluster did not answer.
bool is_outage(const Error& error);
// True if `error` of a lookup proves that its path names nothing that the caller can reach. After any other
// error, the path may exist.
bool is_path_error(const Error& error);

class FileBatch {
 public:
  // The batch reports an error. The visitor reports a success.
  using EntryVisitor = std::function<Task<Status>(const StoreEntry&)>;
  using OperandVisitor = std::function<Task<>(Operand)>;
  using Body = std::function<Task<Status>(FileBatch&)>;

  static constexpr size_t kMaxConcurrentFileCount = 4096;

  // Marks a request whose result must be reported before the command stops.
  class Job {
   public:
    explicit Job(FileBatch& batch) : batch_(batch) { ++batch_.job_count_; }
    Job(const Job&) = delete;
    ~Job();

   private:
    FileBatch& batch_;
  };

  // Connects, and runs `body` unless there is no operand.
  static Result<ExitCode> run(const GlobalOptions& global, const FileArguments& arguments,
                              const FileCommandOptions& options, const Body& body);

  bool has_session() const { return session_ != nullptr; }
  Session& get_session() { return *session_; }
  PathResolver& get_resolver() { return *resolver_; }
  Output& get_output() { return output_; }
  FileReport& get_report() { return report_; }
  const FileArguments& get_arguments() const { return arguments_; }
  bool is_json() const { return global_.is_json; }
  TimePoint get_deadline() const { return deadline_; }

  // Calls `visitor` concurrently for the selected entries of all operands.
  Task<Status> visit_entries(Selection selection, EntryVisitor visitor);
  // The same for one resolved operand. With `should_skip_root`, only for what is below it.
  Task<> visit_tree(const StoreEntry& root, const Selection& selection, const EntryVisitor& visitor,
                    bool should_skip_root = false);
  // Starts `visitor` for each operand in order, with at most `max_concurrent_count` running.
  Task<Status> visit_operands(OperandVisitor visitor, size_t max_concurrent_count = kMaxConcurrentFileCount);
  // Runs `task` as a Job and reports its error, unless the command is stopping.
  Task<> run_job(FileName name, Task<Status> task);
  // Bounds the number of trees that are walked at once, by this process or as jobs on the servers.
  Semaphore::Awaiter acquire_walk_permit() { return walk_permits_.acquire(); }
  // Call it before a change of all below `root`. Reports a failure and returns false if that covers a mount.
  Task<bool> check_nested_mounts(const StoreEntry& root);

  Task<Operand> parse_operand(std::string text);
  // Fails unless the operand names a path of the connected cluster.
  Status check_store_operand(const Operand& operand);
  // A symbolic link outside the mounts is followed in either mode. `text` of the result is empty.
  Task<Result<StoreEntry>> find_entry(Operand operand, SymlinkMode symlink_mode);
  // The same with `text`. It reports an error itself.
  Task<std::optional<StoreEntry>> resolve_operand(const Operand& operand, SymlinkMode symlink_mode,
                                                  bool needs_times = false);

  // Also stops the command if the error came from a cluster that is no longer reachable.
  Task<> report_failure(FileName name, Error error, Json fields = Json::object());
  // Waits while the output is full. Returns false if no further file may be started.
  Task<bool> wait_for_admission();
  // Starts no further file, and makes the command fail with `cause`.
  void stop(Error cause);
  bool is_stopping() const { return stop_cause_.has_value(); }

 private:
  FileBatch(const GlobalOptions& global, const FileArguments& arguments, const FileCommandOptions& options);

  static Task<Result<ExitCode>> create_and_run(const GlobalOptions& global, const FileArguments& arguments,
                                               const FileCommandOptions& options, const Body& body);
  Task<Status> connect_and_run(const Body& body);
  Task<> run_body(const Body& body);
  Task<> handle_signals();
  Task<> enforce_timeout(Duration timeout);
  Task<ExitCode> finish();
  Task<> visit_operand(Operand operand, const Selection& selection, const EntryVisitor& visitor);
  // Returns false if the inode must be skipped.
  bool record_visit(const Selection& selection, InodeId inode_id);
  Task<> visit_entry(StoreEntry entry, const EntryVisitor& visitor);
  // Like a listing, a walk omits an entry that is removed during it.
  Task<Status> visit_listed_entry(const EntryVisitor& visitor, const StoreEntry& entry);
  // Sets Operand::error unless Operand::unconfirmed_directory still has that path in the store.
  Task<Operand> confirm_directory(Operand operand);
  Task<> walk_directory(const StoreEntry& root, const Selection& selection, const EntryVisitor& visitor);

  const GlobalOptions& global_;
  const FileArguments& arguments_;
  const FileCommandOptions& options_;
  TimePoint deadline_;
  Output output_;
  FileReport report_;
  OperandReader operands_;
  std::unique_ptr<Session> session_;
  std::optional<PathResolver> resolver_;

  InodeSet visited_inode_ids_;
  Semaphore job_permits_{kMaxConcurrentFileCount};
  Semaphore walk_permits_{16};
  size_t job_count_ = 0;
  bool is_body_finished_ = false;
  std::optional<Error> stop_cause_;
  Condition state_changed_;
};

// Returns the `path` and `text` of what `relative_path` names below `root`.
inline StoreEntry get_descendant(const StoreEntry& root, std::string_view relative_path) {
  if (relative_path.empty()) return {root.path, root.text};
  return {join_path(root.path, relative_path), join_path(root.text, relative_path)};
}
inline FileName get_file_name(const StoreEntry& entry) { return {entry.path, entry.text}; }
inline FileName get_file_name(const Operand& operand) {
  return {operand.store_path.empty() ? operand.text : operand.store_path, operand.text};
}

}  // namespace ridge
