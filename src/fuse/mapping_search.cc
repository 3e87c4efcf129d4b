// Finds the handles through which a file is mapped. FUSE has no request for mmap(2).

#include "fuse/operations.h"
#include "fuse/system_call.h"

namespace ridge {
namespace {

constexpr Duration kMappingSearchTimeout = 2s;
// A search can wait for an mmap(2), which waits for the page that is being read.
constexpr Duration kPageReadSearchTimeout = 200ms;

Task<> record_mapped_handles(MountContext& context, std::vector<std::shared_ptr<FileHandle>> handles,
                             std::shared_ptr<Event> finished) {
  for (const auto& handle : handles) {
    const auto is_mapped =
        std::bind_front(has_writable_shared_mapping, handle->opening_thread_id, handle->file.get_inode_id());
    if (co_await context.notification_threads.run(is_mapped)) handle->file.record_mapping();
  }
  finished->set();
}

// The client may outlive `context`, so only a task of `context` uses it after a suspension.
Task<> search_opening_processes(MountContext& context, InodeId inode_id, Duration timeout) {
  std::vector<std::shared_ptr<FileHandle>> handles;
  for (auto entry = context.read_write_handle_ids.lower_bound({inode_id, 0});
       entry != context.read_write_handle_ids.end() && entry->first == inode_id; ++entry) {
    if (auto handle = context.files.get(entry->second); handle->file.may_have_unrecorded_mapping())
      handles.push_back(std::move(handle));
  }
  if (handles.empty()) co_return;
  const auto finished = std::make_shared<Event>();
  context.background_tasks.spawn(record_mapped_handles(context, std::move(handles), finished));
  co_await finished->wait_until(get_time() + timeout);
}

}  // namespace

Task<> search_mappings(MountContext& context, InodeId inode_id) {
  if (context.page_cache.has_written_pages(inode_id))
    co_await search_opening_processes(context, inode_id, kMappingSearchTimeout);
}

Task<> record_page_read(const Request& request, FileHandle& handle) {
  if (handle.file.may_have_unrecorded_mapping() && !co_await find_spliced_file_size(request.get_thread_id()))
    handle.file.record_mapping();
  // mmap(2) drops the file's pages, so a mapping exists at the read of each page that it stores into.
  co_await search_opening_processes(request.get_context(), handle.leased_inode_id, kPageReadSearchTimeout);
}

}  // namespace ridge
