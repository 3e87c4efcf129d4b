#include "meta/files/repair/target_evacuator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "cluster/target_states.h"
#include "layout/health.h"
#include "layout/merge_rule.h"
#include "layout/placement.h"

namespace ridge {
namespace {

constexpr Duration kRequestTime = 5s;
constexpr size_t kMaxTaskCount = 8;
// With a longer resync queue, a request moves one chunk at a time.
constexpr uint64_t kMaxIdleQueueLength = 8;

using TargetsByDomain = absl::btree_map<DomainId, std::vector<TargetId>>;

bool is_target_up(const ClusterMap& map, TargetId target_id) {
  const TargetInfo* target = map.find_target(target_id);
  return target != nullptr && target->state == TargetState::kUp;
}

// Returns the map as it will be once the targets that are down have returned and the moves have freed space
// on `source_id`, or nullopt if that changes no placement.
std::optional<ClusterMap> make_recovered_map(const ClusterMap& map, TargetId source_id) {
  if ((!has_down_target(map) && !is_target_nearly_full(*map.find_target(source_id))) ||
      RIDGE_IS_BUG_PLANTED("move-ignores-down-targets"))
    return std::nullopt;
  ClusterMap recovered_map = map;
  for (TargetInfo& target : recovered_map.targets) {
    if (target.state == TargetState::kDown) target.state = TargetState::kUp;
    if (target.id == source_id) target.available_bytes = target.capacity_bytes;
  }
  return recovered_map;
}

// Returns the bytes of the chunk on `source_id`, or zero if they can move to none of the `destinations`. Adds
// the destinations that would lower the chunk's fault tolerance under either map, or that resync would undo,
// to `excluded_target_ids`. The placement rule alone allows that, because it lets one mirror's parity share a
// domain with another mirror.
uint64_t plan_move(const ChunkSnapshot& snapshot, TargetId source_id, const TargetsByDomain& destinations,
                   const ClusterMap& map, const std::optional<ClusterMap>& recovered_map,
                   std::vector<TargetId>& excluded_target_ids) {
  uint64_t byte_count = 0;
  absl::btree_set<DomainId> used_domain_ids;
  for (const SizedBlob& sized : list_blobs(snapshot.chunk)) {
    const TargetInfo* target = map.find_target(sized.blob.target_id);
    if (sized.blob.target_id == source_id) {
      byte_count += sized.size;
    } else if (target != nullptr && destinations.contains(target->domain_id)) {
      used_domain_ids.insert(target->domain_id);
    }
  }
  const auto is_harmless = [&](const Chunk& chunk, const ClusterMap& assumed_map) {
    return assess_chunk(snapshot.layout, chunk, assumed_map).fault_tolerance >=
               std::max(1U, assess_chunk(snapshot.layout, snapshot.chunk, assumed_map).fault_tolerance) &&
           find_colocated_blobs(snapshot.layout, chunk, assumed_map).empty();
  };
  size_t domain_count = destinations.size();
  for (const DomainId domain_id : used_domain_ids) {
    const std::vector<TargetId>& target_ids = destinations.at(domain_id);
    Chunk chunk = snapshot.chunk;
    visit_blobs(chunk, [&](BlobRef& blob) {
      if (blob.target_id == source_id) blob.target_id = target_ids.front();
    });
    if (is_harmless(chunk, map) && (!recovered_map || is_harmless(chunk, *recovered_map))) continue;
    std::ranges::copy(target_ids, std::back_inserter(excluded_target_ids));
    --domain_count;
  }
  return domain_count > 0 ? byte_count : 0;
}

// The targets of one placement group of the source's pool.
struct GroupTargets {
  TargetsByDomain destinations;
  std::vector<TargetId> excluded_target_ids;
};

// Makes `scope` move all of the chunk's blobs in the group of `source` to one of `groups`, so that no stripe
// is divided. Returns their bytes, or zero if one is unavailable, or no group has as many unused domains as
// they occupy.
uint64_t plan_group_move(const Chunk& chunk, const TargetInfo& source,
                         const absl::btree_map<PlacementGroupId, GroupTargets>& groups, const ClusterMap& map,
                         ResyncScope& scope) {
  uint64_t byte_count = 0;
  absl::btree_set<TargetId> target_ids;
  absl::btree_set<DomainId> moving_domain_ids;
  absl::btree_set<DomainId> staying_domain_ids;
  for (const SizedBlob& sized : list_blobs(chunk)) {
    const TargetInfo* target = map.find_target(sized.blob.target_id);
    if (target == nullptr) continue;
    const bool is_moving = MoveDestination{source.pool_id, source.group_id}.contains(*target);
    (is_moving ? moving_domain_ids : staying_domain_ids).insert(target->domain_id);
    if (!is_moving) continue;
    if (!is_blob_available(sized.blob, map)) return 0;
    byte_count += sized.size;
    target_ids.insert(target->id);
  }
  std::vector<PlacementGroupId> group_ids;
  for (const auto& [group_id, group] : groups) {
    const auto is_unused = [&](const auto& entry) { return !staying_domain_ids.contains(entry.first); };
    if (std::ranges::count_if(group.destinations, is_unused) >= std::ssize(moving_domain_ids))
      group_ids.push_back(group_id);
  }
  if (group_ids.empty() || !target_ids.contains(source.id) || chunk.flags.needs_work()) return 0;
  RIDGE_RECORD_BRANCH("stripe moved to another placement group");
  if (!RIDGE_IS_BUG_PLANTED("rebalance-divides-stripes"))
    scope.evacuated_target_ids.assign(target_ids.begin(), target_ids.end());
  scope.destination->group_id = group_ids[get_random_index(group_ids.size())];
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
  RIDGE_CO_TRY(co_await state_.adopt_map(request.map_epoch));
  co_await state_.shard.wait_for_scan_turn();
  const TargetSet excluded_target_ids(request.excluded_target_ids.begin(), request.excluded_target_ids.end());
  if (!is_target_up(state_.shard.get_map(), request.target_id)) co_return EvacuateTargetReply();
  const TargetInfo source = *state_.shard.get_map().find_target(request.target_id);
  absl::btree_map<PlacementGroupId, GroupTargets> groups;
  for (const TargetInfo& target : state_.shard.get_map().targets) {
    if (target.pool_id != source.pool_id) continue;
    if (excluded_target_ids.contains(target.id))
      groups[target.group_id].excluded_target_ids.push_back(target.id);
    else if (is_target_writable(target))
      groups[target.group_id].destinations[target.domain_id].push_back(target.id);
  }
  if (std::ranges::all_of(groups, [](const auto& entry) { return entry.second.destinations.empty(); }))
    co_return EvacuateTargetReply();
  const TargetsByDomain destinations = groups[source.group_id].destinations;
  const ResyncScope scope{.is_repair_only = true,
                          .evacuated_target_ids = {request.target_id},
                          .destination = MoveDestination{source.pool_id, source.group_id}};
  EvacuateTargetReply reply{.next_cursor = request.cursor};
  const std::vector<FileChunks> files = state_.scan_target_chunks(*BackgroundTransaction(state_.leadership),
                                                                  {request.target_id}, reply.next_cursor);
  const TimePoint deadline = get_time() + kRequestTime;
  Progress progress;
  std::optional<ClusterMap> recovered_map;
  uint64_t recovered_epoch = 0;
  bool has_reached_limit = false;
  TaskGroup tasks;
  for (const FileChunks& file : files) {
    for (const Chunk& chunk : file.chunks) {
      // Writers, resync and repair share the workers and the disks.
      const FileCounts& counts = state_.totals.get().counts;
      const bool has_backlog =
          counts.exposed_queue_length + counts.redundant_queue_length > kMaxIdleQueueLength;
      co_await tasks.join(has_backlog || state_.pacer.are_disks_contended() ? 0 : kMaxTaskCount - 1);
      if (get_time() >= deadline) break;
      // The requests for other targets meet the same chunks.
      if (moving_chunks_.contains({file.inode.id, chunk.index})) continue;
      const std::optional<ChunkSnapshot> snapshot = resyncer_.read_snapshot(file.inode.id, chunk.index);
      if (!snapshot) continue;
      // A domain has become usable since the chunk was stored. Any other move would leave it colocated.
      if (!find_colocated_blobs(snapshot->layout, snapshot->chunk, state_.shard.get_map()).empty()) {
        tasks.spawn(
            move_chunk({.inode_id = file.inode.id, .index = chunk.index, .is_pausable = true}, 0, progress));
        continue;
      }
      const auto keeps_space = [&](const BlobRef& blob) {
        return blob.target_id == request.target_id && state_.is_blob_retained(blob.blob_id);
      };
      if (has_blob(snapshot->chunk, keeps_space)) continue;
      ChunkAssignment task{file.inode.id, chunk.index, scope};
      const ClusterMap& map = state_.shard.get_map();
      if (std::exchange(recovered_epoch, map.epoch) != map.epoch)
        recovered_map = make_recovered_map(map, source.id);
      const uint64_t byte_count =
          destinations.empty()
              ? plan_group_move(snapshot->chunk, source, groups, map, task.scope)
              : plan_move(*snapshot, source.id, destinations, map, recovered_map, task.excluded_target_ids);
      std::ranges::copy(groups.at(*task.scope.destination->group_id).excluded_target_ids,
                        std::back_inserter(task.excluded_target_ids));
      if (progress.moved_bytes + progress.moving_bytes + byte_count > request.max_bytes) {
        has_reached_limit = true;
      } else if (byte_count > 0) {
        tasks.spawn(move_chunk(std::move(task), byte_count, progress));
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
