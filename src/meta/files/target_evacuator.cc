#include "meta/files/target_evacuator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace ridge {
namespace {

constexpr Duration kRequestTime = 5s;
constexpr size_t kMaxTaskCount = 8;

// Returns the bytes of `chunk` on the target, or zero if the chunk already uses every other one of the
// `destination_domain_ids` in a way that prevents a move.
uint64_t count_movable_bytes(const Chunk& chunk, TargetId target_id,
                             const absl::btree_set<DomainId>& destination_domain_ids, const ClusterMap& map) {
  uint64_t byte_count = 0;
  for (const ChunkCopy& copy : chunk.copies) {
    for (const Layer& layer : copy.layers) {
      uint64_t layer_bytes = 0;
      absl::btree_set<DomainId> used_domain_ids;
      visit_layer_blobs(layer, [&](const BlobRef& blob, uint64_t size) {
        const TargetInfo* target = map.find_target(blob.target_id);
        if (blob.target_id == target_id) {
          layer_bytes += size;
        } else if (target != nullptr && destination_domain_ids.contains(target->domain_id)) {
          used_domain_ids.insert(target->domain_id);
        }
      });
      if (used_domain_ids.size() < destination_domain_ids.size()) byte_count += layer_bytes;
    }
  }
  return byte_count;
}

}  // namespace

Task<> TargetEvacuator::move_chunk(ChunkAssignment task, uint64_t byte_count, Progress& progress) {
  const std::pair chunk_id(task.inode_id, task.index);
  moving_chunks_.insert(chunk_id);
  const absl::Cleanup finish = [&] { moving_chunks_.erase(chunk_id); };
  progress.moving_bytes += byte_count;
  const ChunkOutcome outcome = co_await resyncer_.resync_chunk(std::move(task));
  progress.moving_bytes -= byte_count;
  progress.moved_bytes += outcome.moved_bytes;
}

Task<Result<EvacuateTargetReply>> TargetEvacuator::evacuate_target(const Identity& identity,
                                                                   EvacuateTargetRequest request) {
  if (request.cursor.empty() && identity.role != Role::kServer) {
    co_await state_.shard.get_audit_log().commit_record(
        make_audit_record(identity, 0, "rebalance",
                          fmt::format("target {}, at most {} bytes", request.target_id, request.max_bytes)));
  }
  const TargetSet excluded_target_ids(request.excluded_target_ids.begin(), request.excluded_target_ids.end());
  absl::btree_set<DomainId> domain_ids;
  for (const TargetInfo& target : state_.shard.get_map().targets) {
    if (is_target_writable(target) && !excluded_target_ids.contains(target.id))
      domain_ids.insert(target.domain_id);
  }
  const ResyncScope scope{.is_repair_only = true, .evacuated_target_ids = {request.target_id}};
  EvacuateTargetReply reply{.next_cursor = request.cursor};
  const std::vector<FileChunks> files = state_.scan_target_chunks(*BackgroundTransaction(state_.leadership),
                                                                  {request.target_id}, reply.next_cursor);
  const TimePoint deadline = get_time() + kRequestTime;
  Progress progress;
  bool has_reached_limit = false;
  TaskGroup tasks;
  for (const FileChunks& file : files) {
    for (const Chunk& chunk : file.chunks) {
      co_await tasks.join(kMaxTaskCount - 1);
      if (get_time() >= deadline) break;
      // The requests for other targets meet the same chunks.
      if (moving_chunks_.contains({file.inode.id, chunk.index})) continue;
      const std::optional<ChunkSnapshot> snapshot = resyncer_.read_snapshot(file.inode.id, chunk.index);
      const uint64_t byte_count = snapshot ? count_movable_bytes(snapshot->chunk, request.target_id,
                                                                 domain_ids, state_.shard.get_map())
                                           : 0;
      if (progress.moved_bytes + progress.moving_bytes + byte_count > request.max_bytes) {
        has_reached_limit = true;
      } else if (byte_count > 0) {
        tasks.spawn(move_chunk({file.inode.id, chunk.index, scope, false, request.excluded_target_ids},
                               byte_count, progress));
      }
    }
  }
  co_await tasks.join();
  reply.moved_bytes = progress.moved_bytes;
  if (has_reached_limit) {
    reply.next_cursor.clear();
  } else if (get_time() >= deadline && reply.moved_bytes > 0) {
    // The page is visited again. A zero byte sorts before every key.
    reply.next_cursor = request.cursor.empty() ? std::string(1, '\0') : request.cursor;
  }
  co_await wait_for_earlier_commits(state_.leadership);
  co_return reply;
}

}  // namespace ridge
