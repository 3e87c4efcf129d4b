#include "layout/record_size.h"
#include "meta/intent_locks.h"
#include "meta/namespace/entries.h"
#include "meta/namespace/operations.h"

namespace ridge {
namespace {

// The client fetches the attributes that are left out. An inode holds chunk 0, which can be large, so the
// page ends once those have kStepRecordBytes beyond the usual size.
void add_local_attributes(Shard& shard, RequestContext& context, DirectoryPage& page) {
  constexpr uint64_t kUsualChunkBytes = 2 * kKiB;
  uint64_t excess_bytes = 0;
  for (size_t index = 0; index < page.entries.size(); ++index) {
    DirectoryEntry& entry = page.entries[index];
    if (excess_bytes >= kStepRecordBytes && page.entries[index - 1].next_cursor != entry.next_cursor) {
      page.entries.resize(index);
      page.next_cursor = page.entries.back().next_cursor;
      break;
    }
    if (get_shard_id(entry.inode_id) != shard.get_id()) continue;
    if (entry.type == FileType::kRegular)
      shard.get_file_reads().record_read(entry.inode_id, context.session_id);
    const Result<Inode> inode = load_unlocked_inode(shard, context.transaction, entry.inode_id);
    if (inode && check_directory_attributes(shard, *inode)) entry.attributes = get_attributes(*inode);
    if (inode && inode->contents.first_chunk)
      excess_bytes +=
          std::max(estimate_record_size(*inode->contents.first_chunk), kUsualChunkBytes) - kUsualChunkBytes;
  }
  shard.get_intent_locks().take_wait_request();
}

Result<DirectoryPage> read_page(Namespace& services, RequestContext& context,
                                const ReadDirectoryRequest& request,
                                std::shared_ptr<void>& wait_registration) {
  wait_registration.reset();
  if (request.cursor >= kEndCursor || request.entry_limit == 0 ||
      request.entry_limit > kMaxDirectoryPageSize) {
    return make_error(ErrorCode::kInvalidArgument, "cursor {} or entry_limit {} is out of range",
                      request.cursor, request.entry_limit);
  }
  RIDGE_ASSIGN(const Inode* directory,
               load_partition(services.shard, context.transaction, request.directory_id));
  RIDGE_ASSIGN(const PositionRange range, get_partition_range(services, *directory, request.cursor));
  RIDGE_TRY(check_access(context.caller, *directory, kReadAccess));
  if (request.should_include_attributes) RIDGE_TRY(check_access(context.caller, *directory, kExecuteAccess));
  DirectoryPage page{.next_cursor = range.end};
  const auto add_entry = [&](DirectoryCursor position, std::string_view name, EntryRecord entry) {
    // Names with one hash stay in one page, because a cursor cannot point between them.
    if (page.entries.size() >= request.entry_limit && position >= page.entries.back().next_cursor) {
      page.next_cursor = page.entries.back().next_cursor;
      return false;
    }
    page.entries.push_back({std::string(name), entry.inode_id, entry.type, position + 1});
    return true;
  };
  scan_entries(context.transaction, directory->id, {request.cursor, range.end}, add_entry);
  const Status status =
      check_entries_unlocked(services.shard, directory->id, {request.cursor, page.next_cursor});
  if (!status) {
    wait_registration = services.shard.get_intent_locks().register_waiting_listing(directory->id);
    return status.error();
  }
  if (request.should_include_attributes) add_local_attributes(services.shard, context, page);
  return page;
}

}  // namespace

Task<Result<DirectoryPage>> handle_read_directory(Namespace& services, const Identity& identity,
                                                  ReadDirectoryRequest request) {
  return read_directory(services, identity, std::move(request), nullptr);
}

Task<Result<DirectoryPage>> read_directory(Namespace& services, const Identity& identity,
                                           ReadDirectoryRequest request, ReplyBarrier* barrier) {
  if (services.entry_repairer.is_scan_pending()) barrier = nullptr;  // A repair acts on the page.
  std::shared_ptr<void> wait_registration;
  Result<DirectoryPage> page = co_await services.shard.run_read<DirectoryPage>(
      identity, request.header, request.directory_id,
      [&](RequestContext& context) { return read_page(services, context, request, wait_registration); },
      barrier);
  if (page && services.entry_repairer.is_scan_pending())
    RIDGE_CO_TRY(co_await services.entry_repairer.repair_page(request.directory_id, *page));
  co_return page;
}

}  // namespace ridge
