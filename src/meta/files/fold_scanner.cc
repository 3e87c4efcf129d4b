#include "meta/files/fold_scanner.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/merge_rule.h"
#include "meta/files/file_edit.h"

namespace ridge {
namespace {

constexpr size_t kStepChunkCount = RIDGE_STEP_SIZE(64);
constexpr Duration kScanInterval = 500ms;
// Lengthens the interval for each step of the last scan, which bounds the share of time that scans take.
constexpr Duration kIntervalPerStep = 50ms;

std::vector<std::string> list_next_keys(Transaction& transaction, std::string_view cursor, size_t limit) {
  std::vector<std::string> keys;
  scan_key_suffixes(transaction, make_key(FileKey::kFoldableChunk), cursor,
                    [&](std::string_view key, std::string_view /*value*/) {
                      keys.emplace_back(key);
                      return keys.size() < limit;
                    });
  return keys;
}

std::vector<TargetId> list_nearly_full_targets(const ClusterMap& map) {
  std::vector<TargetId> target_ids;
  for (const TargetInfo& target : map.targets) {
    if (is_target_writable(target) && is_target_nearly_full(target)) target_ids.push_back(target.id);
  }
  return target_ids;
}

}  // namespace

FoldScanner::FoldScanner(FileState& state) : state_(state) { tasks_.spawn(run_scans()); }

void FoldScanner::recheck_next_chunks(std::string& cursor) {
  const BackgroundTransaction transaction(state_.leadership);
  const std::vector<std::string> keys = list_next_keys(*transaction, cursor, kStepChunkCount);
  cursor = keys.size() < kStepChunkCount ? std::string() : keys.back() + '\0';
  uint64_t record_bytes = 0;
  for (std::string_view key : keys) {
    if (record_bytes >= kStepRecordBytes) {
      cursor = key;
      return;
    }
    std::optional<Inode> inode = state_.find_file(*transaction, take_key_component<InodeId>(key));
    if (!inode) continue;
    FileEdit edit(state_, *transaction, *inode);
    const auto index = take_key_component<ChunkIndex>(key);
    if (inode->contents.first_chunk) record_bytes += estimate_record_size(*inode->contents.first_chunk);
    if (index != 0) record_bytes += estimate_record_size(edit.load_chunk(index).value_or(Chunk()));
    edit.get_editor().recheck_chunk(index);
    if (!edit.has_changed_layout()) continue;
    RIDGE_RECORD_BRANCH("fold queued for space");
    edit.finish_and_store();
  }
}

Task<> FoldScanner::run_scans() {
  std::vector<TargetId> scanned_target_ids;
  for (Duration interval = 1ms;;) {
    co_await sleep_for(std::exchange(interval, kScanInterval));
    const uint64_t sequence = state_.chunks.get_foldable_sequence();
    std::vector<TargetId> target_ids = list_nearly_full_targets(state_.shard.get_map());
    if (scanned_sequence_ == sequence && target_ids == scanned_target_ids) continue;
    scanned_target_ids = std::move(target_ids);
    scanned_sequence_.reset();
    if (scanned_target_ids.empty() &&
        !list_next_keys(*BackgroundTransaction(state_.leadership), "", 1).empty())
      continue;
    std::string cursor;
    do {
      co_await state_.leadership.yield_to_requests();
      co_await state_.leadership.wait_for_capacity();
      recheck_next_chunks(cursor);
      interval += kIntervalPerStep;
    } while (!cursor.empty());
    scanned_sequence_ = sequence;
  }
}

}  // namespace ridge
