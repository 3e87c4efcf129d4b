#pragma once

#include <fcntl.h>

#include <memory>
#include <optional>
#include <tuple>

#include "client/client.h"
#include "client/namespace/content_leases.h"

namespace ridge {

// Reads and writes one file under range leases, as a mount does. It has no kernel, and so caches nothing.
struct SimulatedMount final : ExternalCache {
  explicit SimulatedMount(Client& owner) : client(owner) {}

  Task<> drop_pages(InodeId /*inode_id*/) override { co_return; }
  // As a mount's refresh does, it waits for a commit in flight.
  Task<> refresh_size(InodeId inode_id) override {
    const Result<InodeReply> reply = co_await client.get_namespace().get_inode({}, inode_id);
    if (reply) std::ignore = co_await client.wait_for_concurrent_commit(reply->attributes);
  }
  Task<> flush_leased_writes(InodeId inode_id) override {
    ++flush_count;
    return client.flush_leased_writes(inode_id);
  }
  bool has_leased_writes(InodeId inode_id) override { return client.has_leased_writes(inode_id); }

  // `delay` is the time between the reply to the lookup and the kernel's open.
  Task<Status> open_file(Link link, Duration delay = {}, int flags = O_RDWR) {
    const uint64_t recall_count = leases.get_recall_count();
    RIDGE_CO_ASSIGN(OpenFile handle, co_await client.open_file({}, std::move(link), flags));
    if (delay > Duration::zero()) co_await sleep_for(delay);
    RIDGE_CO_TRY(co_await leases.add_file(handle.get_cached_attributes(), recall_count, WriteAccess::kWrite,
                                          handle.get_open_lease()));
    file = std::move(handle);
    co_return {};
  }
  Task<Status> close_file() {
    leases.remove_file(file->get_inode_id(), /*is_writable=*/true);
    const Status status = co_await file->close();
    file.reset();
    co_return status;
  }
  Task<Status> write_bytes(uint64_t offset, std::string_view data) {
    return leases.get_range_leases().write_bytes(file->get_inode_id(), *file, offset, Bytes::copy_from(data));
  }
  Task<Status> append_bytes(std::string_view data, bool is_continued = false) {
    return leases.get_range_leases().append_bytes(file->get_inode_id(), *file, Bytes::copy_from(data),
                                                  is_continued);
  }
  Task<Status> write_at_end(std::string_view data) {
    return leases.get_range_leases().write_at_end(file->get_inode_id(), *file,
                                                  file->get_cached_attributes().size, Bytes::copy_from(data),
                                                  [this] { return fetch_size(); });
  }
  Task<Result<uint64_t>> fetch_size() {
    RIDGE_CO_ASSIGN(InodeReply reply, co_await client.get_namespace().get_inode({}, file->get_inode_id()));
    RIDGE_CO_TRY(co_await client.wait_for_concurrent_commit(reply.attributes));
    client.apply_buffered_writes(reply.attributes);
    co_return reply.attributes.size;
  }
  // As the merged write-back of a page does, it rewrites the first `page_size` bytes to change some of them.
  Task<Status> merge_bytes(uint64_t page_size, uint64_t offset, std::string data) {
    const auto merge = [=](const ByteChain& old_bytes) {
      std::string page = old_bytes.to_string();
      page.resize(page_size);
      page.replace(offset, data.size(), data);
      return ByteChain(Bytes::copy_from(page));
    };
    return leases.get_range_leases().modify_bytes(file->get_inode_id(), *file, {0, page_size}, merge);
  }
  Task<Result<ByteChain>> read_bytes(ByteRange range) {
    RIDGE_CO_TRY(co_await leases.get_range_leases().wait_for_other_writes(file->get_inode_id(), range));
    co_return co_await file->read(range.begin, range.size());
  }

  Client& client;
  std::optional<OpenFile> file;
  int flush_count = 0;
  ContentLeases leases{client.get_shard_caller(), client.get_namespace().get_leases(), *this};
};

}  // namespace ridge
