#include "backup/change_log_reader.h"

#include <set>

#include "base/checksum.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr size_t kMaxConcurrentTargetCount = 256;
constexpr Duration kMaxClockError = 24h;

class ChangeLogReader {
 public:
  ChangeLogReader(ClusterConnection& connection, ShardId shard_id, uint64_t first_sequence,
                  InodeChangeVisitor visitor)
      : connection_(connection),
        shard_id_(shard_id),
        first_sequence_(first_sequence),
        visitor_(std::move(visitor)) {}

  Task<> read_targets(WallTime start_time) {
    const BlobId first_blob_id =
        make_blob_id(get_change_log_grant_id(shard_id_, start_time - kMaxClockError), 0);
    const std::shared_ptr<const ClusterMap> map = connection_.get_map();
    TaskGroup tasks;
    for (const TargetInfo& target : map->targets) {
      if (target.state == TargetState::kDown) unread_domain_ids_.insert(target.domain_id);
      if (target.state == TargetState::kUp) tasks.spawn(read_target(target, first_blob_id));
      co_await tasks.join(kMaxConcurrentTargetCount - 1);
    }
    co_await tasks.join();
  }

  Status check_completeness() const {
    // Missing pages at the end leave no gap.
    if (unread_domain_ids_.size() >=
        std::min(kChangeLogCopyCount, count_usable_domains(*connection_.get_map()))) {
      return make_error(ErrorCode::kDataUnavailable,
                        "the change log of shard {} cannot be read in {} failure domains", shard_id_,
                        unread_domain_ids_.size());
    }
    uint64_t next_sequence = first_sequence_;
    for (const auto& [first_sequence, end_sequence, follows_restore] : page_ranges_) {
      if (first_sequence > next_sequence && !follows_restore) {
        return make_error(ErrorCode::kDataUnavailable,
                          "no target has batches {} to {} of the change log of shard {}", next_sequence,
                          first_sequence - 1, shard_id_);
      }
      next_sequence = std::max(next_sequence, end_sequence);
    }
    return {};
  }

 private:
  Task<> read_target(const TargetInfo& target, BlobId first_blob_id) {
    // The first listing is short, because most targets have only the next shard's blobs from this id on.
    for (ListBlobsRequest request{first_blob_id, 1};; request.max_count = 1024) {
      const Result<ListBlobsReply> listing = co_await connection_.call_target(target.id, request);
      if (!listing) unread_domain_ids_.insert(target.domain_id);
      if (!listing || listing->blobs.empty()) co_return;
      for (const ListedBlob& blob : listing->blobs) {
        if (get_shard_id(blob.blob_id) != shard_id_) co_return;
        if (!co_await read_page(target.id, blob)) unread_domain_ids_.insert(target.domain_id);
      }
      request.first_blob_id = BlobId{to_integer(listing->blobs.back().blob_id) + 1};
    }
  }

  Task<bool> read_page(TargetId target_id, ListedBlob blob) {
    const Result<ReadBlobReply> reply = co_await connection_.call_target(
        target_id,
        ReadBlobRequest{.blob_id = blob.blob_id, .expected_checksum = blob.checksum, .length = blob.size});
    if (!reply || compute_checksum(reply->data) != blob.checksum) co_return false;
    const Result<ChangeLogPage> page = decode<ChangeLogPage>(reply->data.flatten().view());
    if (!page) co_return false;
    uint64_t sequence = page->first_sequence;
    for (const ChangeBatch& batch : page->batches) {
      if (sequence >= first_sequence_) {
        for (const InodeChange& change : batch.changes) visitor_(sequence, change);
      }
      ++sequence;
    }
    page_ranges_.emplace(page->first_sequence, sequence, page->follows_restore);
    co_return true;
  }

  ClusterConnection& connection_;
  ShardId shard_id_;
  uint64_t first_sequence_;
  InodeChangeVisitor visitor_;
  std::set<std::tuple<uint64_t, uint64_t, bool>> page_ranges_;
  std::set<DomainId> unread_domain_ids_;
};

}  // namespace

Task<Status> read_change_log(ClusterConnection& connection, ShardId shard_id, uint64_t first_sequence,
                             WallTime start_time, InodeChangeVisitor visitor) {
  ChangeLogReader reader(connection, shard_id, first_sequence, std::move(visitor));
  co_await reader.read_targets(start_time);
  if (get_runtime().get_wall_time() - start_time > kChangeLogRetention) {
    co_return make_error(ErrorCode::kDataUnavailable, "the change log is kept for only {} days",
                         kChangeLogRetention / 24h);
  }
  co_return reader.check_completeness();
}

}  // namespace ridge
