// mkdir, mv and rm.

#include "api/symlink_referents.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/tree_commands.h"

namespace ridge {
namespace {

constexpr FileCommandOptions kQuietMutation{.is_mutating = true, .is_quiet = true};
// Directory moves run one at a time in the cluster, and the wait for that counts towards a request's timeout.
constexpr size_t kMaxConcurrentMoveCount = 256;

struct MkdirArguments : FileArguments {
  bool should_create_parents = false;
};

struct MoveArguments : FileArguments {
  bool should_keep_existing = false;
  std::string destination;
};

struct RemoveArguments : FileArguments {
  bool should_ignore_missing = false;
};

Task<Status> make_directory(FileBatch& batch, const MkdirArguments& arguments, const Operand& operand) {
  Session& session = batch.get_session();
  const uint32_t mode = 0777;
  const bool needs_lookup =
      arguments.is_dry_run || (arguments.should_create_parents && !operand.has_store_prefix());
  if (needs_lookup && co_await batch.find_entry(remove_trailing_slash(operand), SymlinkMode::kNoFollow)) {
    const Result<StoreEntry> entry = co_await batch.find_entry(operand, SymlinkMode::kFollow);
    if (!entry || !arguments.should_create_parents || entry->attributes.type != FileType::kDirectory) {
      co_return make_error(ErrorCode::kAlreadyExists, "the name already exists");
    }
  } else if (const Status check = batch.check_store_operand(operand); !check) {
    co_return check;
  } else if (arguments.is_dry_run) {
    if (!arguments.should_create_parents)
      RIDGE_CO_TRY(co_await batch.get_resolver().resolve_link(operand.store_path));
  } else if (arguments.should_create_parents) {
    RIDGE_CO_TRY(co_await make_directories(session.get_namespace(), session.get_credentials(),
                                           operand.store_path, mode));
  } else {
    RIDGE_CO_ASSIGN(const Link link, co_await batch.get_resolver().resolve_link(operand.store_path));
    RIDGE_CO_TRY(co_await session.get_namespace().make_directory(session.get_credentials(), link.directory_id,
                                                                 link.name, mode));
  }
  batch.get_report().add_success(get_file_name(operand), "created");
  co_return {};
}

// Lets operands run concurrently, except that one waits for an earlier one that names its parent.
class DirectoryMaker {
 public:
  DirectoryMaker(FileBatch& batch, const MkdirArguments& arguments) : batch_(batch), arguments_(arguments) {}

  Task<> make_operand(Operand operand) {
    const std::string& path = operand.store_path;
    const std::string name = get_base_name(path);
    const std::string parent_path = get_parent_prefix(path);
    const std::string own_path = parent_path + name + "/";
    const auto parent = pending_directories_.find(parent_path);
    const std::shared_ptr<Event> parent_finished =
        parent == pending_directories_.end() ? nullptr : parent->second;
    const auto finished = pending_directories_[own_path] = std::make_shared<Event>();
    if (parent_finished != nullptr) co_await parent_finished->wait();
    co_await batch_.run_job(get_file_name(operand), make_directory(batch_, arguments_, operand));
    finished->set();
    pending_directories_.erase(own_path);
  }

 private:
  FileBatch& batch_;
  const MkdirArguments& arguments_;
  absl::flat_hash_map<std::string, std::shared_ptr<Event>> pending_directories_;
};

Task<Status> run_mkdir(FileBatch& batch, const MkdirArguments& arguments) {
  DirectoryMaker maker(batch, arguments);
  co_return co_await batch.visit_operands(std::bind_front(&DirectoryMaker::make_operand, &maker));
}

class Mover {
 public:
  Mover(FileBatch& batch, const MoveArguments& arguments, Operand destination,
        std::optional<InodeId> directory_id)
      : batch_(batch),
        arguments_(arguments),
        destination_(std::move(destination)),
        directory_id_(directory_id) {}

  Task<> move_operand(Operand source) {
    const bool is_first = !directory_id_ || moved_names_.insert(get_base_name(source.store_path)).second;
    co_await batch_.run_job(get_file_name(source), move_entry(source, is_first));
  }

