#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/mirror_splitter.h"
#include "layout/pools.h"

namespace ridge {
namespace {

constexpr FileCommandOptions kMutation{.is_mutating = true};
// `verify` reads whole files, so fewer run at once than of the commands that only change metadata.
constexpr uint64_t kMaxConcurrentVerifyCount = 256;
constexpr uint64_t kMaxConcurrentVerifyBytes = 256 * kMiB;

struct MirrorArguments : FileArguments {
  PolicyOptions policy;
  std::optional<uint32_t> total_count;
  std::optional<MirrorId> mirror_id;
  std::string new_path;
  MirrorFlagChange flags;
  std::vector<MirrorId> only_mirror_ids;
  bool should_allow_stale = false;
};

using FileAction = Task<Status> (*)(FileBatch&, const MirrorArguments&, const StoreEntry&);

template <FileAction Action>
Task<Status> visit_files(FileBatch& batch, const MirrorArguments& arguments) {
  return batch.visit_entries({.is_recursive = arguments.is_recursive, .should_visit_inode_once = true},
                             std::bind_front(Action, std::ref(batch), std::cref(arguments)));
}

Task<Status> create_file(FileBatch& batch, const MirrorArguments& arguments, const Operand& operand) {
  RIDGE_CO_TRY(batch.check_store_operand(operand));
  Session& session = batch.get_session();
  RIDGE_CO_ASSIGN(Link link, co_await batch.get_resolver().resolve_link(operand.store_path));
  RIDGE_CO_ASSIGN(const InodeReply directory,
                  co_await session.get_namespace().get_inode(session.get_credentials(), link.directory_id));
  const std::shared_ptr<const ClusterMap> map = session.get_connection().get_map();
  RIDGE_CO_ASSIGN(const Policy policy,
                  arguments.policy.apply_to(directory.attributes.policy.value_or(Policy{}), *map));
  RIDGE_CO_TRY(check_placement(session, policy));
  if (arguments.is_dry_run) {
    const Result<StoreEntry> entry =
        co_await batch.get_resolver().resolve_entry(operand.store_path, SymlinkMode::kNoFollow);
    if (entry) co_return make_error(ErrorCode::kAlreadyExists, "the name already exists");
    if (!entry.has_error_code(ErrorCode::kNotFound)) co_return entry.error();
  } else {
    RIDGE_CO_TRY(
        co_await session.get_namespace().create({.header = {.credentials = session.get_credentials()},
                                                 .directory_id = link.directory_id,
                                                 .name = std::move(link.name),
                                                 .mode = 0666,
                                                 .policy = policy}));
  }
  batch.get_report().add_success(get_file_name(operand), "created with " + describe_policy(policy, *map));
  co_return {};
}

Task<> create_operand(FileBatch& batch, const MirrorArguments& arguments, Operand operand) {
  co_await batch.run_job(get_file_name(operand), create_file(batch, arguments, operand));
}

Task<Status> run_create(FileBatch& batch, const MirrorArguments& arguments) {
  return batch.visit_operands(std::bind_front(create_operand, std::ref(batch), std::cref(arguments)));
}

// An empty `description` is for an addition, and reports the added mirrors.
Task<Status> apply_change(FileBatch& batch, const StoreEntry& entry, MirrorChange change,
                          std::string description) {
  change.is_dry_run = batch.get_arguments().is_dry_run;
  const auto apply = description.empty() ? &FileAdmin::extend_mirrors : &FileAdmin::change_mirrors;
  RIDGE_CO_ASSIGN(const ChangeMirrorsReply reply,
                  co_await (batch.get_session().get_file_admin().*apply)(entry.attributes.inode_id, change));
  Json fields = batch.is_json() ? describe_decision(reply) : Json::object();
  if (description.empty()) {
    const std::vector<MirrorId>& ids = reply.added_mirror_ids;
    description = ids.empty() ? "no mirror added" : fmt::format("added mirror {}", fmt::join(ids, ", "));
    fields["added_mirror_ids"] = ids;
  }
  batch.get_report().add_success(get_file_name(entry), description, fields);
  co_return {};
}

Task<Status> extend_file(FileBatch& batch, const MirrorArguments& arguments, const StoreEntry& entry) {
  const MirrorAction action = arguments.mirror_id     ? MirrorAction::kAddParity
                              : arguments.total_count ? MirrorAction::kExtendToTotal
                                                      : MirrorAction::kAddDataMirrors;
  std::optional<PoolId> pool_id;
  for (const std::string& name : arguments.policy.pool_names) {
    RIDGE_CO_ASSIGN(pool_id, resolve_pool_name(*batch.get_session().get_connection().get_map(), name));
  }
  co_return co_await apply_change(
      batch, entry,
      {.action = action,
       .mirror_id = arguments.mirror_id.value_or(MirrorId{}),
       .count = arguments.total_count.value_or(arguments.policy.data_mirror_count.value_or(1)),
       .geometry = arguments.policy.geometry.value_or(Geometry()),
       .pool_id = pool_id},
      "");
}

Task<Status> delete_mirror(FileBatch& batch, const MirrorArguments& arguments, const StoreEntry& entry) {
  return apply_change(batch, entry, {.action = MirrorAction::kDelete, .mirror_id = *arguments.mirror_id},
                      fmt::format("deleted mirror {}", *arguments.mirror_id));
}

Task<Status> set_flags(FileBatch& batch, const MirrorArguments& arguments, const StoreEntry& entry) {
  return apply_change(
      batch, entry,
      {.action = MirrorAction::kSetFlags, .mirror_id = *arguments.mirror_id, .flags = arguments.flags},
      fmt::format("set the flags of mirror {}", *arguments.mirror_id));
}

Task<Status> run_split(FileBatch& batch, const MirrorArguments& arguments) {
  return split_mirrors(batch, *arguments.mirror_id, arguments.new_path);
}

Task<Status> resync_file(FileBatch& batch, const MirrorArguments& arguments, const StoreEntry& entry) {
  if (!arguments.is_dry_run) {
    RIDGE_CO_TRY(co_await batch.get_session().get_file_admin().resync_mirrors(entry.attributes.inode_id,
                                                                              arguments.only_mirror_ids));
  }
  batch.get_report().add_success(get_file_name(entry), "resynced");
  co_return {};
}

// A directory comes before its files, so that files created meanwhile have the new layout too.
Task<Status> convert_entry(FileBatch& batch, const MirrorArguments& arguments, const StoreEntry& entry) {
  const PolicyOptions& options = arguments.policy;
  const std::shared_ptr<const ClusterMap> map = batch.get_session().get_connection().get_map();
  RIDGE_CO_ASSIGN(const Policy policy, options.apply_to(entry.attributes.policy.value_or(Policy{}), *map));
  const bool should_keep_mirrors = !options.data_mirror_count && !options.geometry;
  bool is_changed = entry.attributes.policy != policy;
  if (entry.attributes.type == FileType::kDirectory) {
    RIDGE_CO_TRY(co_await set_directory_policy(batch, entry, arguments.policy));
  } else {
    RIDGE_CO_ASSIGN(is_changed, co_await batch.get_session().get_file_admin().convert_mirrors(
                                    entry.attributes.inode_id, policy,
                                    {.is_dry_run = arguments.is_dry_run,
                                     .should_keep_sync_mode = !options.sync_mode,
                                     .should_keep_pools = options.pool_names.empty(),
                                     .should_keep_mirrors = should_keep_mirrors}));
  }
  std::string text;
  if (!should_keep_mirrors)
    text = fmt::format(" -N {}{}", policy.data_mirror_count, format_parity_option(policy.geometry));
  if (options.sync_mode) text += fmt::format(" --sync {}", format_sync_mode(policy.sync_mode));
  if (!options.pool_names.empty()) text += fmt::format(" --pool {}", fmt::join(options.pool_names, ","));
  batch.get_report().add_success(get_file_name(entry), (is_changed ? "converted to" : "already has") + text,
                                 {{"changed", is_changed}});
  co_return {};
}

Task<Status> run_convert(FileBatch& batch, const MirrorArguments& arguments) {
  return batch.visit_entries({.types = arguments.is_recursive ? Selection::Types::kFilesAndDirectories
                                                              : Selection::Types::kRegularFiles,
                              .is_recursive = arguments.is_recursive,
                              .should_visit_inode_once = true},
                             std::bind_front(convert_entry, std::ref(batch), std::cref(arguments)));
}

Task<Status> verify_file(FileBatch& batch, Semaphore& memory, const StoreEntry& entry) {
  const Semaphore::Permit permit = co_await memory.acquire(std::clamp(
      entry.attributes.size, kMaxConcurrentVerifyBytes / kMaxConcurrentVerifyCount, 4 * kChunkSize));
  RIDGE_CO_ASSIGN(const VerifyReport report,
                  co_await batch.get_session().get_file_admin().verify_mirrors(entry.attributes.inode_id));
  batch.get_report().count_bytes(entry.attributes.size);
  Json fields = {{"findings", Json::array()}, {"skipped_mirror_ids", report.skipped_mirror_ids}};
  std::vector<std::string> reasons;
  for (const VerifyFinding& finding : report.findings) {
    fields["findings"].push_back({{"mirror_id", finding.mirror_id}, {"reason", finding.reason}});
    reasons.push_back(fmt::format("mirror {}: {}", finding.mirror_id, finding.reason));
  }
  if (!reasons.empty()) {
    batch.get_report().add_failure(get_file_name(entry),
                                   make_error(ErrorCode::kCorrupt, "{}", fmt::join(reasons, "; ")), fields);
    co_return {};
  }
  const std::string skipped =
      fmt::format("; skipped mirror {} (not current)", fmt::join(report.skipped_mirror_ids, ", "));
  batch.get_report().add_success(get_file_name(entry),
                                 "verified" + (report.skipped_mirror_ids.empty() ? "" : skipped), fields);
  co_return {};
}

Task<Status> run_verify(FileBatch& batch, const MirrorArguments& arguments) {
  Semaphore memory(kMaxConcurrentVerifyBytes);
  co_return co_await batch.visit_entries(
      {.is_recursive = arguments.is_recursive, .should_visit_inode_once = true},
      std::bind_front(verify_file, std::ref(batch), std::ref(memory)));
}

Task<Status> write_mirror_data(FileBatch& batch, ByteChain data) {
  batch.get_output().write(data);
  batch.get_report().count_bytes(data.size());
  co_await batch.wait_for_admission();
  co_return {};
}

Task<Status> read_mirror(FileBatch& batch, const MirrorArguments& arguments, const StoreEntry& entry) {
  return batch.get_session().get_file_admin().read_mirror(
      entry.attributes.inode_id, *arguments.mirror_id, arguments.should_allow_stale,
      std::bind_front(write_mirror_data, std::ref(batch)));
}

Result<MirrorId> parse_mirror_id(std::string_view text) {
  RIDGE_ASSIGN(const uint32_t id, parse_count(text, 1, UINT32_MAX));
  return MirrorId{id};
}

std::vector<std::string> split_at_commas(std::string_view text) {
  return absl::StrSplit(std::string(text), ',');
}

Result<std::vector<MirrorId>> parse_mirror_ids(std::string_view text) {
  std::vector<MirrorId> ids;
  for (const std::string& item : split_at_commas(text)) {
    RIDGE_ASSIGN(ids.emplace_back(), parse_mirror_id(item));
  }
  return ids;
}

Result<MirrorFlagChange> parse_flags(std::string_view text) {
  MirrorFlagChange change;
  for (const std::string& item : split_at_commas(text)) {
    const bool is_set = !item.starts_with('^');
    const std::string name = item.substr(is_set ? 0 : 1);
    if (name != "nosync" && name != "prefer") {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid flag '{}': expected nosync, prefer, ^nosync or ^prefer", item);
    }
    std::optional<bool>& flag = name == "nosync" ? change.is_nosync : change.is_preferred;
    if (flag == !is_set)
      return make_error(ErrorCode::kInvalidArgument, "the flag '{}' is both set and cleared", name);
    flag = is_set;
  }
  return change;
}

// Declares the commands. They share one MirrorArguments, because only one of them is parsed.
class MirrorCommands {
 public:
  explicit MirrorCommands(CommandLine& command_line) : command_line_(command_line) {}

