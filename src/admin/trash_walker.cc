#include "admin/trash_walker.h"

#include <absl/strings/str_split.h>

#include "client/namespace/path_resolution.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr size_t kMaxConcurrentEntryCount = 128;

// The components of the path that remain below a directory. Without any, all of its entries are selected.
using RemainingNames = std::span<const std::string>;

// A directory of the walk, which may be in the trash.
struct WalkedDirectory {
  std::string path;                         // Empty for the root.
  std::optional<Result<InodeId>> inode_id;  // Of its present form. A removed one gets it from its restore.
  WalkedDirectory* parent = nullptr;
  const TrashListing* entry = nullptr;
  bool has_remaining_entries = false;  // A purge has left something below it.
};

class TrashWalker {
 public:
  TrashWalker(Client& client, TrashWalkOptions options) : client_(client), options_(std::move(options)) {}

  // The subdirectories come first, so that the walk does not meet those that it restores.
  Task<> walk_present_directory(std::string path, InodeId directory_id, RemainingNames names) {
    WalkedDirectory directory{std::move(path), directory_id};
    Status status =
        co_await (names.empty() ? walk_subdirectories(directory) : walk_named_entry(directory, names));
    if (status) status = co_await walk_entries(directory, {.directory_id = directory_id}, names);
    if (!status && !status.has_error_code(ErrorCode::kNotFound) &&
        !status.has_error_code(ErrorCode::kStaleHandle))
      co_await report_result(directory.path.empty() ? "/" : directory.path, nullptr, status);
  }

 private:
  Task<> report_result(const std::string& path, const TrashListing* entry, Status status) {
    if (!co_await options_.report_result(path, entry, std::move(status))) is_stopped_ = true;
  }

  Task<Status> walk_subdirectories(const WalkedDirectory& directory) {
    for (DirectoryCursor cursor = 0; cursor != kEndCursor && !is_stopped_;) {
      RIDGE_CO_ASSIGN(const DirectoryPage page,
                      co_await client_.get_namespace().read_directory(options_.credentials,
                                                                      **directory.inode_id, cursor, false));
      cursor = page.next_cursor;
      for (const DirectoryEntry& entry : page.entries) {
        if (entry.type == FileType::kDirectory && !is_stopped_)
          co_await walk_present_directory(directory.path + "/" + entry.name, entry.inode_id, {});
      }
    }
    co_return {};
  }

  Task<Status> walk_named_entry(const WalkedDirectory& directory, RemainingNames names) {
    const std::string path = directory.path + "/" + names.front();
    NamespaceClient& client = client_.get_namespace();
    Result<InodeReply> child =
        co_await client.lookup(options_.credentials, **directory.inode_id, names.front());
    if (child && child->attributes.type == FileType::kSymlink && names.size() > 1)
      child = co_await resolve_path(client, options_.credentials, path);
    if (child.has_error_code(ErrorCode::kNotFound)) co_return {};
    RIDGE_CO_TRY(child);
    if (child->attributes.type == FileType::kDirectory)
      co_await walk_present_directory(path, child->attributes.inode_id, names.subspan(1));
    co_return {};
  }

  // Merges the pages of all shards, as far as each of them is complete.
  Task<Result<ListTrashRequest::Reply>> read_page(const ListTrashRequest& request) {
    std::vector<Task<Result<ListTrashRequest::Reply>>> calls;
    for (uint32_t id = 1; id <= client_.get_connection().get_map()->get_shard_count(); ++id)
      calls.push_back(read_shard_page(ShardId{id}, request));
    ListTrashRequest::Reply page;
    for (auto& reply : co_await when_all(std::move(calls))) {
      RIDGE_CO_TRY(reply);
      std::ranges::move(reply->entries, std::back_inserter(page.entries));
      const std::string& position = reply->next_position;
      if (!position.empty() && (page.next_position.empty() || position < page.next_position))
        page.next_position = position;
    }
    std::erase_if(page.entries, [&](const TrashListing& entry) {
      return !page.next_position.empty() && entry.position >= page.next_position;
    });
    std::ranges::sort(page.entries, {}, &TrashListing::position);
    co_return page;
  }

  Task<Result<ListTrashRequest::Reply>> read_shard_page(ShardId shard_id, ListTrashRequest request) {
    co_return co_await client_.get_shard_caller().call_read(shard_id, std::move(request));
  }

