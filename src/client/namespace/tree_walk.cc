#include "client/namespace/tree_walk.h"

namespace ridge {
namespace {

// Beyond this many, a subdirectory is listed by the task that found it. Each task holds one page at each
// level.
constexpr size_t kMaxDirectoryTaskCount = 64;

class TreeWalker {
 public:
  TreeWalker(NamespaceClient& client, const Credentials& credentials, const TreeVisitor& visitor)
      : client_(client),
        credentials_(credentials),
        visitor_(visitor),
        visit_slots_(std::max<size_t>(visitor.max_concurrent_visit_count, 1)) {}

  // `subdirectory` is null for the root.
  Task<> walk_directory(InodeId directory_id, const std::string& path,
                        const TreeEntry* subdirectory = nullptr) {
    const std::string prefix = path.empty() || path.ends_with('/') ? path : path + "/";
    TaskGroup children;
    for (DirectoryCursor cursor = 0; cursor < kEndCursor;) {
      Result<DirectoryPage> page = co_await client_.read_directory(credentials_, directory_id, cursor,
                                                                   visitor_.should_include_attributes);
      if (page && !page->entries.empty() && subdirectory != nullptr &&
          visitor_.should_skip_moved_directories) {
        if (const Status status = co_await check_not_moved(*subdirectory); !status) page = status.error();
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
    co_await walk_directory(entry.entry.inode_id, entry.path, &entry);
  }

  NamespaceClient& client_;
  const Credentials& credentials_;
  const TreeVisitor& visitor_;
  Semaphore visit_slots_;
  Semaphore directory_slots_{kMaxDirectoryTaskCount};
};

}  // namespace

Task<> walk_tree(NamespaceClient& client, Credentials credentials, InodeId root_id, std::string root_path,
                 TreeVisitor visitor) {
  TreeWalker walker(client, credentials, visitor);
  co_await walker.walk_directory(root_id, root_path);
}

}  // namespace ridge
