#include "admin/trash_reader.h"

#include "client/namespace/path_resolution.h"
#include "runtime/task_group.h"

namespace ridge {

Task<Status> TrashReader::visit_subdirectories(std::string path, InodeId directory_id, RemainingNames names,
                                               SubdirectoryVisitor visit_subdirectory) {
  NamespaceClient& client = client_.get_namespace();
  if (!names.empty()) {
    Result<InodeReply> child = co_await client.lookup(options_.credentials, directory_id, names.front());
    path += "/" + names.front();
    if (child && child->attributes.type == FileType::kSymlink && (names.size() > 1 || follows_last_name_))
      child = co_await resolve_path(client, options_.credentials, path);
    if (child.has_error_code(ErrorCode::kNotFound)) co_return {};
    RIDGE_CO_TRY(child);
    if (child->attributes.type == FileType::kDirectory)
      co_await visit_subdirectory(names.front(), child->attributes.inode_id);
    co_return {};
  }
  for (DirectoryCursor cursor = 0; cursor != kEndCursor && !is_stopped_;) {
    RIDGE_CO_ASSIGN(const DirectoryPage page,
                    co_await client.read_directory(options_.credentials, directory_id, cursor, false));
    cursor = page.next_cursor;
    for (const DirectoryEntry& entry : page.entries) {
      if (entry.type == FileType::kDirectory && !is_stopped_)
        co_await visit_subdirectory(entry.name, entry.inode_id);
    }
  }
  co_return {};
}

Task<Result<ListTrashRequest::Reply>> TrashReader::read_page(ListTrashRequest request) {
  request.header.credentials = options_.credentials;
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

Task<Result<ListTrashRequest::Reply>> TrashReader::read_shard_page(ShardId shard_id,
                                                                   ListTrashRequest request) {
  co_return co_await client_.get_shard_caller().call_read(shard_id, std::move(request));
}

Task<> TrashReader::report_result(const std::string& path, const TrashListing* entry, Status status) {
  if (!co_await options_.report_result(path, entry, std::move(status))) is_stopped_ = true;
}

Task<> TrashReader::report_directory_status(std::string path, Status status) {
  if (status || status.has_error_code(ErrorCode::kNotFound) || status.has_error_code(ErrorCode::kStaleHandle))
    co_return;
  if (path.empty()) path = "/";
  co_await report_result(path, nullptr, std::move(status));
}

}  // namespace ridge
