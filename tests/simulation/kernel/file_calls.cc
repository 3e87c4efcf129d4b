#include "simulation/cluster/hooks.h"
#include "simulation/kernel/thread.h"

namespace ridge::kernel {
namespace {

using enum SystemCall::Kind;

// It has no caller, and keeps the inode until its reply.
Task<> send_release(Kernel& kernel, File file) {
  const auto start = [&file](Dispatcher& dispatcher, const KernelRequest& header) {
    if (file.entry->inode->is_directory()) return dispatcher.start_releasedir(header, file.info.handle_id);
    dispatcher.start_release(header, file.info);
  };
  co_await kernel.connection.send_request({.node_id = file.entry->inode->node_id}, start);
  file.entry.reset();
  kernel.cache.evict_inodes();
}

}  // namespace

void Thread::release_file(File file) { kernel_.start_task(send_release(kernel_, std::move(file))); }

Task<Status> Thread::close(File file) {
  const auto scope = enter_call();
  Inode& inode = *file.entry->inode;
  if (inode.attributes.type == FileType::kFifo) co_return {};
  Result<Reply> reply;
  if (!inode.is_directory() && !file.info.should_skip_flush) {
    std::ignore = co_await inode.lock_exclusive();
    reply = co_await send_request(inode, &Dispatcher::start_flush, file.info);
  }
  release_file(std::move(file));
  RIDGE_CO_TRY(reply);
  co_return {};
}

Task<Result<Attributes>> Thread::fstat(const File& file) {
  const auto scope = enter_call({kFstat});
  co_return co_await update_attributes(*file.entry->inode);
}

Task<Status> Thread::fchdir(const File& directory) {
  const auto scope = enter_call();
  co_return co_await check_permission(*directory.entry->inode, X_OK);
}

// fuse_file_llseek() returns the cached size, whether or not the kernel has applied the reply.
Task<Result<uint64_t>> Thread::seek_to_end(const File& file) {
  const auto scope = enter_call();
  Inode& inode = *file.entry->inode;
  const Semaphore::Permit lock = co_await inode.lock_exclusive();
  RIDGE_CO_TRY(co_await update_attributes(inode, /*has_handle=*/true));
  co_return inode.attributes.size;
}

Task<Result<std::string>> Thread::pread(const File& file, uint64_t offset, size_t size) {
  const auto scope = enter_call();
  RIDGE_CO_ASSIGN(Reply reply, co_await send_request(*file.entry->inode, &Dispatcher::start_read, file.info,
                                                     offset, size));
  co_return std::move(reply.bytes);
}

// fuse_direct_write_iter().
Task<Status> Thread::pwrite(const File& file, uint64_t offset, std::string bytes) {
  const auto scope = enter_call();
  Inode& inode = *file.entry->inode;
  const Semaphore::Permit lock = co_await inode.lock_exclusive();
  if ((file.info.flags & O_APPEND) != 0) offset = inode.attributes.size;
  co_await inode.drop_pages({offset, offset + bytes.size()});
  const Result<Reply> reply =
      co_await send_request(inode, &Dispatcher::start_write, file.info, offset, Bytes::copy_from(bytes));
  kernel_.cache.raise_size(inode, reply ? offset + bytes.size() : 0);
  RIDGE_CO_TRY(reply);
  co_return {};
}

Task<Status> Thread::fsync(const File& file) {
  const auto scope = enter_call();
  const Semaphore::Permit lock = co_await file.entry->inode->lock_exclusive();
  RIDGE_CO_TRY(co_await send_request(*file.entry->inode, &Dispatcher::start_fsync, file.info.handle_id));
  co_return {};
}

Task<Status> Thread::ftruncate(const File& file, uint64_t size) {
  const auto scope = enter_call({kFtruncate});
  co_return co_await change_attributes(*file.entry->inode, file.info.handle_id,
                                       {.size = size, .is_open_for_writing = true});
}

Task<Status> Thread::futimens(const File& file) {
  const auto scope = enter_call();
  co_return co_await change_attributes(*file.entry->inode, kNoHandleId,
                                       {.access_time = TimeChange(), .modification_time = TimeChange()});
}

Task<Status> Thread::fsetattr(const File& file, AttributeChange change) {
  const auto scope = enter_call();
  co_return co_await change_attributes(*file.entry->inode, kNoHandleId, std::move(change));
}

// fuse_do_setattr().
Task<Status> Thread::change_attributes(Inode& inode, uint64_t handle_id, AttributeChange change) {
  const Semaphore::Permit lock = co_await inode.lock_exclusive();
  // setattr_prepare().
  if (change.mode && user_id_ != 0 && user_id_ != inode.attributes.user_id)
    co_return make_system_error(EPERM, "the kernel's check");
  inode.is_resizing = change.size.has_value();
  const absl::Cleanup finish_resize = [&] { inode.is_resizing = false; };
  RIDGE_CO_ASSIGN(const Reply reply,
                  co_await send_request(inode, &Dispatcher::start_setattr, handle_id, change));
  co_await kernel_.cache.force_attributes(inode, reply.attributes);
  co_return {};
}

// filemap_fault(), without readahead.
Task<Result<std::optional<char>>> Thread::load_mapped_byte(const File& file, uint64_t offset) {
  const auto scope = enter_call();
  Inode& inode = *file.entry->inode;
  const uint64_t page_size = ::getpagesize();
  const uint64_t page_offset = offset - offset % page_size;
  while (page_offset < inode.attributes.size) {
    const auto [page, is_new] = inode.pages.try_emplace(page_offset);
    if (const std::optional<std::string>& bytes = page->second)
      co_return std::optional((*bytes)[offset - page_offset]);
    if (!is_new) {
      co_await inode.page_unlocked.wait();
      continue;
    }
    increment_counter("kernel: page fault");
    const uint64_t version = kernel_.cache.get_version();
    Result<Reply> reply =
        co_await send_request(inode, &Dispatcher::start_read, FileInfo{file.info.flags, file.info.handle_id},
                              page_offset, page_size);
    inode.page_unlocked.notify_all();
    if (!reply) {
      inode.pages.erase(page);
      co_return reply.error();
    }
    // fuse_short_read().
    const uint64_t end_offset = page_offset + reply->bytes.size();
    if (reply->bytes.size() < page_size && end_offset < inode.attributes.size &&
        inode.attribute_version <= version && !inode.is_resizing) {
      kernel_.cache.advance_version(inode);
      inode.attributes.size = end_offset;
    }
    reply->bytes.resize(page_size);
    page->second = std::move(reply->bytes);
  }
  co_return std::optional<char>();
}

}  // namespace ridge::kernel
