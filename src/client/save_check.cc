#include "client/save_check.h"

#include "protocol/save_check_messages.h"

namespace ridge {
namespace {

constexpr Duration kMaxRecentStoreAge = 1s;

Backoff make_retry_backoff() { return {1ms, 1s}; }

}  // namespace

bool is_store_recent(TimePoint store_time, TimePoint call_time) {
  return store_time >= call_time && get_time() - store_time < kMaxRecentStoreAge;
}

Task<Status> check_saved_ranges(ClientContext& context, Credentials credentials, InodeId inode_id,
                                SaveCheck check) {
  CheckSavedRangesRequest request{.header = {std::move(credentials)},
                                  .inode_id = inode_id,
                                  .should_be_readable = check.should_be_readable};
  Backoff backoff = make_retry_backoff();
  TimePoint deadline = get_time() + kStoreRetryPeriod;
  for (std::span<ByteRange> ranges(check.ranges); !ranges.empty();) {
    const auto page = ranges.first(std::min(ranges.size(), kMaxCheckedRangeCount));
    request.ranges.assign(page.begin(), page.end());
    request.map_epoch = context.connection->get_map()->epoch;
    const Result<CheckSavedRangesReply> reply =
        co_await context.caller.call_read(get_shard_id(inode_id), request);
    if (reply.has_error_code(ErrorCode::kStaleHandle) && !check.is_file_open) co_return {};
    if (!reply) co_return add_context(reply.error(), "the committed bytes could not be confirmed");
    if (check.record_restores) check.record_restores(reply->discarded_generations);
    if (const RangeList lost_ranges = intersect_ranges(reply->lost_ranges, check.intact_ranges);
        !lost_ranges.empty()) {
      co_return make_error(ErrorCode::kDataUnavailable, "bytes {} were lost between their write and its sync",
                           format_ranges(lost_ranges));
    }
    if (reply->is_file_intact) break;
    // A mirror command has followed the commit. One that follows this resync is concurrent with the call.
    if (reply->needs_resync && check.lost_base_generation) {
      RIDGE_CO_TRY(co_await context.resync_file(request.header.credentials, inode_id,
                                                *std::exchange(check.lost_base_generation, std::nullopt)));
      deadline = get_time() + kStoreRetryPeriod;
      continue;
    }
    const uint64_t end_offset = std::min(reply->end_offset, page.back().end);
    if (end_offset > ranges.front().begin) {
      while (!ranges.empty() && ranges.front().end <= end_offset) ranges = ranges.subspan(1);
      if (!ranges.empty()) ranges.front().begin = std::max(ranges.front().begin, end_offset);
      request.retry_count = 0;
      backoff = make_retry_backoff();
      deadline = get_time() + kStoreRetryPeriod;
    } else if (reply->obstacle && get_time() >= deadline) {
      co_return check.should_be_readable ? convert_refusal(*reply->obstacle)
                                         : report_immediate_sync_error(inode_id, *reply->obstacle);
    } else {
      ++request.retry_count;
      co_await backoff.wait();
    }
  }
  co_return {};
}

Task<Status> wait_until_upload_is_readable(ClientContext& context, Credentials credentials,
                                           InodeId inode_id) {
  const Status status = co_await check_saved_ranges(
      context, std::move(credentials), inode_id, {{kWholeFile}, {kWholeFile}, /*should_be_readable=*/true});
  if (status) co_return {};
  co_return add_context(status.error(), "the destination was not changed; in the new contents");
}

}  // namespace ridge
