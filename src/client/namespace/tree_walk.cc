#include "client/namespace/tree_walk.h"

namespace ridge {
namespace {

// Beyond this many, a subdirectory is listed by the task that found it. Each task holds one page at each
// level.
constexpr size_t kMaxDirectoryTaskCount = 64;
constexpr size_t kMaxConcurrentRemovalCount = 4096;

class TreeWalker {
 public:
  TreeWalker(NamespaceClient& client, const Credentials& credentials, const TreeVisitor& visitor)
      : client_(client),
        credentials_(credentials),
        visitor_(visitor),
        visit_slots_(std::max<size_t>(visitor.max_concurrent_visit_count, 1)) {}

  // `subdirectory` is null for the root. Returns false if it was skipped because it has moved.
  Task<bool> walk_directory(InodeId directory_id, const std::string& path,
                            const TreeEntry* subdirectory = nullptr) {
    const std::string prefix = path.empty() || path.ends_with('/') ? path : path + "/";
    TaskGroup children;
    bool has_moved = false;
    for (DirectoryCursor cursor = 0; cursor < kEndCursor;) {
      Result<DirectoryPage> page = co_await client_.read_directory(credentials_, directory_id, cursor,
                                                                   visitor_.should_include_attributes);
      if (page && !page->entries.empty() && subdirectory != nullptr &&
          visitor_.should_skip_moved_directories) {
        if (const Status status = co_await check_not_moved(*subdirectory); !status) page = status.error();
        has_moved = page.has_error_code(ErrorCode::kConflict);
      }
      if (!page) {
        visitor_.report_error(path, page.error());
        break;
      }
      cursor = page->next_cursor;
      for (DirectoryEntry& entry : page->entries) {
        TreeEntry child{prefix + entry.name, directory_id, std::move(entry)};
        if (child.entry.type != FileType::kDirectory) {
          children.spawn(visit_leaf(std::move(child), co_await visit_slots_.acquire()));
        } else if (directory_slots_.get_available_count() > 0) {
          children.spawn(visit_subtree(std::move(child), co_await directory_slots_.acquire()));
        } else {
          co_await visit_subtree(std::move(child), {});
        }
      }
    }
    co_await children.join();
    co_return !has_moved;
  }

 private:
  Task<Status> check_not_moved(const TreeEntry& found) {
    const Result<InodeReply> reply =
        co_await client_.lookup_entry(credentials_, found.directory_id, found.entry.name);
    if (!reply && !is_removal_error(reply.error())) co_return reply.error();
    if (reply && reply->attributes.inode_id == found.entry.inode_id) co_return {};
    co_return Error{ErrorCode::kConflict, "it was renamed meanwhile"};
  }

  Task<> visit_leaf(TreeEntry entry, Semaphore::Permit /*permit*/) { co_await visitor_.visit_entry(entry); }

  Task<> visit_subtree(TreeEntry entry, Semaphore::Permit /*permit*/) {
    co_await visitor_.visit_entry(entry);
    if (!co_await walk_directory(entry.entry.inode_id, entry.path, &entry)) co_return;
    if (visitor_.leave_directory) co_await visitor_.leave_directory(entry);
  }

  NamespaceClient& client_;
  const Credentials& credentials_;
  const TreeVisitor& visitor_;
  Semaphore visit_slots_;
  Semaphore directory_slots_{kMaxDirectoryTaskCount};
};

struct TreeRemover {
  Task<> remove_leaf(const TreeEntry& child) const {
    if (child.entry.type == FileType::kDirectory) co_return;
    report_result(child.path, co_await client.unlink(credentials, child.directory_id, child.entry.name));
  }

  Task<> remove_directory(const TreeEntry& child) const {
    report_result(child.path,
                  co_await client.remove_directory(credentials, child.directory_id, child.entry.name));
  }

  // A directory that has moved within the tree makes the removal of its new parent fail.
  void report_error(const std::string& path, const Error& error) const {
    if (error.code != ErrorCode::kConflict) report_result(path, error);
  }

  NamespaceClient& client;
  const Credentials& credentials;
  const std::function<void(const std::string&, const Status&)>& report_result;
};

}  // namespace

Task<> walk_tree(NamespaceClient& client, Credentials credentials, InodeId root_id, std::string root_path,
                 TreeVisitor visitor) {
  TreeWalker walker(client, credentials, visitor);
  co_await walker.walk_directory(root_id, root_path);
}

Task<> remove_tree(NamespaceClient& client, Credentials credentials, Link link, std::string path,
                   std::function<void(const std::string& path, const Status&)> report_result) {
  const Result<InodeReply> root = co_await client.lookup_entry(credentials, link.directory_id, link.name);
  if (!root) {
    report_result(path, root.error());
    co_return;
  }
  const TreeRemover remover{client, credentials, report_result};
  const TreeEntry root_entry{
      path, link.directory_id, {link.name, root->attributes.inode_id, root->attributes.type}};
  if (root->attributes.type != FileType::kDirectory) co_return co_await remover.remove_leaf(root_entry);
  co_await walk_tree(client, credentials, root->attributes.inode_id, path,
                     {.visit_entry = std::bind_front(&TreeRemover::remove_leaf, &remover),
                      .leave_directory = std::bind_front(&TreeRemover::remove_directory, &remover),
                      .report_error = std::bind_front(&TreeRemover::report_error, &remover),
                      .should_skip_moved_directories = true,
                      .max_concurrent_visit_count = kMaxConcurrentRemovalCount});
  co_await remover.remove_directory(root_entry);
}

}  // namespace ridge
