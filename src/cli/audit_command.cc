#include <absl/container/flat_hash_map.h>

#include <nlohmann/json.hpp>

#include "admin/audit_reader.h"
#include "cli/commands.h"
#include "cli/file_command.h"

namespace ridge {
namespace {

constexpr size_t kMaxCachedPathCount = 16384;

struct AuditArguments {
  std::optional<Duration> max_age;
};

// Joins a record's name with the present path of its directory.
class RecordPaths {
 public:
  explicit RecordPaths(NamespaceClient& client) : client_(client) {}

  // Returns an empty string if the record is about no file, and "inode:N" for an inode without a path.
  Task<Result<std::string>> find_path(const AuditRecord& record) {
    if (!record.link) co_return record.inode_id == InodeId{} ? "" : co_await find_inode_path(record.inode_id);
    RIDGE_CO_ASSIGN(const std::string directory, co_await find_inode_path(record.link->directory_id));
    co_return (directory == "/" ? "" : directory) + "/" + record.link->name;
  }

 private:
  Task<Result<std::string>> find_inode_path(InodeId inode_id) {
    if (const auto entry = paths_.find(inode_id); entry != paths_.end()) co_return entry->second;
    const Result<std::string> path = co_await client_.get_path(inode_id);
    if (path.has_error_code(ErrorCode::kTimeout) || path.has_error_code(ErrorCode::kUnreachable))
      co_return path;
    if (paths_.size() >= kMaxCachedPathCount) paths_.clear();
    co_return paths_[inode_id] = path ? *path : fmt::format("inode:{}", inode_id);
  }

  NamespaceClient& client_;
  absl::flat_hash_map<InodeId, std::string> paths_;
};

const char* get_result_name(const AuditRecord& record) {
  if (!record.error) return "ok";
  const ErrorCode code = record.error->code;
  if (code == ErrorCode::kPermissionDenied || code == ErrorCode::kNotPermitted) return "denied";
  return code == ErrorCode::kRefused || code == ErrorCode::kAlreadyExists ? "refused" : "error";
}

void write_record(ClusterContext context, const AuditRecord& record, const std::string& path) {
  const std::string reason = record.error ? record.error->message : "";
  if (context.is_json) {
    context.output.write_json({{"time", format_utc_time(record.time)},
                               {"key_id", fmt::format("{:016x}", record.key_id)},
                               {"key_name", record.key_name},
                               {"role", get_role_name(record.role)},
                               {"uid", record.user_id},
                               {"action", record.action},
                               {"arguments", record.arguments},
                               {"path", path.empty() ? Json() : Json(path)},
                               {"inode", record.inode_id == InodeId{} ? Json() : Json(record.inode_id)},
                               {"result", get_result_name(record)},
                               {"reason", reason}});
    return;
  }
  std::string line =
      fmt::format("{} {:016x} {} uid={} {} {}", format_utc_time(record.time), record.key_id,
                  get_role_name(record.role), record.user_id, get_result_name(record), record.action);
  for (const std::string& text : {record.arguments, path}) line += text.empty() ? "" : " " + text;
  context.output.write_line(reason.empty() ? line : line + ": " + reason);
}

Task<Result<ExitCode>> run_audit(std::shared_ptr<AuditArguments> arguments, ClusterContext context) {
  AuditReader reader(context.session.get_connection(),
                     arguments->max_age ? get_runtime().get_wall_time() - *arguments->max_age : WallTime());
  RecordPaths paths(context.session.get_namespace());
  while (context.output.get_status()) {
    RIDGE_CO_ASSIGN(const std::optional<AuditRecord> record, co_await reader.read_record());
    if (!record) break;
    RIDGE_CO_ASSIGN(const std::string path, co_await paths.find_path(*record));
    write_record(context, *record, path);
    co_await context.output.wait_for_capacity();
  }
  if (reader.has_discarded_records())
    print_error("the audit log is full, so older records have been discarded");
  co_return ExitCode::kSuccess;
}

}  // namespace

void add_audit_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<AuditArguments>();
  CLI::App& command = add_cluster_command(command_line, "audit",
                                          "List layout changes and administrative commands, oldest first",
                                          std::bind_front(run_audit, arguments));
  add_parsed_option(command, "--since", arguments->max_age, parse_duration,
                    "Only records of at most this age")
      ->type_name("DURATION");
}

}  // namespace ridge
