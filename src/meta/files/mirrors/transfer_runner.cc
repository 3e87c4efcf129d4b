#include "meta/files/mirrors/transfer_runner.h"

#include <algorithm>
#include <ranges>

#include "base/simulation_hooks.h"
#include "meta/files/file_edit.h"
#include "meta/files/reclamation/space_reclaimer.h"
#include "meta/files/resync/resync_pass.h"

namespace ridge {
namespace {

constexpr Duration kStalledTransferInterval = 1s;

// `next_index` is the position in a deleted source. Returns false if the transfer has ended, or if its source
// is quarantined and not deleted.
Task<bool> advance_transfer(FileState& state, InodeId source_id, ChunkIndex& next_index) {
  co_await state.leadership.yield_to_requests();
  co_await state.leadership.wait_for_capacity();
  if (state.transfers.find_transfer(source_id) == nullptr) co_return false;
  RIDGE_RECORD_BRANCH("transfer continued");
  const bool has_advanced = advance_sweeps(state, source_id) || reclaim_chunks(state, source_id, next_index);
  co_return has_advanced&& state.transfers.find_transfer(source_id) != nullptr;
}

}  // namespace

Task<> run_transfers(FileState& state) {
  for (std::map<InodeId, ChunkIndex> old_indexes;;) {
    while (state.transfers.get_transfers().empty()) co_await state.transfers.get_change_condition().wait();
    std::map<InodeId, ChunkIndex> next_indexes;
    for (const auto& [source_id, transfer] : state.transfers.get_transfers())
      next_indexes[source_id] = old_indexes[source_id];
    bool is_stalled = true;
    for (auto& [source_id, next_index] : next_indexes)
      is_stalled &= !co_await advance_transfer(state, source_id, next_index);
    // The transfer of a quarantined source continues after its removal.
    if (is_stalled && std::ranges::equal(next_indexes | std::views::keys,
                                         state.transfers.get_transfers() | std::views::keys))
      co_await state.transfers.get_change_condition().wait_for(kStalledTransferInterval);
    old_indexes = std::move(next_indexes);
    co_await sleep_for(state.options.transfer_step_interval);
  }
}

Task<> finish_transfer(FileState& state, InodeId destination_id) {
  const InodeId source_id = std::ranges::find_if(state.transfers.get_transfers(), [&](const auto& entry) {
                              return entry.second.destination_id == destination_id;
                            })->first;
  const std::optional<Inode> old_source =
      state.find_file(*BackgroundTransaction(state.leadership), source_id);
  for (ChunkIndex next_index = 0; co_await advance_transfer(state, source_id, next_index);) {
  }
  const BackgroundTransaction transaction(state.leadership);
  std::optional<Inode> source = state.find_file(*transaction, source_id);
  if (!old_source || !source) co_return;
  diverge_from_change_log(source->contents, old_source->contents.layout.layout_version);
  state.shard.get_inodes().store_layout(*transaction, *source);
}

}  // namespace ridge