  void add_all() {
    command_line_.add_group("mirror", "Change and inspect the mirrors of files");
    add_policy_options(add_command("create", "Create empty files with a layout", kMutation, run_create),
                       arguments_->policy);
    add_extend();
    add_split();
    add_id_option(
        add_command("delete", "Delete a mirror, and its parity", kMutation, visit_files<delete_mirror>))
        ->required();
    add_set();
    add_parsed_option(add_command("resync", "Resync now, even while background resync is paused", kMutation,
                                  visit_files<resync_file>),
                      "--only", arguments_->only_mirror_ids, parse_mirror_ids, "Resync only these mirrors")
        ->type_name("ID,...");
    add_command("verify", "Read every blob of the current mirrors, and recompute parity", {}, run_verify);
    add_read();
    add_convert();
  }

 private:
  CLI::App& add_command(const std::string& name, const std::string& description,
                        const FileCommandOptions& options,
                        Task<Status> (*body)(FileBatch&, const MirrorArguments&)) {
    return add_file_command(command_line_, "mirror " + name, description, options, arguments_, body);
  }

  CLI::Option* add_id_option(CLI::App& command) {
    return add_parsed_option(command, "--mirror-id", arguments_->mirror_id, parse_mirror_id,
                             "Mirror id, as in 'ridge layout'")
        ->type_name("ID");
  }

