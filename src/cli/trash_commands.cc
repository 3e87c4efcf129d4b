// trash list, restore and purge.

#include "cli/trash_commands.h"

#include <fmt/format.h>

#include "admin/trash_walker.h"
#include "cli/file_command.h"

namespace ridge {
namespace {

struct TrashArguments : FileArguments {
  TrashAction action = TrashAction::kList;
  std::optional<Duration> max_age;
};

Task<bool> report_entry(FileBatch& batch, TrashAction action, const std::string& path,
                        const TrashListing* entry, Status status) {
  const std::string text = std::string(kStorePrefix) + path;
  // Like other users' entries, their directories are no part of the caller's trash.
  const bool is_skipped = entry == nullptr && status.has_error_code(ErrorCode::kPermissionDenied);
  if (is_skipped) {
    print_error(fmt::format("{}: skipped: {}", text, status.error().message));
  } else if (!status) {
    co_await batch.report_failure({path, text}, status.error());
  } else if (action != TrashAction::kList) {
    batch.get_report().add_success({path, text}, action == TrashAction::kRestore ? "restored" : "purged");
  } else {
    const bool is_directory = entry->type == FileType::kDirectory;
    const std::string time = format_utc_time(entry->get_removal_time());
    batch.get_report().add_object(
        {{"path", path},
         {"size", entry->size},
         {"deletion_time", time},
         {"deleted_by", entry->deleting_user_id},
         {"is_directory", is_directory},
         {"is_lost", entry->is_lost}},
        fmt::format("{}  uid {:<6} {:>10}  {}{}{}", time, entry->deleting_user_id, format_size(entry->size),
                    text, is_directory ? "/" : "", entry->is_lost ? "  (lost)" : ""));
  }
  co_return co_await batch.wait_for_admission();
}

Task<Status> walk_operand(FileBatch& batch, const TrashArguments& arguments, const Operand& operand) {
  RIDGE_CO_TRY(batch.check_store_operand(operand));
  Session& session = batch.get_session();
  const TrashWalkOptions options{
      arguments.action, session.get_credentials(),
      arguments.max_age ? get_runtime().get_wall_time() - *arguments.max_age : WallTime::min(),
      arguments.is_dry_run, std::bind_front(report_entry, std::ref(batch), arguments.action)};
  const uint64_t earlier_count = batch.get_report().get_result_count();
  RIDGE_CO_TRY(co_await walk_trash(session.get_client(), operand.store_path, options));
  if (batch.get_report().get_result_count() > earlier_count || arguments.action == TrashAction::kList)
    co_return {};
  co_return make_error(ErrorCode::kNotFound, "the trash has no entry of uid {} at or below this path{}",
                       session.get_credentials().user_id, arguments.max_age ? " within --since" : "");
}

Task<> visit_operand(FileBatch& batch, const TrashArguments& arguments, Operand operand) {
  co_await batch.run_job(get_file_name(operand), walk_operand(batch, arguments, operand));
}

Task<Status> run_trash(FileBatch& batch, const TrashArguments& arguments) {
  // Two PATHs may need the same removed directory.
  return batch.visit_operands(std::bind_front(visit_operand, std::ref(batch), std::cref(arguments)), 1);
}

void add_trash_command(CommandLine& command_line, TrashAction action, const std::string& name,
                       const std::string& description) {
  const auto arguments = std::make_shared<TrashArguments>();
  arguments->action = action;
  const bool is_mutating = action != TrashAction::kList;
  CLI::App& command =
      add_file_command(command_line, name, description, {.is_mutating = is_mutating, .is_quiet = is_mutating},
                       arguments, run_trash);
  add_parsed_option(command, "--since", arguments->max_age, parse_duration,
                    "Only what was removed since this long ago")
      ->type_name("DURATION");
  if (is_mutating) return;
  command.callback([arguments] {
    if (arguments->paths.empty() && arguments->list_path.empty()) arguments->paths = {"ridge:/"};
  });
}

}  // namespace

Task<Result<Duration>> fetch_trash_retention(FileBatch& batch, const StoreEntry& directory) {
  Session& session = batch.get_session();
  const InodeId inode_id = directory.attributes.inode_id;
  RIDGE_CO_ASSIGN(
      const GetTrashRetentionRequest::Reply reply,
      co_await session.get_client().get_shard_caller().call_read(
          get_shard_id(inode_id), GetTrashRetentionRequest{{session.get_credentials()}, inode_id}));
  co_return reply.retention;
}

Task<Status> set_trash_retention(FileBatch& batch, Duration retention, const StoreEntry& directory) {
  if (batch.get_arguments().is_dry_run) co_return {};
  Session& session = batch.get_session();
  const InodeId inode_id = directory.attributes.inode_id;
  RIDGE_CO_TRY(co_await session.get_client().get_shard_caller().call_mutation(
      get_shard_id(inode_id), SetTrashRetentionRequest{{session.get_credentials()}, inode_id, retention}));
  co_return {};
}

void add_trash_commands(CommandLine& command_line) {
  command_line.add_group("trash", "Removed files and directories that can still be restored");
  add_trash_command(command_line, TrashAction::kList, "trash list",
                    "List what was removed at or below PATH (default: everywhere), and by whom");
  add_trash_command(command_line, TrashAction::kRestore, "trash restore",
                    "Restore what was removed at or below PATH, without replacing a name");
  add_trash_command(command_line, TrashAction::kPurge, "trash purge",
                    "Delete for good what was removed at or below PATH");
}

}  // namespace ridge
