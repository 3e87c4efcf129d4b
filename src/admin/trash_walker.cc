#include "admin/trash_walker.h"

#include <absl/strings/str_split.h>

#include "admin/trash_reader.h"
#include "admin/trash_restore.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// A directory of the walk, which may be in the trash.
struct WalkedDirectory {
  std::string path;                    // Empty for the root.
  bool has_remaining_entries = false;  // A purge has left something below it.
};

// Lists or purges.
class TrashWalker {
 public:
  explicit TrashWalker(TrashReader& reader) : reader_(reader) {}

  Task<> walk_present_directory(std::string path, InodeId directory_id, RemainingNames names) {
    WalkedDirectory directory{std::move(path)};
    Status status = co_await reader_.visit_subdirectories(
        directory.path, directory_id, names, [&](const std::string& name, InodeId child_id) {
          return walk_present_directory(directory.path + "/" + name, child_id, drop_first_name(names));
        });
    if (status) status = co_await walk_entries(directory, {.directory_id = directory_id}, names);
    co_await reader_.report_directory_status(directory.path, status);
  }

 private:
  Task<Status> walk_entries(WalkedDirectory& directory, ListTrashRequest request, RemainingNames names) {
    if (!names.empty()) request.name = names.front();
    const RemainingNames child_names = drop_first_name(names);
    do {
      RIDGE_CO_ASSIGN(const ListTrashRequest::Reply page, co_await reader_.read_page(request));
      request.first_position = page.next_position;
      TaskGroup tasks;
      for (const TrashListing& entry : page.entries) {
        if (reader_.is_stopped()) break;
        if (entry.type == FileType::kDirectory) {
          co_await tasks.join();
          // An alias has no result of its own, and only expires.
          RIDGE_CO_TRY(co_await (entry.id.is_alias()
                                     ? walk_contents(directory, entry, names)
                                     : walk_removed_directory(directory, entry, child_names)));
          continue;
        }
        if (!child_names.empty() || !reader_.is_selected(entry)) continue;
        if (tasks.size() >= kMaxConcurrentTrashEntryCount) co_await tasks.join();
        if (options_.action == TrashAction::kList)
          co_await apply_action(directory, entry);
        else
          tasks.spawn(apply_action(directory, entry));
      }
      co_await tasks.join();
    } while (!request.first_position.empty() && !reader_.is_stopped());
    co_return {};
  }

  Task<Status> walk_contents(WalkedDirectory& directory, const TrashListing& entry, RemainingNames names) {
    directory.has_remaining_entries |= entry.list_token.empty();
    if (entry.list_token.empty()) co_return {};
    co_return co_await walk_entries(
        directory, {.directory_id = entry.id.inode_id, .list_token = entry.list_token}, names);
  }

  Task<Status> walk_removed_directory(WalkedDirectory& parent, const TrashListing& entry,
                                      RemainingNames names) {
    WalkedDirectory directory{parent.path + "/" + entry.id.link.name};
    const bool is_result = names.empty() && reader_.is_selected(entry);
    if (is_result && options_.action == TrashAction::kList) co_await apply_action(parent, entry);
    RIDGE_CO_TRY(co_await walk_contents(directory, entry, names));
    if (options_.action != TrashAction::kPurge) co_return {};
    // What remains below the directory must stay reachable.
    if (is_result && !directory.has_remaining_entries && !reader_.is_stopped())
      co_await apply_action(parent, entry);
    else
      parent.has_remaining_entries = true;
    co_return {};
  }

  Task<> apply_action(WalkedDirectory& directory, const TrashListing& entry) {
    Status status;
    if (options_.action == TrashAction::kPurge && !options_.is_dry_run) {
      const Result<EmptyReply> reply = co_await reader_.get_client().get_shard_caller().call_mutation(
          get_shard_id(entry.id.inode_id),
          PurgeTrashRequest{{options_.credentials}, entry.id, entry.purge_token});
      if (!reply && !(entry.is_expired && reply.has_error_code(ErrorCode::kNotFound))) status = reply.error();
    }
    directory.has_remaining_entries |= !status;
    if (entry.is_expired) co_return;  // Users do not see it.
    const std::string path = directory.path + "/" + entry.id.link.name;
    co_await reader_.report_result(path, &entry, status);
  }

  TrashReader& reader_;
  const TrashWalkOptions& options_ = reader_.get_options();
};

}  // namespace

Task<Status> walk_trash(Client& client, std::string path, TrashWalkOptions options) {
  std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::erase(names, ".");
  if (std::ranges::count(names, "..") > 0)
    co_return Error{ErrorCode::kInvalidArgument, "a path in the trash cannot contain '..'"};
  TrashReader reader(client, std::move(options), path.ends_with('/') || path.ends_with("/."));
  TrashWalker walker(reader);
  if (reader.get_options().action == TrashAction::kRestore)
    co_await restore_trash(reader, names);
  else
    co_await walker.walk_present_directory("", kRootInode, names);
  co_return {};
}

}  // namespace ridge
