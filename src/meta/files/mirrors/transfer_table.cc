#include "meta/files/mirrors/transfer_table.h"

namespace ridge {

TransferTable::TransferTable(Transaction& transaction) {
  scan_prefix(transaction, make_key(FileKey::kTransfer), [&](std::string_view key, std::string_view value) {
    insert_transfer(take_key_component<InodeId>(key), decode_record<ChunkTransfer>(value));
  });
}

void TransferTable::insert_transfer(InodeId source_id, ChunkTransfer transfer) {
  destination_ids_.insert(transfer.destination_id);
  transfers_.emplace(source_id, std::move(transfer));
}

void TransferTable::begin_transfer(Transaction& transaction, InodeId source_id, ChunkTransfer transfer) {
  transaction.put(make_key(FileKey::kTransfer, source_id), encode(transfer));
  insert_transfer(source_id, std::move(transfer));
  changed_.notify_all();
}

void TransferTable::end_transfer(Transaction& transaction, InodeId source_id) {
  transaction.erase(make_key(FileKey::kTransfer, source_id));
  destination_ids_.erase(transfers_.extract(source_id).mapped().destination_id);
  changed_.notify_all();
}

const ChunkTransfer* TransferTable::find_transfer(InodeId source_id) const {
  const auto entry = transfers_.find(source_id);
  return entry == transfers_.end() ? nullptr : &entry->second;
}

Status TransferTable::check_no_transfer(InodeId inode_id) const {
  if (!transfers_.contains(inode_id) && !destination_ids_.contains(inode_id)) return {};
  return make_error(ErrorCode::kBusy, "a split or put of inode {} is still being applied", inode_id);
}

Task<bool> TransferTable::wait_for_transfer(InodeId inode_id, TimePoint deadline) {
  while (!check_no_transfer(inode_id)) {
    if (!co_await changed_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

Status check_has_all_chunks(const FileLayout& layout) {
  if (!layout.is_receiving_chunks) return {};
  return make_error(ErrorCode::kBusy, "the split or put of generation {} is still being applied",
                    layout.data_generation);
}

}  // namespace ridge
