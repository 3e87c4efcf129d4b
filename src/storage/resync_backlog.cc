#include "storage/resync_backlog.h"

#include <algorithm>

namespace ridge::storage {
namespace {

constexpr Duration kExpiryInterval = 10s;
// Resync counts as running for this time after a read.
constexpr Duration kResyncActivityTimeout = 5s;

}  // namespace

ResyncBacklog::ResyncBacklog(uint64_t cache_capacity_bytes) : cache_capacity_bytes_(cache_capacity_bytes) {
  tasks_.spawn(expire_entries());
}

void ResyncBacklog::add_blob(BlobId blob_id, const ByteChain& data, uint64_t redundancy_bytes,
                             bool should_cache) {
  if (entries_.size() == kMaxBlobCount) remove_blob(entries_.begin()->second.blob_id);
  sequences_.emplace(blob_id, ++last_sequence_);
  entries_.try_emplace(entries_.end(), last_sequence_,
                       Entry{blob_id, static_cast<uint32_t>(data.size()), redundancy_bytes, get_time()});
  backlog_bytes_ += data.size();
  reserved_bytes_ += redundancy_bytes;
  became_nonempty_.notify_all();
  if (!should_cache) return;

  while (cached_bytes_ + data.size() > cache_capacity_bytes_) {
    if (cached_data_.empty() || get_oldest_cached_time() + kMaxResyncReordering > newest_resynced_write_time_)
      return;
    evict_cached_data(cached_data_.begin()->first);
  }
  // The transport gives each request its own buffer, so the slice keeps little else alive.
  cached_data_.try_emplace(cached_data_.end(), last_sequence_, data.flatten());
  cached_bytes_ += data.size();
}

void ResyncBacklog::remove_blob(BlobId blob_id) {
  const auto sequence = sequences_.extract(blob_id);
  if (!sequence) return;
  evict_cached_data(sequence.mapped());
  const Entry entry = entries_.extract(sequence.mapped()).mapped();
  backlog_bytes_ -= entry.blob_size;
  reserved_bytes_ -= entry.redundancy_bytes;
  if (!is_above_bound()) fell_below_bound_.notify_all();
}

void ResyncBacklog::record_resync_read(BlobId blob_id) {
  const auto sequence = sequences_.find(blob_id);
  if (sequence == sequences_.end()) return;
  const Entry& entry = entries_.at(sequence->second);
  last_resync_time_ = get_time();
  newest_resynced_write_time_ = std::max(newest_resynced_write_time_, entry.write_time);
  advance_handover_period();
  handover_bytes_[0] += entry.redundancy_bytes;
  remove_blob(blob_id);
}

std::optional<Bytes> ResyncBacklog::find_cached_data(BlobId blob_id) const {
  const auto sequence = sequences_.find(blob_id);
  if (sequence == sequences_.end()) return std::nullopt;
  const auto data = cached_data_.find(sequence->second);
  if (data == cached_data_.end()) return std::nullopt;
  return data->second;
}

uint64_t ResyncBacklog::get_handover_bytes() {
  advance_handover_period();
  return handover_bytes_[0] + handover_bytes_[1];
}

void ResyncBacklog::advance_handover_period() {
  const int64_t period_index = get_time().time_since_epoch() / kHandoverPeriod;
  if (period_index == handover_period_index_) return;
  handover_bytes_ = {0, period_index == handover_period_index_ + 1 ? handover_bytes_[0] : 0};
  handover_period_index_ = period_index;
}

Task<> ResyncBacklog::throttle_write(uint64_t max_backlog_bytes) {
  max_backlog_bytes_ = max_backlog_bytes;
  const TimePoint deadline = get_time() + kMaxThrottleDelay;
  while (is_above_bound() && get_time() < std::min(deadline, last_resync_time_ + kResyncActivityTimeout))
    co_await fell_below_bound_.wait_until(deadline);
}

bool ResyncBacklog::is_above_bound() const {
  return backlog_bytes_ > max_backlog_bytes_ || entries_.size() > kMaxBlobCount / 2;
}

Task<> ResyncBacklog::expire_entries() {
  while (true) {
    if (entries_.empty()) co_await became_nonempty_.wait();
    co_await sleep_for(kExpiryInterval);
    while (!cached_data_.empty() && get_oldest_cached_time() + kCacheLifetime <= get_time())
      evict_cached_data(cached_data_.begin()->first);
    while (!entries_.empty() && entries_.begin()->second.write_time + kReservationLifetime <= get_time())
      remove_blob(entries_.begin()->second.blob_id);
  }
}

TimePoint ResyncBacklog::get_oldest_cached_time() const {
  return entries_.at(cached_data_.begin()->first).write_time;
}

void ResyncBacklog::evict_cached_data(uint64_t sequence) {
  if (const auto data = cached_data_.extract(sequence)) cached_bytes_ -= data.mapped().size();
}

}  // namespace ridge::storage
