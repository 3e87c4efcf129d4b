#include "resync/worker.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "resync/chunk_task.h"

namespace ridge {
namespace {

// The chunk contents in memory at once. Parity and copies for the encoder come on top.
constexpr uint64_t kMemoryBudgetBytes = 32 * kMiB;

// Small chunks may fill only a sixteenth of the budget. That makes large batches already, and more would only
// grow the buffers of their destinations.
uint64_t get_charged_bytes(const ResyncChunkRequest& request) {
  const uint64_t byte_count = measure_plan(request.chunk, request.plan).source_bytes;
  return std::max(byte_count, std::min(16 * byte_count, kMiB));
}

Status validate_request(const ResyncChunkRequest& request) {
  const Chunk& chunk = request.chunk;
  if (std::ranges::count(chunk.copies, chunk.generation, &ChunkCopy::generation) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "chunk {} has no copy of generation {}", chunk.index,
                      chunk.generation);
  }
  Status status;
  visit_layers(chunk, [&](const Layer& layer) {
    if (status) status = validate_layer(layer);
  });
  for (const CopyPlan& plan : request.plan.copies) {
    RIDGE_TRY(validate_geometry(plan.geometry));
    if (plan.parity_mirror_id != MirrorId{} && !plan.geometry.has_parity()) {
      return make_error(ErrorCode::kInvalidArgument, "parity mirror {} has no geometry",
                        plan.parity_mirror_id);
    }
  }
  if (const auto& patch = request.plan.patch;
      patch && (!is_valid_range_list(patch->ranges) ||
                (!patch->ranges.empty() && patch->ranges.back().end > kChunkSize))) {
    return make_error(ErrorCode::kInvalidArgument, "patch ranges {} are not sorted, separate ranges below {}",
                      format_ranges(patch->ranges), kChunkSize);
  }
  return status;
}

}  // namespace

ResyncWorker::ResyncWorker(ClusterConnection& connection, RpcService& node_service,
                           std::function<Duration()> get_writer_idle_time)
    : connection_(connection),
      get_writer_idle_time_(std::move(get_writer_idle_time)),
      blob_writer_(connection),
      memory_budget_(kMemoryBudgetBytes) {
  node_service.add_handler(this, &ResyncWorker::resync_chunk);
}

Task<Result<ResyncChunkReply>> ResyncWorker::resync_chunk(const Identity& /*caller*/,
                                                          ResyncChunkRequest request) {
  RIDGE_CO_TRY(validate_request(request));
  if (auto result = resync_without_data(request.chunk, request.plan))
    co_return ResyncChunkReply{std::move(*result)};
  if (!duplicate_filter_.try_admit(request.first_blob_id)) {
    RIDGE_RECORD_BRANCH("duplicate resync request refused");
    co_return make_error(ErrorCode::kConflict, "the blob ids from {} may have been used already",
                         request.first_blob_id);
  }
  RIDGE_CO_TRY(co_await connection_.require_map_epoch(request.map_epoch));
  for (const TargetId target_id : request.suspect_target_ids) {
    monitor_.record_failure(target_id);
    blob_writer_.record_failure(target_id);
  }
  const auto permit = co_await memory_budget_.acquire(get_charged_bytes(request));
  ResyncChunkReply reply = co_await ChunkTask(connection_, monitor_, blob_writer_, request).run();
  reply.writer_idle_time = get_writer_idle_time_();
  co_return reply;
}

}  // namespace ridge
