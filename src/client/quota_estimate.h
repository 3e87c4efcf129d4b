#pragma once

#include <optional>

#include "client/client_context.h"

namespace ridge {

// How far a file can grow before a save may pass one of its quotas. It is a shard's InodeReply, less all that
// the GrowthLedger has got since, or had not released then. Other clients' growth shows only after a refresh.
class QuotaEstimate {
 public:
  // It has no quota until refresh().
  explicit QuotaEstimate(ClientContext& context) : context_(context) {}
  QuotaEstimate(ClientContext& context, const InodeReply& reply);

  bool has_quota() const { return room_bytes_.has_value(); }
  // True if the quotas have room for `growth_bytes` beside the growth in the GrowthLedger.
  bool has_room(uint64_t growth_bytes) const;
  bool is_expired() const { return get_time() >= expiry_time_; }
  // If the shard does not answer, a file with a quota has no room.
  Task<> refresh(InodeId inode_id);

 private:
  void record_reply(const InodeReply& reply, absl::uint128 released_bytes);
  void renew_expiry_time();

  ClientContext& context_;
  std::optional<uint64_t> room_bytes_;  // Absent without a quota.
  absl::uint128 released_bytes_ = 0;    // GrowthLedger::get_released_bytes() when `room_bytes_` applied.
  TimePoint expiry_time_;
};

}  // namespace ridge