 private:
  Task<Status> move_entry(const Operand& source, bool is_first_with_name) {
    RIDGE_CO_TRY(batch_.check_store_operand(source));
    RIDGE_CO_TRY(check_entry_path(source.text));
    PathResolver& resolver = batch_.get_resolver();
    RIDGE_CO_ASSIGN(const Link link, co_await resolver.resolve_link(source.store_path));
    const std::string new_path =
        directory_id_ ? join_path(destination_.store_path, link.name) : destination_.store_path;
    if (!is_first_with_name) {
      co_return make_error(ErrorCode::kRefused, "an earlier source is also moved to {}", new_path);
    }
    // A trailing slash on either path requires the source to be a directory.
    const bool must_be_directory = source.store_path.ends_with('/') || new_path.ends_with('/');
    if (arguments_.is_dry_run || must_be_directory) {
      RIDGE_CO_ASSIGN(const StoreEntry entry,
                      co_await batch_.find_entry(remove_trailing_slash(source), SymlinkMode::kNoFollow));
      if (must_be_directory && entry.attributes.type != FileType::kDirectory)
        co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", entry.path);
    }
    Link new_link{directory_id_.value_or(InodeId{}), link.name};
    if (!directory_id_) {
      RIDGE_CO_ASSIGN(new_link, co_await resolver.resolve_link(new_path));
    }
    Session& session = batch_.get_session();
    RIDGE_CO_TRY(co_await check_rename_keeps_referent(session.get_namespace(), session.get_credentials(),
                                                      link, new_link,
                                                      source.has_store_prefix() ? "" : source.text));
    if (!arguments_.is_dry_run) {
      const RenameMode mode = arguments_.should_keep_existing ? RenameMode::kNoReplace : RenameMode::kReplace;
      RIDGE_CO_TRY(co_await session.get_namespace().rename(session.get_credentials(), link, new_link, mode));
    }
    batch_.get_report().add_success(get_file_name(source), "moved to ridge:" + new_path,
                                    {{"new_path", new_path}});
    co_return {};
  }

