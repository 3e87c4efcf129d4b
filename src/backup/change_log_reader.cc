#include "backup/change_log_reader.h"

#include <set>

#include "meta/change_log/page_store.h"

namespace ridge {
namespace {

// The sequence numbers of one page.
struct PageRange {
  uint64_t first_sequence = 0;
  uint64_t previous_end_sequence = 0;  // Below `first_sequence` only after a restore.
  uint64_t end_sequence = 0;

  auto operator<=>(const PageRange&) const = default;
};

struct ChangeLogReader {
  Task<> visit_page(BlobId /*blob_id*/, Result<ChangeLogPage> page) {
    // An unreadable page leaves a gap.
    if (!page) co_return;
    uint64_t sequence = page->first_sequence;
    for (const ChangeBatch& batch : page->batches) {
      if (sequence >= first_sequence) {
        for (const InodeChange& change : batch.changes) visitor(sequence, change);
      }
      ++sequence;
    }
    ranges.insert({page->first_sequence,
                   page->follows_restore ? page->restored_end_sequence : page->first_sequence, sequence});
    has_lost_tail |= page->has_lost_tail && page->first_sequence > first_sequence;
  }

  Status check_completeness(uint64_t end_sequence) {
    ranges.insert({end_sequence, end_sequence, end_sequence});
    uint64_t next_sequence = first_sequence;
    for (const PageRange& range : ranges) {
      if (next_sequence < std::min(range.previous_end_sequence, end_sequence)) {
        return make_error(
            ErrorCode::kDataUnavailable,
            "batches {} to {} of the change log of shard {} have expired or are on no target that is up",
            next_sequence, range.previous_end_sequence - 1, shard_id);
      }
      next_sequence = std::max(next_sequence, range.end_sequence);
    }
    if (!has_lost_tail) return {};
    return make_error(
        ErrorCode::kDataUnavailable,
        "shard {} was busy when the metadata was lost, so the changes of its last second may be missing",
        shard_id);
  }

  ShardId shard_id{};
  uint64_t first_sequence = 0;
  InodeChangeVisitor visitor;
  std::set<PageRange> ranges;
  bool has_lost_tail = false;
};

}  // namespace

Task<Status> read_change_log(ClusterConnection& connection, ShardId shard_id, ChangeLogState backup_state,
                             InodeChangeVisitor visitor) {
  const auto seal = co_await connection.call_shard(shard_id, SealChangeLogRequest{});
  RIDGE_CO_TRY(co_await connection.refresh_map());
  ChangeLogReader reader{shard_id, backup_state.end_sequence, std::move(visitor)};
  PageLister lister(connection, get_first_page_blob_id(shard_id, backup_state.next_page_number));
  co_await visit_pages(connection, lister, std::bind_front(&ChangeLogReader::visit_page, &reader));
  RIDGE_CO_TRY(seal);
  co_return reader.check_completeness(seal->end_sequence);
}

}  // namespace ridge
