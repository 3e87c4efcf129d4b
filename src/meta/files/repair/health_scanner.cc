#include "meta/files/repair/health_scanner.h"

#include "base/simulation_hooks.h"
#include "layout/health.h"
#include "meta/files/file_edit.h"
#include "meta/files/repair/blob_checker.h"

namespace ridge {
namespace {

constexpr Duration kFailedPassDelay = 500ms;
// A request can wait while the results of one step are applied, so routine steps are short.
constexpr uint64_t kRoutineStepBytes = 32 * kKiB;

using PassKind = MapTracker::PassKind;

std::string make_cursor_key(PassKind kind) {
  const std::string key = make_key(FileKey::kScanCursor);
  return kind == PassKind::kRoutine ? key : key + 'f';
}

// Repair takes the files of a failed target by their fault tolerance, ahead of their positions.
void prioritize_repair(FileState& state, const FileChunks& file) {
  const ClusterMap& map = state.shard.get_map();
  const FileLayout& layout = file.inode.contents.layout;
  uint32_t fault_tolerance = UINT32_MAX;
  for (const Chunk& chunk : file.chunks)
    fault_tolerance = std::min(fault_tolerance, assess_chunk(layout, chunk, map).fault_tolerance);
  // A file that was exposed before the failure has its position already.
  if (fault_tolerance == 0 && (has_stale_mirror(layout) || layout.chunk_counts.lost > 0)) return;
  if (!RIDGE_IS_BUG_PLANTED("repair-in-queue-order"))
    state.queue.prioritize_file(file.inode.id, fault_tolerance);
}

}  // namespace

struct HealthScanner::ChunkCheck {
  InodeId inode_id{};
  ChunkIndex index = 0;
  std::vector<BlobId> missing_blob_ids;
  std::vector<BlobId> present_blob_ids;
};

HealthScanner::HealthScanner(FileState& state) : state_(state) {
  tasks_.spawn(complete_target_index());
  tasks_.spawn(run_passes(PassKind::kFailure));
  tasks_.spawn(run_passes(PassKind::kRoutine));
}

Task<> HealthScanner::complete_target_index() {
  while (!state_.target_index.is_complete()) {
    co_await state_.leadership.yield_to_requests();
    co_await state_.leadership.wait_for_capacity();
    state_.target_index.continue_build(*BackgroundTransaction(state_.leadership));
  }
}

Task<> HealthScanner::run_passes(PassKind kind) {
  MapTracker& tracker = state_.map_tracker;
  while (true) {
    MapTracker::Pass pass;
    if (tracker.count_unchecked_targets() > 0)
      pass = tracker.begin_pass(*BackgroundTransaction(state_.leadership), kind);
    if (pass.target_ids.empty())
      co_await tracker.get_change_condition().wait();
    else if (!co_await run_pass(kind, std::move(pass)))
      co_await sleep_for(kFailedPassDelay);
  }
}

void HealthScanner::recheck_chunks(Transaction& transaction, std::span<const ChunkCheck> checks) {
  // The inode holds chunk 0, which may be large, so all chunks of a file share one edit.
  while (!checks.empty()) {
    const InodeId inode_id = checks.front().inode_id;
    const auto end =
        std::ranges::find_if(checks, [&](const ChunkCheck& check) { return check.inode_id != inode_id; });
    const std::span file_checks(checks.begin(), end);
    checks = checks.subspan(file_checks.size());
    std::optional<Inode> inode = state_.find_file(transaction, inode_id);
    if (!inode) continue;
    FileEdit edit(state_, transaction, *inode);
    for (const ChunkCheck& check : file_checks)
      edit.get_editor().recheck_chunk(check.index, check.missing_blob_ids, check.present_blob_ids);
    if (edit.has_changed_layout()) edit.finish_and_store();
  }
}

Task<bool> HealthScanner::run_pass(PassKind kind, MapTracker::Pass pass) {
  std::string cursor = BackgroundTransaction(state_.leadership)->get(make_cursor_key(kind)).value_or("");
  bool is_complete = true;
  do {
    std::vector<FileChunks> files;
    if (kind == PassKind::kRoutine) {
      files = co_await state_.scan_target_chunks_in_turns(pass.target_ids, cursor, kRoutineStepBytes);
    } else {
      co_await state_.leadership.yield_to_requests();
      files = state_.scan_target_chunks(*BackgroundTransaction(state_.leadership), pass.target_ids, cursor);
    }
    const auto list_verified_blobs = [&](const Chunk& chunk) {
      std::vector<SizedBlob> blobs =
          pass.verified_target_ids.empty() ? std::vector<SizedBlob>() : list_blobs(chunk);
      std::erase_if(blobs, [&](const SizedBlob& sized) {
        return !pass.verified_target_ids.contains(sized.blob.target_id);
      });
      return blobs;
    };
    std::vector<BlobRef> blobs;
    for (const FileChunks& file : files) {
      for (const Chunk& chunk : file.chunks) {
        for (const SizedBlob& sized : list_verified_blobs(chunk)) blobs.push_back(sized.blob);
      }
    }
    const BlobCheck blob_check = co_await check_blobs(state_.connection, blobs);
    for (const TargetId target_id : blob_check.unreachable_target_ids)
      pass.verified_target_ids.erase(target_id);
    is_complete &= blob_check.unreachable_target_ids.empty();

    std::vector<ChunkCheck> checks;
    for (const FileChunks& file : files) {
      for (const Chunk& chunk : file.chunks) {
        ChunkCheck& check = checks.emplace_back(file.inode.id, chunk.index);
        for (const SizedBlob& sized : list_verified_blobs(chunk)) {
          const bool is_missing = blob_check.missing_blob_ids.contains(sized.blob.blob_id);
          if (is_missing == sized.blob.is_missing) continue;
          (is_missing ? check.missing_blob_ids : check.present_blob_ids).push_back(sized.blob.blob_id);
        }
        if (pass.is_verification_only && check.missing_blob_ids.empty() && check.present_blob_ids.empty())
          checks.pop_back();
      }
    }
    co_await state_.leadership.wait_for_capacity();
    const BackgroundTransaction transaction(state_.leadership);
    recheck_chunks(*transaction, checks);
    if (kind == PassKind::kFailure) {
      for (const FileChunks& file : files) prioritize_repair(state_, file);
    }
    state_.map_tracker.repeat_verification(*transaction, blob_check.unreachable_target_ids);
    // The pass has not seen the blobs that a transfer has yet to move.
    if (cursor.empty() && !state_.transfers.get_transfers().empty()) {
      state_.map_tracker.repeat_verification(*transaction, pass.verified_target_ids);
      is_complete = false;
    }
    transaction->put(make_cursor_key(kind), cursor);
    if (cursor.empty()) state_.map_tracker.end_pass(*transaction, kind);
  } while (!cursor.empty());
  co_return is_complete;
}

}  // namespace ridge
