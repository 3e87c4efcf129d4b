#include "replica/exporter.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"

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
  const TimePoint end_time = get_time() + kMaxPauseDuration;
  leader->pause_appends_until(end_time);
  const DigestChecker::PendingCopy copy = leader->get_digest_checker().request_copy();
  exports_[request.shard_id] = {request.export_id, term, end_time, copy};
  for (;; co_await sleep_for(kPollInterval)) {
    RIDGE_CO_TRY(find_export(request.shard_id, request.export_id));
    RIDGE_CO_TRY(find_leader(request.shard_id, term));
    if (*copy) co_return EmptyReply{};
  }
}

Task<Result<StartExportRequest::Reply>> Exporter::start_export(const Identity& caller,
                                                               StartExportRequest request) {
  RIDGE_CO_ASSIGN(Export* const state, find_export(request.shard_id, request.export_id));
  if (!state->is_paused || !*state->copy)
    co_return make_error(ErrorCode::kConflict, "group {} is not paused", request.shard_id);
  const uint64_t term = state->term;
  RIDGE_CO_ASSIGN(Replica* const leader, find_leader(request.shard_id, term));
  const StartExportRequest::Reply reply{(*state->copy)->get_metadata().position};
  spdlog::info("key {:016x} copies group {} for a backup", caller.key_id, request.shard_id);
  state->is_paused = false;
  state->next_part_index = 0;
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

Task<Result<ReadExportRequest::Reply>> Exporter::read_export(const Identity& caller,
                                                             ReadExportRequest request) {
  // It needs the root group, which is paused during the earlier requests.
  if (request.part_index == 0 && context_.options.authorize_export)
    RIDGE_CO_TRY(co_await context_.options.authorize_export(caller));
  RIDGE_CO_ASSIGN(Export * state, find_export(request.shard_id, request.export_id));
  if (state->next_part_index != request.part_index) {
    co_return make_error(ErrorCode::kConflict, "part {} of the export of group {} is out of order",
                         request.part_index, request.shard_id);
  }
  state->next_part_index.reset();
  state->expiry_time = get_time() + kIdleTimeout;
  const DigestChecker::PendingCopy copy = state->copy;
  RIDGE_CO_ASSIGN(StoreSnapshot::Part part, co_await (*copy)->read_verified_part());
  RIDGE_CO_ASSIGN(state, find_export(request.shard_id, request.export_id));
  state->next_part_index = request.part_index + 1;
  if (part.is_last) exports_.erase(request.shard_id);
  const Bytes list = Bytes::take_string(std::move(part.write_list));
  co_return ReadExportRequest::Reply{part.is_last, compute_checksum(list.view()), list};
}

}  // namespace ridge
