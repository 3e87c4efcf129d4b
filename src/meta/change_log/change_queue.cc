#include "meta/change_log/change_queue.h"

#include "base/checksum.h"
#include "base/simulation_hooks.h"
#include "meta/records.h"

namespace ridge {
namespace {

// A page ends with the batch that reaches this size. A batch has at most 5 MiB, so a page fits a blob.
constexpr size_t kPageBytes = 2 * kKiB * RIDGE_STEP_SIZE(128);
constexpr size_t kMaxBatchChangeCount = 4096;
constexpr size_t kFragmentBytes = RIDGE_STEP_SIZE(4096) * size_t{256};

std::string make_batch_key(uint64_t sequence) { return make_key(KeyPrefix::kChangeBatch, sequence); }

}  // namespace

InodeChange make_inode_change(const Inode& inode) {
  if (inode.id == kRootInode) return {inode.id, Link(), 0, get_permissions(inode)};
  if (inode.links.empty()) return {inode.id};
  InodeChange change{inode.id, inode.links.front(), inode.contents.layout.data_generation,
                     get_permissions(inode)};
  for (const Link& link : std::span(inode.links).subspan(1))
    change.other_links_checksum += compute_checksum(encode(link));
  return change;
}

ChangeQueue::ChangeQueue(Transaction& transaction) {
  auto state = load_record<ChangeLogState>(transaction, make_key(KeyPrefix::kChangeLogState));
  is_enabled_ = state && !state->is_disabled;
  if (state) state_ = std::move(*state);
}

ChangeLogState& ChangeQueue::modify_state(Leadership& leadership) {
  leadership.mark_transaction_as_write();
  is_enabled_ = is_dirty_ = true;
  state_.is_disabled = false;
  return state_;
}

void ChangeQueue::reduce_blob_retention(Leadership& leadership, Duration elapsed_time) {
  leadership.mark_transaction_as_write();
  is_dirty_ = true;
  state_.newer_blob_retention -= std::min(state_.newer_blob_retention, elapsed_time);
}

uint64_t ChangeQueue::add_layout_change(LayoutChange change) {
  layout_changes_.changes.push_back(std::move(change));
  return state_.end_sequence + 1;
}

ChangeLogPage ChangeQueue::read_page(Transaction& transaction) const {
  ChangeLogPage page{.first_sequence = state_.first_sequence,
                     .follows_restore = state_.follows_restore,
                     .restored_end_sequence = state_.restored_end_sequence,
                     .has_lost_tail = state_.has_lost_tail,
                     .evacuated_target_ids = state_.evacuated_target_ids,
                     .unread_target_ids = state_.unread_target_ids,
                     .restored_content_sequence = state_.restored_content_sequence,
                     .missing_page_blob_id = state_.missing_page_blob_id};
  size_t page_bytes = 0;
  transaction.scan(make_batch_key(state_.first_sequence), make_batch_key(state_.end_sequence + 1),
                   [&](std::string_view /*key*/, std::string_view value) {
                     page.batches.push_back(decode_record<ChangeBatch>(value));
                     page_bytes += value.size();
                     return page_bytes < kPageBytes;
                   });
  return page;
}

void ChangeQueue::erase_page(Leadership& leadership, Transaction& transaction, const ChangeLogPage& page) {
  ChangeLogState& state = modify_state(leadership);
  for (const ChangeBatch& batch : page.batches) {
    transaction.erase(make_batch_key(state.first_sequence++));
    state.stored_fragment_count = batch.has_next_fragment ? batch.fragment_index + 1 : 0;
  }
  state.follows_restore = state.has_lost_tail = false;
  state.restored_end_sequence = 0;
  state.restored_content_sequence.reset();
  state.missing_page_blob_id = {};
  state.announced_target_count = page.target_count;
  state.unannounced_target_ids = page.evacuated_target_ids;
  state.unread_target_ids.clear();
  state.is_unsealed = page.is_unsealed;
}

void ChangeQueue::append_batch(Transaction& transaction, const ChangeBatch& batch) {
  transaction.put(make_batch_key(state_.end_sequence++), encode(batch));
  is_dirty_ = true;
  work_added_.notify_all();
}

void ChangeQueue::flush(Transaction& transaction) {
  if (!is_enabled_ && !is_dirty_) return;
  // The layouts come first, as add_layout_change() assumes.
  const std::string layouts = encode(std::exchange(layout_changes_, {}));
  for (size_t offset = 0; offset < layouts.size(); offset += kFragmentBytes) {
    append_batch(transaction, {.layout_fragment = layouts.substr(offset, kFragmentBytes),
                               .fragment_index = static_cast<uint32_t>(offset / kFragmentBytes),
                               .has_next_fragment = offset + kFragmentBytes < layouts.size()});
  }
  for (std::span<const InodeChange> changes = inode_changes_; !changes.empty();) {
    const auto batch = changes.first(std::min(changes.size(), kMaxBatchChangeCount));
    append_batch(transaction, {.changes = {batch.begin(), batch.end()}});
    changes = changes.subspan(batch.size());
  }
  inode_changes_.clear();
  if (std::exchange(is_dirty_, false)) transaction.put(make_key(KeyPrefix::kChangeLogState), encode(state_));
}

}  // namespace ridge
