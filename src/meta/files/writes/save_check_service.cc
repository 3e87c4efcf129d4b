#include "meta/files/writes/save_check_service.h"

#include "base/simulation_hooks.h"
#include "layout/health.h"
#include "meta/files/repair/outage_counter.h"

namespace ridge {
namespace {

constexpr size_t kPageChunkCount = RIDGE_STEP_SIZE(256);
constexpr size_t kMaxRepairedChunkCount = 32;
constexpr size_t kMaxCheckedUploadCount = 65536;
constexpr Duration kMapFetchTimeout = 500ms;
// With immediate sync, a target that is silent for this long is replaced. Each retry adds as much.
constexpr Duration kMinProbeTimeout = 500ms;
constexpr Duration kMaxProbeTimeout = 4s;

// Returns the chunks that `ranges` touch, as far as they fit in one step.
ChunkTable::Page read_touched_chunks(const ChunkTable& table, Transaction& transaction, const Inode& inode,
                                     const RangeList& ranges) {
  ChunkTable::Page page;
  uint64_t record_bytes = 0;
  for (const ByteRange range : ranges) {
    const ChunkIndex first_index = std::max(page.end_index, range.begin / kChunkSize);
    const ChunkIndex end_index = divide_rounding_up(range.end, kChunkSize);
    if (first_index >= end_index) continue;
    if (page.chunks.size() >= kPageChunkCount || record_bytes >= kStepRecordBytes) return page;
    ChunkTable::Page part =
        table.read_chunks(transaction, inode, first_index, end_index, kPageChunkCount - page.chunks.size());
    for (Chunk& chunk : part.chunks) {
      record_bytes += estimate_record_size(chunk);
      page.chunks.push_back(std::move(chunk));
    }
    page.end_index = part.end_index;
    if (part.end_index < end_index) return page;
  }
  page.end_index = kEndChunkIndex;
  return page;
}

// Returns the part of `file_ranges` in the chunk, relative to it.
RangeList get_chunk_ranges(const RangeList& file_ranges, ChunkIndex index) {
  const ByteRange chunk_range = get_chunk_range(index);
  RangeList ranges = intersect_ranges(file_ranges, {chunk_range});
  for (ByteRange& range : ranges) range = {range.begin - chunk_range.begin, range.end - chunk_range.begin};
  return ranges;
}

}  // namespace

struct SaveCheckService::Assessment {
  void add_obstacle(ChunkIndex index, std::string_view description) {
    if (reply.obstacle) return;
    reply.end_offset = get_chunk_range(index).begin;
    reply.obstacle = make_error(ErrorCode::kDataUnavailable, "chunk {} {}", index, description);
  }