  static void require_one_path(const MirrorArguments& arguments, const std::string& subject) {
    if (arguments.paths.size() == 1 && arguments.list_path.empty() && !arguments.is_recursive) return;
    throw CLI::ValidationError(subject + " takes exactly one PATH, without -r or --files-from");
  }

  void add_extend() {
    CLI::App& command =
        add_command("extend", "Add data mirrors, or parity; the copy is made in the background", kMutation,
                    visit_files<extend_file>);
    CLI::Option* count = add_mirror_count_option(command, arguments_->policy);
    CLI::Option* total = add_count_option(command, "--total", arguments_->total_count, 1, UINT32_MAX,
                                          "Add data mirrors until there are this many")
                             ->excludes(count);
    CLI::Option* geometry = add_geometry_option(command, arguments_->policy);
    CLI::Option* pool = add_pool_option(command, arguments_->policy)
                            ->description("Pool of the new mirrors (default: that of the first mirror)")
                            ->type_name("NAME");
    command.callback([arguments = arguments_] {
      if (arguments->policy.pool_names.size() > 1) throw CLI::ValidationError("--pool takes one NAME");
    });
    add_id_option(command)
        ->description("Add parity to this data mirror")
        ->excludes(pool)
        ->excludes(count)
        ->excludes(total)
        ->needs(geometry);
  }

