#include "meta/change_logger.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "meta/records.h"

namespace ridge {
namespace {

// A page ends with the batch that reaches this size. A batch has at most 1.2 MiB, so a page fits a blob.
constexpr size_t kPageBytes = 256 * kKiB;
constexpr size_t kMaxBatchChangeCount = 4096;
// Pages that are not full are written at once, until they exceed this rate by kMaxBurstPageCount.
constexpr Duration kMeanPageInterval = 1s;
constexpr int kMaxBurstPageCount = 32;

std::string make_batch_key(uint64_t sequence) { return make_key(KeyPrefix::kChangeBatch, sequence); }

}  // namespace

ChangeLogger::ChangeLogger(Shard& shard)
    : shard_(shard),
      state_(load_record<ChangeLogState>(*BackgroundTransaction(shard.get_leadership()),
                                         make_key(KeyPrefix::kChangeLogState))),
      writer_(shard.get_connection()) {
  if (state_) observe_inodes();
}

void ChangeLogger::observe_inodes() {
  shard_.get_inodes().set_change_observer(std::bind_front(&ChangeLogger::record_change, this));
  shard_.add_flush_hook(std::bind_front(&ChangeLogger::flush_changes, this));
  tasks_.spawn(move_pages_to_targets());
}

Task<Result<EmptyReply>> ChangeLogger::start_logging(const Identity& /*caller*/,
                                                     StartChangeLogRequest /*request*/) {
  if (!state_) {
    state_.emplace();
    observe_inodes();
  }
  shard_.get_leadership().begin_transaction().put(make_key(KeyPrefix::kChangeLogState), encode(*state_));
  co_await shard_.get_leadership().commit_transaction();
  co_return EmptyReply{};
}

void ChangeLogger::record_change(InodeId inode_id, const Inode* inode) {
  // Neither a copy of another shard's directory nor a file that has never had a name is a change.
  if (get_shard_id(inode_id) != shard_.get_id() || (inode != nullptr && inode->is_linkable)) return;
  if (inode != nullptr && !inode->links.empty())
    unflushed_batch_.changes.push_back(
        {inode_id, inode->links.front(), inode->contents.layout.data_generation});
  else if (inode_id != kRootInode)
    unflushed_batch_.changes.push_back({inode_id});
}

void ChangeLogger::flush_changes(Transaction& transaction) {
  if (unflushed_batch_.changes.empty()) return;
  for (std::span<const InodeChange> changes = unflushed_batch_.changes; !changes.empty();) {
    const auto batch = changes.first(std::min(changes.size(), kMaxBatchChangeCount));
    transaction.put(make_batch_key(state_->end_sequence++),
                    encode(ChangeBatch{{batch.begin(), batch.end()}}));
    changes = changes.subspan(batch.size());
  }
  transaction.put(make_key(KeyPrefix::kChangeLogState), encode(*state_));
  unflushed_batch_.changes.clear();
  batch_added_.notify_all();
}

// Begins a transaction.
ChangeLogPage ChangeLogger::read_next_page() {
  ChangeLogPage page{.first_sequence = state_->first_sequence, .follows_restore = state_->follows_restore};
  size_t page_bytes = 0;
  shard_.get_leadership().begin_transaction().scan(
      make_batch_key(state_->first_sequence), make_batch_key(state_->end_sequence),
      [&](std::string_view /*key*/, std::string_view value) {
        page.batches.push_back(decode_record<ChangeBatch>(value));
        page_bytes += value.size();
        return page_bytes < kPageBytes;
      });
  return page;
}

Task<Status> ChangeLogger::store_page(const ChangeLogPage& page) {
  const ByteChain data = Bytes::take_string(encode(page));
  std::vector<BlobRef> blobs(std::clamp(count_usable_domains(shard_.get_map()), 1U, kChangeLogCopyCount),
                             {.checksum = compute_checksum(data)});
  std::vector<PendingUnit> units;
  units.reserve(blobs.size());
  for (BlobRef& blob : blobs) units.push_back({.data = data, .blob = &blob});
  ChunkPlacement placement;
  co_return co_await writer_.store_units(std::move(units), placement, *this, {.allows_weak_placement = true});
}

Task<> ChangeLogger::move_pages_to_targets() {
  for (TimePoint next_page_time = TimePoint::min();; co_await sleep_until(next_page_time)) {
    while (state_->first_sequence == state_->end_sequence) co_await batch_added_.wait();
    const ChangeLogPage page = read_next_page();
    const uint64_t end_sequence = page.first_sequence + page.batches.size();
    if (end_sequence == state_->end_sequence) {
      next_page_time =
          std::max(next_page_time, get_time() - kMaxBurstPageCount * kMeanPageInterval) + kMeanPageInterval;
    }
    co_await shard_.get_leadership().commit_transaction();
    for (Backoff backoff(1s, 30s);; co_await backoff.wait()) {
      const Status status = co_await store_page(page);
      if (status) break;
      spdlog::warn("shard {} cannot write its change log: {}", shard_.get_id(), status.error().message);
    }
    const BackgroundTransaction transaction(shard_.get_leadership());
    while (state_->first_sequence < end_sequence)
      transaction->erase(make_batch_key(state_->first_sequence++));
    state_->follows_restore = false;
    transaction->put(make_key(KeyPrefix::kChangeLogState), encode(*state_));
  }
}

Task<Result<BlobId>> ChangeLogger::allocate_blob_id() {
  co_return make_blob_id(get_change_log_grant_id(shard_.get_id(), get_runtime().get_wall_time()),
                         next_blob_index_++ % (kChangeLogGrantsPerDay * kBlobsPerGrant));
}

}  // namespace ridge