  CheckSavedRangesReply reply;
  bool is_immediate = false;
  std::vector<BlobRef> unconfirmed_blobs;  // Their targets must be asked.
  std::vector<ChunkIndex> exposed_indexes;
  TargetSet unavailable_target_ids;  // They did not confirm a blob.
};

void SaveCheckService::add_handlers(RpcService& service) {
  service.add_handler(this, &SaveCheckService::check_saved_ranges);
}

Status SaveCheckService::check_upload(Transaction& transaction, const Inode& inode) {
  const FileLayout& layout = inode.contents.layout;
  if (layout.chunk_counts.lost > 0)
    return make_error(ErrorCode::kDataUnavailable, "unnamed inode {} has lost bytes", inode.id);
  const uint64_t map_epoch = state_.map_tracker.update_map(transaction).epoch;
  if (layout.chunk_counts.total == 0 || state_.is_known_intact(layout) ||
      (map_epoch == upload_map_epoch_ && checked_upload_ids_.contains(inode.id)))
    return {};
  RIDGE_RECORD_BRANCH("link of an upload waits for a pass");
  return make_error(ErrorCode::kBusy, "the health of unnamed inode {} is not known yet", inode.id);
}

Status SaveCheckService::assess_page(RequestContext& context, const CheckSavedRangesRequest& request,
                                     const BlobCheck& check, Assessment& assessment) {
  RIDGE_ASSIGN(const Inode inode, state_.shard.get_inodes().load_file(context.transaction, request.inode_id));
  if (!check_content_access(context.caller, inode, kReadAccess))
    RIDGE_TRY(check_content_access(context.caller, inode, kWriteAccess));
  const FileLayout& layout = inode.contents.layout;
  RIDGE_TRY(check_has_all_chunks(layout));
  MapTracker& tracker = state_.map_tracker;
  const ClusterMap* map = &tracker.update_map(context.transaction);
  const bool is_immediate = layout.sync_mode == SyncMode::kImmediate;
  assessment = {.is_immediate = is_immediate};
  assessment.reply.discarded_generations = layout.discarded_generations;
  // The layout records a restore from a backup, or an override, only with its next generation.
  if (const uint64_t minimum_version = state_.totals.get_minimum_version(inode.id);
      layout.data_generation < minimum_version)
    assessment.reply.discarded_generations.push_back({layout.data_generation, minimum_version});
  assessment.reply.is_file_intact =
      !is_immediate && !request.should_be_readable && state_.is_known_intact(layout);
  if (assessment.reply.is_file_intact) return {};
  assessment.reply.needs_resync =
      is_immediate && has_stale_mirror(layout) && !RIDGE_IS_BUG_PLANTED("immediate-sync-ignores-new-mirror");

  // A second assessment has answers from before this map.
  const bool is_first_assessment = check.missing_blob_ids.empty() && check.unreachable_target_ids.empty();
  if (request.should_be_readable && request.ranges.front().begin == 0 && is_first_assessment &&
      tracker.count_unchecked_targets() > 0) {
    if (std::exchange(upload_map_epoch_, map->epoch) != map->epoch ||
        checked_upload_ids_.size() >= kMaxCheckedUploadCount)
      checked_upload_ids_.clear();
    checked_upload_ids_.insert(inode.id);
  }

  std::optional<ClusterMap> probed_map;
  if (const TargetSet& target_ids = check.unreachable_target_ids; !target_ids.empty())
    map = &probed_map.emplace(mark_targets_down(*map, std::vector(target_ids.begin(), target_ids.end())));
  const bool asks_all_targets = is_immediate && !RIDGE_IS_BUG_PLANTED("immediate-sync-trusts-map");
  ChunkTable::Page page = read_touched_chunks(state_.chunks, context.transaction, inode, request.ranges);
  assessment.reply.end_offset = page.end_index * kChunkSize;
  for (Chunk& chunk : page.chunks) {
    bool is_degraded = false;
    for (ChunkCopy& copy : chunk.copies) {
      visit_blobs(copy, [&](BlobRef& blob) {
        if (is_blob_available(blob, *map) && (asks_all_targets || tracker.is_unverified(blob.target_id)))
          assessment.unconfirmed_blobs.push_back(blob);
        const bool was_lost = is_blob_lost(blob, *map);
        blob.is_missing |= check.missing_blob_ids.contains(blob.blob_id);
        if (is_blob_available(blob, *map)) return;
        is_degraded = true;
        if (!was_lost) assessment.unavailable_target_ids.insert(blob.target_id);
      });
    }
    if (!is_degraded) continue;
    const ChunkHealth health =
        assess_chunk(layout, chunk, *map, get_chunk_ranges(request.ranges, chunk.index));
    if (!health.lost_ranges.empty()) {
      append_file_ranges(assessment.reply.lost_ranges, health.lost_ranges, chunk.index);
    } else if (is_immediate && has_redundancy(layout) && health.fault_tolerance == 0) {
      assessment.exposed_indexes.push_back(chunk.index);
      assessment.add_obstacle(chunk.index, "has no redundancy on the servers that answer");
    } else if (request.should_be_readable && !health.unavailable_ranges.empty()) {
      assessment.add_obstacle(chunk.index, "is unavailable");
    }
  }
  return {};
}

Task<Result<SaveCheckService::Assessment>> SaveCheckService::assess_ranges(
    const Identity& identity, const CheckSavedRangesRequest& request, const BlobCheck& check) {
  Assessment assessment;
  RIDGE_CO_TRY(co_await state_.shard.run_read<EmptyReply>(
      identity, request.header, request.inode_id, [&](RequestContext& context) -> Result<EmptyReply> {
        RIDGE_TRY(assess_page(context, request, check, assessment));
        return EmptyReply();
      }));
  co_return assessment;
}

Task<Status> SaveCheckService::repair_chunks(InodeId inode_id, const Assessment& assessment) {
  RIDGE_RECORD_BRANCH("exposed chunks repaired for a sync");
  const std::vector target_ids(assessment.unavailable_target_ids.begin(),
                               assessment.unavailable_target_ids.end());
  std::vector<Task<ChunkOutcome>> tasks;
  for (const ChunkIndex index : assessment.exposed_indexes) {
    if (tasks.size() == kMaxRepairedChunkCount) break;
    tasks.push_back(
        resyncer_.resync_chunk({.inode_id = inode_id,
                                .index = index,
                                .scope = {.is_repair_only = true, .evacuated_target_ids = target_ids},
                                .excluded_target_ids = target_ids}));
  }
  for (const ChunkOutcome& outcome : co_await when_all(std::move(tasks))) {
    if (outcome.failure) co_return outcome.failure->get_client_error();
  }
  co_return {};
}

Task<Result<CheckSavedRangesReply>> SaveCheckService::check_saved_ranges(const Identity& identity,
                                                                         CheckSavedRangesRequest request) {
  const RangeList& ranges = request.ranges;
  if (ranges.empty() || ranges.size() > kMaxCheckedRangeCount || !is_valid_range_list(ranges) ||
      ranges.back().end > kMaxFileSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "ranges must be 1 to {} sorted ranges below offset {}",
                         kMaxCheckedRangeCount, kMaxFileSize);
  }
  // Without the root group, the shard's map is all that it knows.
  co_await with_timeout(kMapFetchTimeout, state_.connection.require_map_epoch(request.map_epoch));
  RIDGE_CO_ASSIGN(Assessment assessment, co_await assess_ranges(identity, request, BlobCheck()));
  if (!assessment.unconfirmed_blobs.empty()) {
    const Duration timeout =
        assessment.is_immediate
            ? std::min(kMinProbeTimeout * (1 + std::min(request.retry_count, 100U)), kMaxProbeTimeout)
            : kMaxProbeTimeout;
    const BlobCheck check =
        co_await check_blobs(state_.connection, assessment.unconfirmed_blobs, /*should_read=*/false, timeout);
    if (!check.missing_blob_ids.empty() || !check.unreachable_target_ids.empty()) {
      // The chunks are read again, because a blob may be missing only because a merge has replaced it.
      const uint64_t probed_end_offset = assessment.reply.end_offset;
      RIDGE_CO_ASSIGN(assessment, co_await assess_ranges(identity, request, check));
      assessment.reply.end_offset = std::min(assessment.reply.end_offset, probed_end_offset);
    }
  }
  if (!assessment.exposed_indexes.empty()) {
    if (const Status status = co_await repair_chunks(request.inode_id, assessment); !status)
      assessment.reply.obstacle = status.error();
  }
  co_return std::move(assessment.reply);
}

}  // namespace ridge
