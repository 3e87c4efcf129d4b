#include "replica/leader_term.h"

#include <absl/container/inlined_vector.h>

#include "base/assertion.h"
#include "base/simulation_hooks.h"
#include "replica/consistency_monitor.h"
#include "replica/write_list.h"
#include "rpc/message.h"

namespace ridge {
namespace {

// Bounds the maps that a read searches. While the pipeline is full, the open batch keeps growing.
constexpr size_t kMaxSealedBatchCount = 4;
// An estimate of the memory of a map slot.
constexpr uint64_t kWriteOverheadBytes = 80;
constexpr uint64_t kMaxWriteBytes = kMaxAttachmentSize / 4;
constexpr Duration kSlowTransactionTime = 100ms;
constexpr Duration kMaxBackgroundPause = 5s;
// These admit directory entries, but no inodes, and the pages that a tree job has in progress on one shard.
constexpr size_t kMaxScannedValueBytes = 16;
constexpr size_t kMaxScannedPairCount = 24576;

// Abseil's view is a type of its own in Debian's build.
absl::string_view to_absl(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

LeaderTerm::LeaderTerm(Options options, raft::Node& node, GroupStore& store,
                       std::function<void()> request_processing)
    : options_(options),
      node_(node),
      store_(store),
      request_processing_(std::move(request_processing)),
      term_(node.get_term()) {
  batches_.emplace_back().sequence = 1;
}

void LeaderTerm::start_service(const LeaderServiceFactory& factory) {
  service_ = factory(*this);
  entry_policy_ = dynamic_cast<const EntryPolicy*>(service_.get());
}

Transaction& LeaderTerm::begin_transaction() {
  RIDGE_ASSERT(!is_group_blocked(options_.shard_id));
  required_batch_ = 0;
  transaction_start_time_ = get_time();
  return *this;
}

void LeaderTerm::commit_transaction_without_waiting() {
  const TimePoint now = get_time();
  const Duration duration = now - transaction_start_time_;
  if (duration >= kSlowTransactionTime)
    background_resume_time_ = now + std::min(duration, kMaxBackgroundPause);
}

Task<> LeaderTerm::yield_to_requests() {
  co_await yield_now();
  while (get_time() < background_resume_time_) co_await sleep_until(background_resume_time_);
}

std::optional<std::string> LeaderTerm::get(std::string_view key) {
  for (auto batch = batches_.rbegin(); batch != batches_.rend(); ++batch) {
    const auto iterator = batch->writes.find(to_absl(key));
    if (iterator == batch->writes.end()) continue;
    depend_on(*batch);
    return iterator->second;
  }
  return read_store(key);
}

std::optional<std::string> LeaderTerm::read_store(std::string_view key) {
  for (const CachedRead& read :
       std::span(cached_reads_).first(std::min(cached_read_count_, cached_reads_.size()))) {
    if (read.key == key) return read.value;
  }
  if (const auto pair = scanned_pairs_.find(to_absl(key)); pair != scanned_pairs_.end()) return pair->second;
  std::optional<std::string> value = store_.get(key);
  if (value) {
    CachedRead& read = cached_reads_[cached_read_count_++ % cached_reads_.size()];
    read.key = key;
    read.value = *value;
  }
  return value;
}

void LeaderTerm::cache_scanned_pair(std::string_view key, std::string_view value) {
  if (value.empty() || value.size() > kMaxScannedValueBytes) return;
  if (scanned_pairs_.size() >= kMaxScannedPairCount) scanned_pairs_.clear();
  scanned_pairs_.try_emplace(to_absl(key), value);
}

void LeaderTerm::scan(std::string_view begin, std::string_view end, const ScanVisitor& visitor) {
  if (begin >= end) return;
  struct Source {
    const Batch* batch;
    WriteMap::const_iterator position;
    WriteMap::const_iterator end;
  };
  absl::InlinedVector<Source, kMaxSealedBatchCount + 1> sources;
  for (const Batch& batch : batches_) {
    sources.push_back(
        {&batch, batch.writes.lower_bound(to_absl(begin)), batch.writes.lower_bound(to_absl(end))});
  }
  const std::unique_ptr<StoreCursor> cursor = store_.scan(begin, end);
  while (true) {
    // The smallest key of the overlay, in the latest batch that has it.
    const Source* next = nullptr;
    for (const Source& source : sources) {
      if (source.position == source.end) continue;
      if (next == nullptr || source.position->first <= next->position->first) next = &source;
    }
    for (; cursor->is_valid() && (next == nullptr || cursor->get_key() < next->position->first);
         cursor->advance()) {
      cache_scanned_pair(cursor->get_key(), cursor->get_value());
      if (!visitor(cursor->get_key(), cursor->get_value())) return;
    }
    if (next == nullptr) return;
    const auto& [key, value] = *next->position;
    depend_on(*next->batch);
    if (value && !visitor(key, *value)) return;
    if (cursor->is_valid() && cursor->get_key() == key) cursor->advance();
    for (Source& source : sources) {
      if (source.position != source.end && source.position->first == key) ++source.position;
    }
  }
}

void LeaderTerm::write(std::string key, std::optional<std::string> value) {
  const uint64_t size_bytes = kWriteOverheadBytes + key.size() + (value ? value->size() : 0);
  RIDGE_ASSERT(size_bytes <= kMaxWriteBytes, "a write of {} bytes is too large", size_bytes);
  Batch& batch = batches_.back();
  const bool was_small = is_small(batch);
  batch.size_bytes += size_bytes;
  overlay_bytes_ += size_bytes;
  if (!scanned_pairs_.empty() && !RIDGE_IS_BUG_PLANTED("write-keeps-scanned-pair")) scanned_pairs_.erase(key);
  batch.writes.insert_or_assign(std::move(key), std::move(value));
  if (was_small && !is_small(batch)) request_processing_();
  mark_transaction_as_write();
}

void LeaderTerm::mark_transaction_as_write() {
  depend_on(batches_.back());
  if (!std::exchange(batches_.back().has_transactions, true)) request_processing_();
}

Task<> LeaderTerm::commit_transaction() {
  // Also if the batch already waits for a round, because this request may have shortened the interval.
  request_processing_();
  // The commit of the open batch proves the leadership, because its entry is appended later than now.
  if (required_batch_ == batches_.back().sequence) return wait_for_result(required_batch_, 0);
  if (RIDGE_IS_BUG_PLANTED("read-from-deposed-leader")) return wait_for_result(required_batch_, 0);
  const bool is_current = node_.is_leader() && node_.get_term() == term_;
  return wait_for_result(required_batch_, is_current ? node_.request_read() : UINT64_MAX);
}

Task<> LeaderTerm::wait_for_result(uint64_t batch_sequence, uint64_t read_sequence) {
  if (is_abandoned_) co_await std::suspend_always();
  const std::shared_ptr<char> token = wait_token_;
  while (confirmed_read_ < read_sequence) co_await read_confirmed_[read_sequence % 2].wait();
  if (committed_batch_ < batch_sequence) {
    co_await batches_[batch_sequence - batches_.front().sequence].committed.wait();
  }
}

Task<> LeaderTerm::wait_for_capacity() {
  while (overlay_bytes_ > options_.max_uncommitted_bytes) co_await capacity_available_.wait();
}

void LeaderTerm::abandon() {
  is_abandoned_ = true;
  request_processing_();
}

void LeaderTerm::seal_batch() {
  Batch& batch = batches_.back();
  if (is_abandoned_ || !batch.has_transactions || batches_.size() > kMaxSealedBatchCount) return;
  if (node_.is_transferring_leadership()) return;
  // An entry costs every replica messages and a share of a sync, whatever its size. While one is uncommitted
  // the followers' disks are busy anyway, so a small batch gains nothing by leaving now.
  if (committed_batch_ + 1 < batch.sequence && is_small(batch)) return;
  const DomainScope scope(get_task_domain(options_.shard_id));
  if (service_ && !run_checked([this] { service_->flush_deferred_writes(begin_transaction()); })) return;
  const bool may_compress = entry_policy_ != nullptr && entry_policy_->may_compress_entries();
  std::string list;
  const auto append_fragment = [&](bool is_continued) {
    batch.last_index =
        node_.append_entry(may_compress ? compress_write_list(list) : Bytes::copy_from(list), is_continued);
    list.clear();
  };
  list.reserve(std::min(batch.size_bytes, options_.fragment_bytes));
  for (const auto& [key, value] : batch.writes) {
    if (list.size() >= options_.fragment_bytes) append_fragment(true);
    append_write(list, key, value);
  }
  append_fragment(false);
  batches_.emplace_back().sequence = batch.sequence + 1;
}

void LeaderTerm::report_progress() {
  commit_monitor_.record_progress();
  for (const uint64_t confirmed = node_.get_confirmed_read_sequence(); confirmed_read_ < confirmed;) {
    read_confirmed_[++confirmed_read_ % 2].notify_all();
  }
  for (Batch& batch : batches_) {
    if (batch.last_index == 0 || batch.last_index > node_.get_commit_index()) break;
    committed_batch_ = batch.sequence;
    batch.committed.notify_all();
  }
  while (batches_.size() > 1 && batches_.front().last_index <= node_.get_applied_index()) {
    overlay_bytes_ -= batches_.front().size_bytes;
    batches_.pop_front();
    cached_read_count_ = 0;
  }
  if (overlay_bytes_ <= options_.max_uncommitted_bytes) capacity_available_.notify_all();
}

}  // namespace ridge
