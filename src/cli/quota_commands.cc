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

Json convert_report_to_json(std::string_view path, const TreeReport& report) {
  const Usage limit = report.limit.value_or(Usage());
  const auto convert_limit = [](uint64_t value) { return value == 0 ? Json() : Json(value); };
  return {{"path", path},
          {"used_bytes", report.usage.byte_count},
          {"limit_bytes", convert_limit(limit.byte_count)},
          {"file_count", report.usage.file_count},
          {"file_limit", convert_limit(limit.file_count)}};
}

std::string format_report(const TreeReport& report) {
  const Usage limit = report.limit.value_or(Usage());
  return fmt::format("{} of {}, {} of {} files", format_size(report.usage.byte_count),
                     limit.byte_count == 0 ? "unlimited" : format_size(limit.byte_count),
                     report.usage.file_count,
                     limit.file_count == 0 ? "unlimited" : std::to_string(limit.file_count));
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

Task<Status> run_get(FileBatch& batch, const FileArguments& arguments) {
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

Task<Result<std::vector<Json>>> list_owner_rows(Session& session) {
  RIDGE_CO_ASSIGN(const auto usages, co_await list_owner_usage(session.get_connection()));
  std::vector<Json> rows;
  for (const auto& [user_id, usage] : usages) {
    rows.push_back({{"user", get_user_name(user_id)},
                    {"uid", user_id},
                    {"used_bytes", usage.byte_count},
                    {"file_count", usage.file_count}});
  }
  co_return rows;
}

Task<Result<ExitCode>> run_list(std::shared_ptr<bool> should_list_owners, ClusterContext context) {
  RIDGE_CO_ASSIGN(std::vector<Json> rows,
                  co_await (*should_list_owners ? list_owner_rows : list_tree_rows)(context.session));
  std::ranges::stable_sort(rows, std::greater(),
                           [](const Json& row) { return row.at("used_bytes").get<uint64_t>(); });
  context.output.write(format_rows(rows, context.is_json));
  co_return ExitCode::kSuccess;
}

}  // namespace

void add_quota_commands(CommandLine& command_line) {
  command_line.add_group("quota", "Limit and show the usage of directory trees");
  const auto arguments = std::make_shared<QuotaArguments>();
  CLI::App& set = add_file_command(command_line, "quota set", "Limit all that is below directories",
                                   {.is_mutating = true}, arguments, run_change);
  add_parsed_option(set, "--bytes", arguments->request.byte_limit, parse_size,
                    "Sum of the file sizes; 0 is no limit (default: unchanged)")
      ->type_name("SIZE");
  add_count_option(set, "--files", arguments->request.file_limit, 0, UINT32_MAX,
                   "Files, directories and links; 0 is no limit (default: unchanged)");
  const auto removal = std::make_shared<QuotaArguments>();
  removal->request.should_remove = true;
  add_file_command(command_line, "quota remove", "Remove the quotas of directories", {.is_mutating = true},
                   removal, run_change);
  add_file_command(command_line, "quota get", "Show the usage and limits of directories",
                   {.works_without_key = true}, std::make_shared<FileArguments>(), run_get);
  const auto should_list_owners = std::make_shared<bool>();
  add_cluster_command(command_line, "quota list", "Show all quotas with their usage",
                      std::bind_front(run_list, should_list_owners))
      .add_flag("--owners", *should_list_owners, "Show the usage of each owner instead");
}

}  // namespace ridge
