// policy set and get.

#include "admin/moved_files.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/trash_commands.h"

namespace ridge {
namespace {

struct PolicyArguments : FileArguments {
  PolicyOptions policy;
  std::optional<Duration> trash_retention;
};

// Changes the directories of one operand.
class PolicySetter {
 public:
  PolicySetter(FileBatch& batch, const PolicyArguments& arguments) : batch_(batch), arguments_(arguments) {}

  Task<> change_tree(const StoreEntry& root) {
    const TimePoint start_time = get_time();
    // The retention applies to all that is removed below the directory, with or without -r.
    const bool is_recursive = arguments_.is_recursive || arguments_.trash_retention;
    if (root.attributes.type != FileType::kDirectory)
      co_return co_await batch_.report_failure(get_file_name(root), make_type_error(kDirectories, false));
    if (is_recursive && !co_await batch_.check_nested_mounts(root)) co_return;
    co_await batch_.run_job(get_file_name(root), visit_directory(true, root));
    // Without -r, a refusal for the operand covers its tree.
    if (!is_recursive || (!arguments_.is_recursive && !has_changed_root_)) co_return;
    co_await batch_.visit_tree(root, kDirectories,
                               std::bind_front(&PolicySetter::visit_directory, this, arguments_.is_recursive),
                               /*should_skip_root=*/true);
    if (arguments_.is_dry_run) co_return;
    Session& session = batch_.get_session();
    const Status status = co_await update_moved_directories(
        session.get_namespace(), session.get_connection(),
        {session.get_credentials(), root.attributes.inode_id, start_time, std::move(visited_ids_),
         std::bind_front(&PolicySetter::update_moved_directory, this)});
    if (!status && !batch_.is_stopping()) co_await batch_.report_failure(get_file_name(root), status.error());
  }

 private:
  static constexpr Selection kDirectories{
      .types = Selection::Types::kDirectories, .is_recursive = true, .needs_attributes = true};

  // Returns the policy that results. A directory that is not selected gets only the retention.
  Task<Result<Policy>> change_directory(bool is_selected, const StoreEntry& directory) {
    const PolicyOptions& options = arguments_.policy;
    Policy policy = directory.attributes.policy.value_or(Policy{});
    if (is_selected && (!arguments_.trash_retention || options.data_mirror_count || options.geometry ||
                        options.sync_mode || !options.pool_names.empty())) {
      RIDGE_CO_ASSIGN(policy, co_await set_directory_policy(batch_, directory, options));
    }
    if (arguments_.trash_retention)
      RIDGE_CO_TRY(co_await set_trash_retention(batch_, *arguments_.trash_retention, directory));
    co_return policy;
  }

  Task<Status> visit_directory(bool is_selected, const StoreEntry& directory) {
    visited_ids_.insert_id(directory.attributes.inode_id);
    RIDGE_CO_ASSIGN(const Policy policy, co_await change_directory(is_selected, directory));
    if (!is_selected) co_return {};
    has_changed_root_ = true;
    const ClusterMap& map = *batch_.get_session().get_connection().get_map();
    const std::string trash_text =
        arguments_.trash_retention ? " --trash " + format_duration(*arguments_.trash_retention) : "";
    batch_.get_report().add_success(get_file_name(directory), describe_policy(policy, map) + trash_text,
                                    convert_policy_to_json(policy, map));
    co_return {};
  }

  Task<Result<bool>> update_moved_directory(InodeId inode_id) {
    if (batch_.is_stopping()) co_return Error{ErrorCode::kInterrupted, "interrupted"};
    Session& session = batch_.get_session();
    RIDGE_CO_ASSIGN(const InodeReply reply,
                    co_await session.get_namespace().get_inode(session.get_credentials(), inode_id));
    const StoreEntry directory{.attributes = reply.attributes};
    RIDGE_CO_ASSIGN(const Duration retention, co_await fetch_trash_retention(batch_, directory));
    RIDGE_CO_ASSIGN(const Policy policy, co_await change_directory(arguments_.is_recursive, directory));
    co_return policy != reply.attributes.policy ||
        retention != arguments_.trash_retention.value_or(retention);
  }

  FileBatch& batch_;
  const PolicyArguments& arguments_;
  InodeSet visited_ids_;
  bool has_changed_root_ = false;
};

Task<> set_operand_policy(FileBatch& batch, const PolicyArguments& arguments, Operand operand) {
  if (const auto root = co_await batch.resolve_operand(operand, SymlinkMode::kFollow))
    co_await PolicySetter(batch, arguments).change_tree(*root);
}

Task<Status> run_policy_set(FileBatch& batch, const PolicyArguments& arguments) {
  return batch.visit_operands(std::bind_front(set_operand_policy, std::ref(batch), std::cref(arguments)));
}

Task<Status> print_policy(FileBatch& batch, const StoreEntry& directory) {
  const Policy policy = directory.attributes.policy.value_or(Policy{});
  RIDGE_CO_ASSIGN(const Duration retention, co_await fetch_trash_retention(batch, directory));
  Json object = {{"path", directory.path}, {"trash_s", retention / 1s}};
  const ClusterMap& map = *batch.get_session().get_connection().get_map();
  object.update(convert_policy_to_json(policy, map));
  batch.get_report().add_object(object, fmt::format("{}: {}", directory.text, describe_policy(policy, map)));
  co_return {};
}

Task<Status> run_policy_get(FileBatch& batch, const FileArguments& arguments) {
  return batch.visit_entries({.types = Selection::Types::kDirectories,
                              .is_recursive = arguments.is_recursive,
                              .needs_attributes = true},
                             std::bind_front(print_policy, std::ref(batch)));
}

}  // namespace

void add_policy_commands(CommandLine& command_line) {
  command_line.add_group("policy", "The layout that new files in a directory inherit");
  const auto policy = std::make_shared<PolicyArguments>();
  CLI::App& set =
      add_file_command(command_line, "policy set", "Set the policy; existing files keep their layouts",
                       {.is_mutating = true}, policy, run_policy_set);
  add_policy_options(set, policy->policy);
  add_parsed_option(set, "--trash", policy->trash_retention, parse_duration,
                    "How long what is removed below the directory can be restored; 0 turns the trash off")
      ->type_name("DURATION");
  set.add_flag("-v,--verbose", policy->is_verbose, "Print a line for each directory, which is the default");
  add_file_command(command_line, "policy get", "Print the policy", {}, std::make_shared<FileArguments>(),
                   run_policy_get);
}

}  // namespace ridge