  void add_split() {
    CLI::App& command =
        add_command("split", "Move a data mirror, and its parity, to a new file", kMutation, run_split);
    add_id_option(command)->required();
    command.add_option("-f,--file", arguments_->new_path, "Name of the new file (default: PATH.mirror~ID)")
        ->type_name("NEW_PATH");
    command.callback([arguments = arguments_] {
      if (!arguments->new_path.empty()) require_one_path(*arguments, "-f");
    });
  }

  void add_set() {
    CLI::App& command =
        add_command("set", "Set or clear the flags of a mirror", kMutation, visit_files<set_flags>);
    add_id_option(command)->required();
    add_parsed_option(command, "--flags", arguments_->flags, parse_flags, "^ clears a flag")
        ->type_name("[^]nosync,[^]prefer")
        ->required();
  }

  void add_read() {
    CLI::App& command = add_command("read", "Write one mirror's contents to standard output",
                                    {.writes_data = true}, visit_files<read_mirror>);
    add_id_option(command)->required();
    command.add_flag("--allow-stale", arguments_->should_allow_stale,
                     "Also read a mirror that is not current");
    command.callback([arguments = arguments_] { require_one_path(*arguments, "mirror read"); });
  }

  void add_convert() {
    CLI::App& command = add_command(
        "convert", "Replace the mirrors of files without leaving them unprotected; -r also sets the policy",
        kMutation, run_convert);
    add_policy_options(command, arguments_->policy);
    command.callback([&command] {
      if (command.count("-N") + command.count("--ec") + command.count("--pool") == 0)
        throw CLI::RequiredError("-N or --ec or --pool");
    });
  }

  CommandLine& command_line_;
  std::shared_ptr<MirrorArguments> arguments_ = std::make_shared<MirrorArguments>();
};

}  // namespace

void add_mirror_commands(CommandLine& command_line) { MirrorCommands(command_line).add_all(); }

}  // namespace ridge