  Task<Status> walk_entries(WalkedDirectory& directory, ListTrashRequest request, RemainingNames names) {
    request.header.credentials = options_.credentials;
    if (!names.empty()) request.name = names.front();
    const RemainingNames child_names = names.empty() ? names : names.subspan(1);
    std::string restored_name;
    do {
      RIDGE_CO_ASSIGN(const ListTrashRequest::Reply page, co_await read_page(request));
      request.first_position = page.next_position;
      TaskGroup tasks;
      for (const TrashListing& entry : page.entries) {
        if (is_stopped_) break;
        const bool is_directory = entry.type == FileType::kDirectory;
        if (entry.id.is_alias()) {  // It has no result of its own, and only expires.
          co_await tasks.join();
          RIDGE_CO_TRY(co_await walk_contents(directory, entry, names));
          continue;
        }
        if (!is_directory && !(child_names.empty() && is_selected(entry))) continue;
        if (options_.action == TrashAction::kRestore && child_names.empty() && is_selected(entry) &&
            std::exchange(restored_name, entry.id.link.name) == entry.id.link.name)
          continue;
        if (is_directory) {
          co_await tasks.join();
          RIDGE_CO_TRY(co_await walk_removed_directory(directory, entry, child_names));
          continue;
        }
        if (options_.action == TrashAction::kRestore) co_await restore_directory(directory);
        if (tasks.size() >= kMaxConcurrentEntryCount) co_await tasks.join();
        if (options_.action == TrashAction::kList)
          co_await apply_action(directory, entry);
        else
          tasks.spawn(apply_action(directory, entry));
      }
      co_await tasks.join();
    } while (!request.first_position.empty() && !is_stopped_);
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
    WalkedDirectory directory{parent.path + "/" + entry.id.link.name, std::nullopt, &parent, &entry};
    const bool is_result = names.empty() && is_selected(entry);
    if (is_result && options_.action == TrashAction::kList) co_await apply_action(parent, entry);
    if (is_result && options_.action == TrashAction::kRestore) {
      co_await restore_directory(directory);
      if (!*directory.inode_id) co_return {};
    }
    RIDGE_CO_TRY(co_await walk_contents(directory, entry, names));
    if (options_.action != TrashAction::kPurge) co_return {};
    // What remains below the directory must stay reachable.
    if (is_result && !directory.has_remaining_entries && !is_stopped_)
      co_await apply_action(parent, entry);
    else
      parent.has_remaining_entries = true;
    co_return {};
  }

  bool is_selected(const TrashListing& entry) const {
    return entry.id.deletion_time >= options_.first_deletion_time && !entry.restore_token.empty();
  }

  // Sets `directory.inode_id`, after restoring the directories above it.
  Task<> restore_directory(WalkedDirectory& directory) {
    if (directory.inode_id) co_return;
    co_await restore_directory(*directory.parent);
    directory.inode_id = co_await restore_entry(*directory.parent, *directory.entry);
    co_await report_result(directory.path, directory.entry, get_status(*directory.inode_id));
  }

  template <typename T>
  static Status get_status(const Result<T>& result) {
    return result ? Status() : Status(result.error());
  }

  Task<Result<InodeId>> restore_entry(const WalkedDirectory& directory, const TrashListing& entry) {
    if (!*directory.inode_id)
      co_return add_context(directory.inode_id->error(), "its directory was not restored");
    if (options_.is_dry_run) co_return entry.id.inode_id;
    RIDGE_CO_ASSIGN(const RestoreTrashRequest::Reply reply,
                    co_await client_.get_shard_caller().call_mutation(
                        get_shard_id(entry.id.inode_id),
                        RestoreTrashRequest{
                            {options_.credentials}, entry.id, entry.restore_token, **directory.inode_id}));
    co_return reply.inode_id;
  }

  Task<> apply_action(WalkedDirectory& directory, const TrashListing& entry) {
    Status status;
    if (options_.action == TrashAction::kRestore)
      status = get_status(co_await restore_entry(directory, entry));
    if (options_.action == TrashAction::kPurge && !options_.is_dry_run) {
      status = get_status(co_await client_.get_shard_caller().call_mutation(
          get_shard_id(entry.id.inode_id),
          PurgeTrashRequest{{options_.credentials}, entry.id, entry.purge_token}));
    }
    directory.has_remaining_entries |= !status;
    const std::string path = directory.path + "/" + entry.id.link.name;
    co_await report_result(path, &entry, status);
  }

  Client& client_;
  TrashWalkOptions options_;
  bool is_stopped_ = false;
};

}  // namespace

Task<Status> walk_trash(Client& client, std::string path, TrashWalkOptions options) {
  std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::erase(names, ".");
  if (std::ranges::count(names, "..") > 0)
    co_return Error{ErrorCode::kInvalidArgument, "a path in the trash cannot contain '..'"};
  TrashWalker walker(client, std::move(options));
  co_await walker.walk_present_directory("", kRootInode, names);
  co_return {};
}

}  // namespace ridge
