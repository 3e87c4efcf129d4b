#include "meta/files/repair/drain_check.h"

#include "base/simulation_hooks.h"
#include "meta/files/file_edit.h"

namespace ridge {
namespace {

uint64_t requeue_next_files(FileState& state, const TargetSet& target_ids, std::string& cursor) {
  const BackgroundTransaction transaction(state.leadership);
  const auto is_undrained = [&](const BlobRef& blob) {
    return !blob.is_missing && target_ids.contains(blob.target_id);
  };
  uint64_t file_count = 0;
  for (FileChunks& file : state.scan_target_chunks(*transaction, target_ids, cursor)) {
    std::erase_if(file.chunks, [&](const Chunk& chunk) { return !has_blob(chunk, is_undrained); });
    if (file.chunks.empty()) continue;
    RIDGE_RECORD_BRANCH("blob on a draining target found by a wait");
    ++file_count;
    // A step has one entry for each group of the file, and an earlier one may have changed the inode.
    Inode inode = state.find_file(*transaction, file.inode.id).value();
    FileEdit edit(state, *transaction, inode);
    for (const Chunk& chunk : file.chunks) edit.get_editor().recheck_chunk(chunk.index);
    edit.finish_and_store();
  }
  return file_count;
}

}  // namespace

Task<uint64_t> requeue_undrained_files(FileState& state) {
  TargetSet target_ids;
  for (const TargetInfo& target : state.shard.get_map().targets) {
    if (target.is_draining && target.state != TargetState::kFailed) target_ids.insert(target.id);
  }
  if (target_ids.empty()) co_return 0;
  std::string cursor;
  uint64_t file_count = 0;
  do {
    co_await state.leadership.yield_to_requests();
    co_await state.leadership.wait_for_capacity();
    file_count = requeue_next_files(state, target_ids, cursor);
  } while (file_count == 0 && !cursor.empty());
  co_return file_count;
}

}  // namespace ridge
