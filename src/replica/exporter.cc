#include "replica/exporter.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "replica/write_list.h"

namespace ridge {
namespace {

constexpr Duration kMaxPauseDuration = 5s;
constexpr Duration kIdleTimeout = 5min;
constexpr Duration kPollInterval = 1ms;

}  // namespace

void Exporter::add_handlers(RpcService& service) {
  service.add_handler(this, &Exporter::pause_group);
  service.add_handler(this, &Exporter::start_export);
  service.add_handler(this, &Exporter::read_export);
}

void Exporter::expire_exports() {
  absl::erase_if(exports_, [](const auto& pair) { return pair.second.expiry_time <= get_time(); });
}

Result<Exporter::Export*> Exporter::find_export(ShardId shard_id, uint64_t export_id) {
  expire_exports();
  const auto iterator = exports_.find(shard_id);
  if (iterator != exports_.end() && iterator->second.id == export_id) return &iterator->second;
  return make_error(ErrorCode::kConflict,
                    "the export of group {} has timed out, or was cancelled by another backup or a restart",
                    shard_id);
}

Result<Replica*> Exporter::find_leader(ShardId shard_id, std::optional<uint64_t> term) const {
  Replica* replica = find_replica_(shard_id);
  if (replica != nullptr && replica->get_node().is_leader() &&
      (!term || replica->get_node().get_term() == *term)) {
    return replica;
  }
  return make_error(ErrorCode::kNotLeader, "metadata node {} does not lead group {}",
                    context_.options.self.id, shard_id);
}

Task<Result<EmptyReply>> Exporter::pause_group(const Identity& /*caller*/, PauseGroupRequest request) {
  RIDGE_CO_ASSIGN(Replica* const leader, find_leader(request.shard_id, std::nullopt));
  const uint64_t term = leader->get_node().get_term();
  const uint64_t last_index = leader->get_node().get_log().get_last_index();
  const TimePoint end_time = get_time() + kMaxPauseDuration;
  leader->pause_appends_until(end_time);
  exports_[request.shard_id] = {request.export_id, term, end_time};
  for (;; co_await sleep_for(kPollInterval)) {
    RIDGE_CO_TRY(find_export(request.shard_id, request.export_id));
    RIDGE_CO_ASSIGN(Replica* const replica, find_leader(request.shard_id, term));
    if (replica->get_node().get_applied_index() >= last_index) co_return EmptyReply{};
  }
}

Task<Result<StartExportRequest::Reply>> Exporter::start_export(const Identity& caller,
                                                               StartExportRequest request) {
  RIDGE_CO_ASSIGN(Export* const state, find_export(request.shard_id, request.export_id));
  if (state->cursor) co_return make_error(ErrorCode::kConflict, "group {} is not paused", request.shard_id);
  const uint64_t term = state->term;
  RIDGE_CO_ASSIGN(Replica* const leader, find_leader(request.shard_id, term));
  const StartExportRequest::Reply reply{leader->get_store().get_applied().position};
  spdlog::info("key {:016x} copies group {} for a backup", caller.key_id, request.shard_id);
  state->cursor = leader->get_store().scan_snapshot();
  state->expiry_time = get_time() + kIdleTimeout;
  leader->pause_appends_until(TimePoint::min());
  // No other leader can have committed anything during the pause if this one still leads.
  const uint64_t read_sequence = leader->get_node().request_read();
  context_.request_processing(request.shard_id);
  for (;; co_await sleep_for(kPollInterval)) {
    RIDGE_CO_ASSIGN(Replica* const replica, find_leader(request.shard_id, term));
    if (replica->get_node().get_confirmed_read_sequence() >= read_sequence) co_return reply;
  }
}

Task<Result<ReadExportRequest::Reply>> Exporter::read_export(const Identity& /*caller*/,
                                                             ReadExportRequest request) {
  RIDGE_CO_ASSIGN(Export* const state, find_export(request.shard_id, request.export_id));
  if (!state->cursor || state->next_part_index != request.part_index) {
    co_return make_error(ErrorCode::kConflict, "part {} of the export of group {} is out of order",
                         request.part_index, request.shard_id);
  }
  ++state->next_part_index;
  state->expiry_time = get_time() + kIdleTimeout;
  const Bytes list = Bytes::take_string(read_write_list(*state->cursor, context_.options.fragment_bytes));
  const bool is_last = !state->cursor->is_valid();
  if (is_last) exports_.erase(request.shard_id);
  co_return ReadExportRequest::Reply{is_last, compute_checksum(list.view()), list};
}

}  // namespace ridge
