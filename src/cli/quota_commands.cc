#include "admin/usage.h"
#include "cli/accounts.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/mounted_files.h"
#include "cli/table.h"

namespace ridge {
namespace {

struct QuotaArguments : FileArguments {
  SetQuotaRequest request;
};

// `row` names the tree or the owner.
Json add_report_fields(Json row, const TreeReport& report) {
  const Usage limit = report.limit.value_or(Usage());
  const auto convert_limit = [](uint64_t value) { return value == 0 ? Json() : Json(value); };
  row.update({{"used_bytes", report.usage.byte_count},
              {"limit_bytes", convert_limit(limit.byte_count)},
              {"file_count", report.usage.file_count},
              {"file_limit", convert_limit(limit.file_count)},
              {"stored_bytes", report.usage.stored_bytes},
              {"stored_limit_bytes", convert_limit(limit.stored_bytes)}});
  return row;
}

Json convert_report_to_json(std::string_view path, const TreeReport& report) {
  return add_report_fields({{"path", path}}, report);
}

Json convert_report_to_json(QuotaKey owner, const TreeReport& report) {
  return add_report_fields(owner.kind == QuotaKind::kUser
                               ? Json{{"user", get_user_name(owner.id)}, {"uid", owner.id}}
                               : Json{{"group", get_group_name(owner.id)}, {"gid", owner.id}},
                           report);
}

std::string format_report(const TreeReport& report) {
  const Usage limit = report.limit.value_or(Usage());
  std::string text = fmt::format("{} of {}, {} of {} files", format_size(report.usage.byte_count),
                                 limit.byte_count == 0 ? "unlimited" : format_size(limit.byte_count),
                                 report.usage.file_count,
                                 limit.file_count == 0 ? "unlimited" : std::to_string(limit.file_count));
  if (limit.stored_bytes == 0) return text;
  return fmt::format("{}, {} of {} stored", text, format_size(report.usage.stored_bytes),
                     format_size(limit.stored_bytes));
}

void print_report(FileBatch& batch, FileName name, const TreeReport& report) {
  batch.get_report().add_object(convert_report_to_json(name.path, report),
                                fmt::format("{}: {}", name.text, format_report(report)));
}

Task<Result<TreeReport>> fetch_report(Session& session, const StoreEntry& entry) {
  return get_tree_report(session.get_connection(), session.get_credentials(), entry.attributes.inode_id);
}

Task<Status> change_quota(FileBatch& batch, SetQuotaRequest request, const StoreEntry& entry) {
  Session& session = batch.get_session();
  request.header.credentials = session.get_credentials();
  request.tree_id = entry.attributes.inode_id;
  if (!batch.get_arguments().is_dry_run)
    RIDGE_CO_TRY(co_await session.get_client().get_shard_caller().call_mutation(kQuotaShard, request));
  RIDGE_CO_ASSIGN(const TreeReport report, co_await fetch_report(session, entry));
  batch.get_report().add_success(get_file_name(entry), format_report(report),
                                 convert_report_to_json(entry.path, report));
  co_return {};
}

Task<Status> run_change(FileBatch& batch, const QuotaArguments& arguments) {
  return batch.visit_entries({Selection::Types::kDirectories, arguments.is_recursive},
                             std::bind_front(change_quota, std::ref(batch), arguments.request));
}

Task<Status> print_quota(FileBatch& batch, const StoreEntry& entry) {
  RIDGE_CO_ASSIGN(const TreeReport report, co_await fetch_report(batch.get_session(), entry));
  print_report(batch, get_file_name(entry), report);
  co_return {};
}

Task<Status> print_mounted_quota(FileBatch& batch, MountedFiles& files, const Operand& directory) {
  RIDGE_CO_ASSIGN(const TreeReport report, co_await files.query<TreeReport>(directory, kQuotaQuery));
  print_report(batch, get_file_name(directory), report);
  co_return {};
}

Task<Status> run_get(FileBatch& batch, const QuotaArguments& arguments) {
  const Selection selection{Selection::Types::kDirectories, arguments.is_recursive};
  if (!batch.has_session())
    co_return co_await MountedFiles(batch).visit_entries(
        selection, std::bind_front(print_mounted_quota, std::ref(batch)));
  co_return co_await batch.visit_entries(selection, std::bind_front(print_quota, std::ref(batch)));
}

Task<Result<std::vector<Json>>> list_tree_rows(Session& session) {
  RIDGE_CO_ASSIGN(const auto reply,
                  co_await session.get_connection().call_shard(kQuotaShard, ListQuotasRequest{}));
  std::vector<Json> rows;
  for (const TreeReport& tree : reply.trees) {
    const Result<std::string> path = co_await session.get_namespace().get_path(tree.tree_id);
    if (path.has_error_code(ErrorCode::kNotFound) || path.has_error_code(ErrorCode::kStaleHandle)) continue;
    RIDGE_CO_TRY(path);
    rows.push_back(convert_report_to_json(*path, tree));
  }
  co_return rows;
}

Task<Result<std::vector<Json>>> list_owner_rows(Session& session, QuotaKind kind) {
  RIDGE_CO_ASSIGN(const auto usages, co_await list_owner_usage(session.get_connection(), kind));
  RIDGE_CO_ASSIGN(const auto reply,
                  co_await session.get_connection().call_shard(kQuotaShard, ListQuotasRequest{}));
  absl::btree_map<QuotaKey, TreeReport> reports;
  for (const auto& [owner_id, usage] : usages) reports[{kind, owner_id}].usage = usage;
  for (const OwnerQuota& quota : reply.owner_quotas) {
    if (quota.owner.kind == kind) reports[quota.owner].limit = quota.limit;
  }
  std::vector<Json> rows;
  for (const auto& [owner, report] : reports) rows.push_back(convert_report_to_json(owner, report));
  co_return rows;
}

Task<Result<ExitCode>> run_list(std::shared_ptr<QuotaKind> kind, ClusterContext context) {
  RIDGE_CO_ASSIGN(std::vector<Json> rows,
                  co_await (*kind == QuotaKind::kTree ? list_tree_rows(context.session)
                                                      : list_owner_rows(context.session, *kind)));
  std::ranges::stable_sort(rows, std::greater(),
                           [](const Json& row) { return row.at("used_bytes").get<uint64_t>(); });
  context.output.write(format_rows(rows, context.is_json));
  co_return ExitCode::kSuccess;
}

Task<Result<ExitCode>> run_on_owner(SetQuotaRequest request, bool should_change, ClusterContext context) {
  Session& session = context.session;
  const QuotaKey owner = *request.owner;
  request.header.credentials = session.get_credentials();
  if (should_change)
    RIDGE_CO_TRY(co_await session.get_client().get_shard_caller().call_mutation(kQuotaShard, request));
  RIDGE_CO_ASSIGN(const TreeReport report,
                  co_await session.get_connection().call_shard(kQuotaShard, GetOwnerQuotaRequest{owner}));
  context.output.write(context.is_json ? format_rows({convert_report_to_json(owner, report)}, true)
                                       : fmt::format("{}: {}\n", format_owner(owner), format_report(report)));
  co_return ExitCode::kSuccess;
}

// Adds a command on directories, or on one user or group.
CLI::App& add_quota_command(CommandLine& command_line, const std::string& name,
                            const std::string& description, const FileCommandOptions& options,
                            const std::shared_ptr<QuotaArguments>& arguments) {
  CLI::App& command = command_line.add_command(name, description, [=](const GlobalOptions& global) {
    if (arguments->request.owner) {
      return run_cluster_command(global, std::bind_front(run_on_owner, arguments->request,
                                                         options.is_mutating && !arguments->is_dry_run));
    }
    return FileBatch::run(global, *arguments, options, [&](FileBatch& batch) {
      return (options.is_mutating ? run_change : run_get)(batch, *arguments);
    });
  });
  add_file_options(command, *arguments, options);
  const auto add_owner_option = [&](const std::string& option_name, QuotaKind kind, auto parse_id) {
    const auto parse = [=](std::string_view text) -> Result<QuotaKey> {
      RIDGE_ASSIGN(const uint32_t id, parse_id(text));
      return QuotaKey{kind, id};
    };
    return add_parsed_option(command, option_name, arguments->request.owner, parse,
                             "All of its files, instead of a PATH")
        ->excludes("PATH", "--files-from", "--recursive");
  };
  CLI::Option* const user_option = add_owner_option("--user", QuotaKind::kUser, parse_user)->type_name("UID");
  add_owner_option("--group", QuotaKind::kGroup, parse_group)->type_name("GID")->excludes(user_option);
  return command;
}

}  // namespace

void add_quota_commands(CommandLine& command_line) {
  command_line.add_group("quota", "Limit and show the usage of directory trees, users and groups");
  const auto arguments = std::make_shared<QuotaArguments>();
  CLI::App& set =
      add_quota_command(command_line, "quota set", "Limit all that is below directories, or a user or group",
                        {.is_mutating = true}, arguments);
  add_parsed_option(set, "--bytes", arguments->request.byte_limit, parse_size,
                    "Sum of the file sizes; 0 is no limit (default: unchanged)")
      ->type_name("SIZE");
  add_parsed_option(set, "--stored-bytes", arguments->request.stored_byte_limit, parse_size,
                    "The same with all mirrors and parity; 0 is no limit (default: unchanged)")
      ->type_name("SIZE");
  add_count_option(set, "--files", arguments->request.file_limit, 0, UINT32_MAX,
                   "Files, directories and links; 0 is no limit (default: unchanged)");
  const auto removal = std::make_shared<QuotaArguments>();
  removal->request.should_remove = true;
  add_quota_command(command_line, "quota remove", "Remove the quotas of directories, or of a user or group",
                    {.is_mutating = true}, removal);
  add_quota_command(command_line, "quota get",
                    "Show the usage and limits of directories, or of a user or group",
                    {.works_without_key = true}, std::make_shared<QuotaArguments>());
  const auto kind = std::make_shared<QuotaKind>();
  CLI::App& list =
      add_cluster_command(command_line, "quota list", "Show the quotas of directories with their usage",
                          std::bind_front(run_list, kind));
  CLI::Option* const owners_option =
      list.add_flag_callback("--owners", [kind] { *kind = QuotaKind::kUser; }, "Show each user instead");
  list.add_flag_callback(
          "--groups", [kind] { *kind = QuotaKind::kGroup; }, "Show each group instead")
      ->excludes(owners_option);
}

}  // namespace ridge
