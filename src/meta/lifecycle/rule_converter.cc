#include "meta/lifecycle/rule_converter.h"

#include "base/simulation_hooks.h"
#include "cluster/trash_space.h"
#include "layout/health.h"
#include "layout/media.h"
#include "layout/pools.h"
#include "layout/writable_space.h"
#include "meta/files/resync/resync_queue.h"
#include "meta/lifecycle/lifecycle_index.h"
#include "meta/namespace/operations.h"
#include "meta/records.h"

namespace ridge {
namespace {

// The window has room for this many small files, or for kMaxWindowBytes of new mirrors, or for one file.
constexpr uint64_t kMaxWindowFileCount = 128;
constexpr uint64_t kMaxWindowBytes = kGiB;
constexpr uint64_t kWindowPermitCount = kMaxWindowFileCount * 1024;
constexpr Duration kTrashSizeLifetime = 1s;
// A file that resync has parked for this long counts as failing, and leaves the window.
constexpr Duration kStallTimeout = 5s;
// Resync finds the unavailable bytes of later chunks.
constexpr size_t kMaxCheckedChunkCount = 256;
// The units of a smaller file each cost a seek for little data, and an entry in their target's index.
constexpr uint64_t kMinRotatingFileSize = 2 * kMiB;

// True if `conversion` would move a small file from flash to rotating disks.
bool should_stay_on_flash(const FileLayout& layout, const LifecycleConversion& conversion,
                          const ClusterMap& map) {
  if (conversion.should_keep_pools || get_allocated_bytes(layout) >= kMinRotatingFileSize ||
      RIDGE_IS_BUG_PLANTED("small-file-moves-to-disk"))
    return false;
  bool has_rotating_destination = false;
  for (size_t index = 0; index < std::max<size_t>(conversion.policy.pool_ids.size(), 1); ++index)
    has_rotating_destination |= is_pool_rotational(map, get_policy_pool(conversion.policy, index));
  return has_rotating_destination &&
         !std::ranges::all_of(list_synchronized_pools(layout),
                              [&](PoolId pool_id) { return is_pool_rotational(map, pool_id); });
}

Error make_interrupted_error() { return {ErrorCode::kInterrupted, "the file or its rule has changed"}; }

// Returns a layout of the mirrors that `plan` writes.
FileLayout make_added_layout(const FileLayout& layout, const ConversionPlan& plan) {
  FileLayout added{.next_mirror_id = 1};
  for (const MirrorChange& addition : plan.additions) {
    // A mirror that gets parity is written again, in stripes.
    const Mirror* source = find_mirror(layout, addition.mirror_id);
    for (uint32_t index = 0; index < std::max(addition.count, 1U); ++index) {
      const MirrorId mirror_id{added.next_mirror_id++};
      added.mirrors.push_back(
          {.id = mirror_id, .pool_id = source != nullptr ? source->pool_id : addition.pool_id.value()});
      if (!addition.geometry.has_parity()) continue;
      added.mirrors.push_back({.id = MirrorId{added.next_mirror_id++},
                               .kind = MirrorKind::kParity,
                               .source_mirror_id = mirror_id,
                               .geometry = addition.geometry});
    }
  }
  return added;
}

bool frees_pool_space(const FileLayout& layout, const ConversionPlan& plan, PoolId pool_id) {
  return std::ranges::any_of(plan.removals, [&](const MirrorChange& removal) {
    return get_mirror_pool(layout, *find_mirror(layout, removal.mirror_id)) == pool_id;
  });
}

// Returns why resync makes no progress with the file, if it does not.
Status check_resync(const Inode& inode, bool is_paused) {
  if (is_paused) return Error{ErrorCode::kBusy, "resync is paused; run 'ridge resync resume'"};
  if (!is_parked(inode.contents.queue_entry)) return {};
  if (inode.contents.queue_entry->section == QueueSection::kUnplaceable)
    return Error{ErrorCode::kNoSpace, "its mirrors lack space or failure domains"};
  return Error{ErrorCode::kBusy, "a server that its resync needs does not answer"};
}

}  // namespace

Result<ConversionPlan> plan_rule_conversion(const FileLayout& layout, const LifecycleConversion& conversion,
                                            const ClusterMap& map) {
  const bool stays_on_flash = should_stay_on_flash(layout, conversion, map);
  const ConversionOptions options{.should_keep_sync_mode = true,
                                  .should_keep_pools = conversion.should_keep_pools || stays_on_flash,
                                  .should_keep_mirrors = conversion.should_keep_mirrors};
  const Result<ConversionGoal> goal = make_conversion_goal(layout, conversion.policy, options, map);
  // The flash pool may have too few failure domains for the layout of the rule.
  if (stays_on_flash && goal.has_error_code(ErrorCode::kRefused)) return ConversionPlan();
  RIDGE_TRY(goal);
  return plan_conversion(layout, *goal, map);
}

RuleConverter::RuleConverter(Namespace& services) : services_(services), window_(kWindowPermitCount) {}

Result<Inode> RuleConverter::load_file(InodeId inode_id, Generation generation) {
  Result<Inode> inode =
      shard_.get_inodes().load_file(*BackgroundTransaction(shard_.get_leadership()), inode_id);
  if (!inode || inode->links.empty()) return make_interrupted_error();
  if (inode->contents.layout.data_generation != generation) return make_interrupted_error();
  if (inode->contents.layout.chunk_counts.lost > 0)
    return Error{ErrorCode::kDataUnavailable, "it has lost bytes; see 'ridge lost list'"};
  return inode;
}

Status RuleConverter::check_sources(const Inode& inode) {
  const BackgroundTransaction transaction(shard_.get_leadership());
  for (const Chunk& chunk : services_.files.list_chunks(*transaction, inode, kMaxCheckedChunkCount)) {
    if (!assess_chunk(inode.contents.layout, chunk, shard_.get_map()).unavailable_ranges.empty())
      return make_error(ErrorCode::kUnreachable, "a server that chunk {} needs is down", chunk.index);
  }
  return {};
}

Task<uint64_t> RuleConverter::get_trash_bytes(PoolId pool_id) {
  const Semaphore::Permit permit = co_await trash_mutex_.acquire();
  if (get_time() >= trash_sizes_[pool_id].end_time) {
    const uint64_t byte_count = co_await measure_trash(shard_.get_connection(), pool_id);
    trash_sizes_[pool_id] = {get_time() + kTrashSizeLifetime, byte_count};
  }
  co_return trash_sizes_[pool_id].byte_count;
}

Task<Result<uint64_t>> RuleConverter::check_space(FileLayout layout, ConversionPlan plan) {
  uint64_t permit_count = kWindowPermitCount / kMaxWindowFileCount;
  const FileLayout added = make_added_layout(layout, plan);
  for (const PoolId pool_id : list_synchronized_pools(added)) {
    const FileLayout mirrors = select_pool_mirrors(added, pool_id);
    const uint64_t byte_count = get_content_usage(mirrors.mirrors, get_allocated_bytes(layout)).stored_bytes;
    const uint64_t shard_count = shard_.get_map().get_shard_count();
    BytesByDomain free_bytes;
    for (const TargetInfo& target : shard_.get_map().targets) {
      if (target.pool_id != pool_id || !is_target_writable(target)) continue;
      free_bytes[target.domain_id] += target.available_bytes;
      if (frees_pool_space(layout, plan, pool_id))
        free_bytes[target.domain_id] += target.resync_reserve_bytes / 2;
    }
    // Resync would put the other units into another pool.
    if (const uint32_t domain_count = get_required_domain_count(mirrors); free_bytes.size() < domain_count) {
      co_return make_error(ErrorCode::kUnreachable,
                           "its new mirrors need {} failure domains of pool {}, and {} are up", domain_count,
                           get_pool_name(shard_.get_map(), pool_id), free_bytes.size());
    }
    uint64_t available_bytes = count_placeable_bytes(free_bytes, mirrors);
    // Resync purges the trash when it needs the space.
    if (byte_count > available_bytes) available_bytes += co_await get_trash_bytes(pool_id);
    if (byte_count > available_bytes) {
      co_return make_error(ErrorCode::kNoSpace,
                           "its new mirrors need {} bytes, and pool {} has {}; delete files or add servers",
                           byte_count, get_pool_name(shard_.get_map(), pool_id), available_bytes);
    }
    // The windows of all shards leave half of the free space to writers.
    const uint64_t window_bytes = std::min(kMaxWindowBytes, available_bytes / (2 * shard_count)) + 1;
    permit_count =
        std::max(permit_count, std::min(byte_count, window_bytes) * kWindowPermitCount / window_bytes);
  }
  co_return permit_count;
}

Task<Status> RuleConverter::convert_file(InodeId inode_id, Generation generation, Link link,
                                         std::vector<PathStep> path, LifecycleRule rule,
                                         std::function<bool()> is_current) {
  // The author needs no search permission, so the request is root's, and `check_step` checks the owner.
  RequestHeader header;
  if (!RIDGE_IS_BUG_PLANTED("release-ignores-rule")) header.credentials.assumed_path = path;
  const auto check_step = [&](Transaction& transaction) -> Status {
    if (RIDGE_IS_BUG_PLANTED("release-ignores-rule")) return {};
    RIDGE_ASSIGN(const Inode inode, load_unlocked_inode(shard_, transaction, inode_id));
    if (!is_current() || std::ranges::count(inode.links, link) == 0) return make_interrupted_error();
    return check_owner({rule.author}, inode);
  };
  std::optional<Semaphore::Permit> permit;
  std::optional<ConversionGoal> fixed_goal;  // See ConversionPlan::reset_step.
  TimePoint stall_time = get_time() + kStallTimeout;
  for (Backoff backoff(10ms, 500ms);;) {
    co_await shard_.wait_for_scan_turn();
    if (!is_current()) co_return make_interrupted_error();
    RIDGE_CO_ASSIGN(const Inode inode, load_file(inode_id, generation));
    RIDGE_CO_TRY(check_owner({rule.author}, inode));
    const FileLayout& layout = inode.contents.layout;
    RIDGE_CO_ASSIGN(const ConversionPlan plan,
                    fixed_goal ? plan_conversion(layout, *fixed_goal, shard_.get_map())
                               : plan_rule_conversion(layout, *rule.actions.conversion, shard_.get_map()));
    if (plan.empty()) co_return {};
    MirrorChange step = plan.get_next_step();
    const bool is_removal = step.action == MirrorAction::kDelete;
    const Status resync_status = check_resync(inode, shard_.get_connection().get_settings().is_resync_paused);
    // The file may lack space only in the pool that it is about to leave.
    if (!is_removal && !resync_status.has_error_code(ErrorCode::kNoSpace)) RIDGE_CO_TRY(resync_status);
    if (!is_removal) RIDGE_CO_TRY(check_sources(inode));
    const bool is_ready = !is_removal || is_file_synchronized(layout);
    // A file that has stalled does not return to the window before its resync continues.
    if (!is_ready && !permit) RIDGE_CO_TRY(resync_status);
    RIDGE_CO_ASSIGN(const uint64_t permit_count, co_await check_space(layout, plan));
    if (!permit) {
      permit = co_await window_.acquire(permit_count);
      stall_time = get_time() + kStallTimeout;
      continue;
    }
    Status status = resync_status;
    if (is_ready) {
      // The deciding transaction refuses a removal unless all other mirrors are in sync and readable.
      step.expected_mirrors = get_mirror_set(layout);
      co_await services_.ancestor_copies.load_long_path(path);
      status = co_await services_.files.change_mirrors({header, inode_id, step}, check_step);
    }
    if (!is_ready || status.has_error_code(ErrorCode::kBusy)) {
      if (get_time() >= stall_time) RIDGE_CO_TRY(status);
      co_await backoff.wait();
      continue;
    }
    RIDGE_CO_TRY(status);
    if (plan.reset_step) fixed_goal = plan.goal;
    if (plan.get_step_count() > 1) continue;
    RIDGE_RECORD_BRANCH("file converted by a rule");
    shard_.get_lifecycle().add_counts(rule.id, {.converted_file_count = 1, .converted_bytes = layout.size});
    co_return {};
  }
}

}  // namespace ridge