  FileBatch& batch_;
  const MoveArguments& arguments_;
  Operand destination_;
  std::optional<InodeId> directory_id_;  // Set if the sources move into `destination_`.
  absl::flat_hash_set<std::string> moved_names_;
};

Task<Status> run_move(FileBatch& batch, const MoveArguments& arguments) {
  Operand destination = co_await batch.parse_operand(arguments.destination);
  Result<StoreEntry> directory = co_await batch.find_entry(
      co_await batch.parse_operand(destination.text.empty() ? "" : join_path(destination.text, "")),
      SymlinkMode::kFollow);
  const bool is_absent =
      directory.has_error_code(ErrorCode::kNotFound) || directory.has_error_code(ErrorCode::kNotDirectory);
  if (directory) {
    destination.store_path = directory->path;
  } else if (const Status check = batch.check_store_operand(destination); !check) {
    co_return add_context(check.error(), destination.text);
  } else if (!is_absent || arguments.paths.size() != 1 || !arguments.list_path.empty()) {
    co_return add_context(directory.error(), "cannot move into " + destination.text);
  }
  Mover mover(batch, arguments, destination,
              directory ? std::optional(directory->attributes.inode_id) : std::nullopt);
  co_return co_await batch.visit_operands(std::bind_front(&Mover::move_operand, &mover),
                                          kMaxConcurrentMoveCount);
}

Task<Status> remove_entry(FileBatch& batch, const RemoveArguments& arguments, const StoreEntry& entry) {
  const bool is_directory = entry.attributes.type == FileType::kDirectory;
  if (is_directory && !arguments.is_recursive) {
    co_return make_error(ErrorCode::kIsDirectory, "is a directory; pass -r to remove it and its contents");
  }
  if (!arguments.is_dry_run) {
    Session& session = batch.get_session();
    const auto remove = is_directory ? &NamespaceClient::remove_directory : &NamespaceClient::unlink;
    const Status status = co_await (session.get_namespace().*remove)(
        session.get_credentials(), entry.link.directory_id, entry.link.name);
    if (arguments.should_ignore_missing && status.has_error_code(ErrorCode::kNotFound)) co_return {};
    RIDGE_CO_TRY(status);
  }
  batch.get_report().add_success(get_file_name(entry), "removed");
  co_return {};
}

// A trailing slash does not follow a symbolic link here, so `rm -r link/` leaves the link's target alone.
Task<Result<StoreEntry>> resolve_removable_entry(FileBatch& batch, const Operand& operand) {
  RIDGE_CO_TRY(batch.check_store_operand(operand));
  RIDGE_CO_TRY(check_entry_path(operand.text));
  RIDGE_CO_TRY(co_await batch.get_resolver().resolve_link(operand.store_path));
  const bool has_slash = operand.store_path.ends_with('/');
  RIDGE_CO_ASSIGN(StoreEntry entry,
                  co_await batch.find_entry(remove_trailing_slash(operand), SymlinkMode::kNoFollow));
  if (has_slash && entry.attributes.type != FileType::kDirectory)
    co_return make_error(ErrorCode::kNotDirectory, "not a directory");
  entry.text = operand.text;
  co_return entry;
}

// Removes an entry whose inode is damaged, or discarded by an override, so that only the entry has its type.
Task<Status> remove_dangling_entry(FileBatch& batch, const RemoveArguments& arguments,
                                   const Operand& operand) {
  StoreEntry entry{.path = remove_trailing_slash(operand).store_path, .text = operand.text};
  RIDGE_CO_ASSIGN(entry.link, co_await batch.get_resolver().resolve_link(entry.path));
  Session& session = batch.get_session();
  const Result<InodeReply> reply = co_await session.get_namespace().lookup_entry(
      session.get_credentials(), entry.link.directory_id, entry.link.name);
  if (!reply && !reply.has_error_code(ErrorCode::kCorrupt)) co_return reply.error();
  // The shard refuses the unlink of a directory.
  entry.attributes = reply ? reply->attributes : Attributes{.type = FileType::kRegular};
  if (operand.store_path.ends_with('/') && entry.attributes.type != FileType::kDirectory)
    co_return make_error(ErrorCode::kNotDirectory, "not a directory");
  co_return co_await remove_entry(batch, arguments, entry);
}

Task<> remove_operand(FileBatch& batch, const RemoveArguments& arguments, Operand operand) {
  const Result<StoreEntry> entry = co_await resolve_removable_entry(batch, operand);
  if (arguments.should_ignore_missing && entry.has_error_code(ErrorCode::kNotFound)) co_return;
  if (entry.has_error_code(ErrorCode::kStaleHandle) || entry.has_error_code(ErrorCode::kCorrupt)) {
    const Status status = co_await remove_dangling_entry(batch, arguments, operand);
    if (!status) co_await batch.report_failure(get_file_name(operand), status.error());
    co_return;
  }
  if (!entry) co_return co_await batch.report_failure(get_file_name(operand), entry.error());
  if (entry->attributes.type == FileType::kDirectory && arguments.is_recursive && !arguments.is_dry_run)
    co_return co_await remove_directory_tree(batch, *entry, arguments.should_ignore_missing);
  co_await batch.visit_tree(*entry, {.types = Selection::Types::kAll, .is_recursive = arguments.is_recursive},
                            std::bind_front(remove_entry, std::ref(batch), std::cref(arguments)));
}

Task<Status> run_remove(FileBatch& batch, const RemoveArguments& arguments) {
  return batch.visit_operands(std::bind_front(remove_operand, std::ref(batch), std::cref(arguments)));
}

void add_move_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<MoveArguments>();
  CLI::App& command =
      add_file_command(command_line, "mv", "Rename SOURCE to DESTINATION, or move SOURCEs into it",
                       kQuietMutation, arguments, run_move);
  command.add_flag("-n,--no-clobber", arguments->should_keep_existing, "Refuse to replace an existing name");
  take_last_path(command, *arguments, arguments->destination);
}

}  // namespace

void add_namespace_commands(CommandLine& command_line) {
  const auto mkdir = std::make_shared<MkdirArguments>();
  add_file_command(command_line, "mkdir", "Create directories", kQuietMutation, mkdir, run_mkdir)
      .add_flag("-p,--parents", mkdir->should_create_parents,
                "Create missing parents, and accept existing directories");
  add_move_command(command_line);
  const auto remove = std::make_shared<RemoveArguments>();
  remove->requires_final_nul = true;
  add_file_command(command_line, "rm", "Remove files", kQuietMutation, remove, run_remove)
      .add_flag("-f,--force", remove->should_ignore_missing, "Ignore files that do not exist");
}

}  // namespace ridge
