#include "meta/files/reclamation/deletion_queue.h"

namespace ridge {
namespace {

constexpr size_t kMaxBatchSize = 4096;

struct DeletionBatch {
  std::vector<DroppedBlob> blobs;
};

}  // namespace

void DeletionQueue::push(DroppedBlob blob) {
  unflushed_blobs_.push_back(blob);
  ++totals_.modify().counts.pending_deletion_count;
}

DeletionQueue::Page DeletionQueue::read_page(Transaction& transaction, uint64_t first_sequence,
                                             uint64_t end_sequence) {
  Page page{.end_sequence = end_sequence};
  transaction.scan(make_key(FileKey::kDeletionBatch, first_sequence),
                   make_key(FileKey::kDeletionBatch, end_sequence),
                   [&](std::string_view key, std::string_view value) {
                     if (page.blobs.size() >= kMaxBatchSize) {
                       key.remove_prefix(sizeof(FileKey));
                       page.end_sequence = take_key_component<uint64_t>(key);
                       return false;
                     }
                     const auto batch = decode_record<DeletionBatch>(value);
                     page.blobs.insert(page.blobs.end(), batch.blobs.begin(), batch.blobs.end());
                     return true;
                   });
  return page;
}

void DeletionQueue::erase_page(Transaction& transaction, const Page& page) {
  FileTotals::Record& totals = totals_.modify();
  for (; totals.first_deletion_sequence < page.end_sequence; ++totals.first_deletion_sequence) {
    transaction.erase(make_key(FileKey::kDeletionBatch, totals.first_deletion_sequence));
  }
  totals.counts.pending_deletion_count -= page.blobs.size();
}

void DeletionQueue::park_blobs(Transaction& transaction, const Page& page, TargetId target_id,
                               std::vector<DroppedBlob> blobs) {
  totals_.modify().counts.pending_deletion_count += blobs.size();
  transaction.put(make_key(FileKey::kParkedDeletions, target_id, page.end_sequence),
                  encode(DeletionBatch{std::move(blobs)}));
}

std::optional<TargetId> DeletionQueue::find_parked_target(Transaction& transaction,
                                                          TargetId first_target_id) {
  std::optional<TargetId> target_id;
  scan_key_suffixes(transaction, make_key(FileKey::kParkedDeletions), make_key(first_target_id),
                    [&](std::string_view key, std::string_view /*value*/) {
                      target_id = take_key_component<TargetId>(key);
                      return false;
                    });
  return target_id;
}

void DeletionQueue::unpark_blobs(Transaction& transaction, TargetId target_id, std::string& cursor) {
  const std::string prefix = make_key(FileKey::kParkedDeletions, target_id);
  std::vector<std::string> keys;
  size_t blob_count = 0;
  scan_key_suffixes(transaction, prefix, std::exchange(cursor, {}),
                    [&](std::string_view key, std::string_view value) {
                      if (blob_count >= kMaxBatchSize) {
                        cursor = key;
                        return false;
                      }
                      const auto batch = decode_record<DeletionBatch>(value);
                      blob_count += batch.blobs.size();
                      unflushed_blobs_.insert(unflushed_blobs_.end(), batch.blobs.begin(), batch.blobs.end());
                      keys.push_back(make_key(prefix, key));
                      return true;
                    });
  for (std::string& key : keys) transaction.erase(std::move(key));
}

uint64_t DeletionQueue::count_parked_blobs(Transaction& transaction) {
  uint64_t blob_count = 0;
  scan_key_suffixes(transaction, make_key(FileKey::kParkedDeletions), {},
                    [&](std::string_view /*key*/, std::string_view value) {
                      blob_count += decode_record<DeletionBatch>(value).blobs.size();
                      return true;
                    });
  return blob_count;
}

void DeletionQueue::flush(Transaction& transaction) {
  const std::span<const DroppedBlob> blobs = unflushed_blobs_;
  for (size_t offset = 0; offset < blobs.size(); offset += kMaxBatchSize) {
    const auto batch = blobs.subspan(offset, std::min(kMaxBatchSize, blobs.size() - offset));
    transaction.put(make_key(FileKey::kDeletionBatch, totals_.modify().end_deletion_sequence++),
                    encode(DeletionBatch{{batch.begin(), batch.end()}}));
    batch_added_.notify_all();
  }
  unflushed_blobs_.clear();
}

}  // namespace ridge
