#pragma once

#include <optional>

#include "client/client_context.h"

namespace ridge {

// How far a file can grow before a save may pass one of its quotas. It is a shard's InodeReply, less all that
// this client has buffered for any file since, or had not saved then. Other clients' growth shows only after
// a refresh.
class QuotaEstimate {
 public:
  QuotaEstimate(ClientContext& context, const InodeReply& reply);

  // True if the file can have `size`, of which `new_byte_count` bytes are about to be buffered.
  bool has_room(uint64_t size, uint64_t new_byte_count) const;
  bool is_expired() const { return get_time() >= expiry_time_; }
  // If the shard does not answer, a file with a quota has no room.
  Task<> refresh(InodeId inode_id);

 private:
  void record_reply(const InodeReply& reply, uint64_t released_bytes);
  void renew_expiry_time();

  ClientContext& context_;
  std::optional<uint64_t> room_bytes_;  // Absent without a quota.
  uint64_t file_size_ = 0;              // The saved size to which `room_bytes_` applies.
  uint64_t released_bytes_ = 0;         // WriteBudget::get_released_bytes() at that time.
  TimePoint expiry_time_;
};

}  // namespace ridge
