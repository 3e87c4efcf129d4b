#include "client/quota_estimate.h"

#include "base/format_version.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kRoomLifetime = 1s;
// A file without a quota can get one while it is open.
constexpr Duration kUnlimitedLifetime = 60s;
constexpr Duration kRefreshTimeout = 2s;

}  // namespace

QuotaEstimate::QuotaEstimate(ClientContext& context, const InodeReply& reply) : context_(context) {
  record_reply(reply, context_.growth_ledger.get_released_bytes());
}

bool QuotaEstimate::has_room(uint64_t growth_bytes) const {
  return !room_bytes_ ||
         context_.growth_ledger.get_added_bytes() - released_bytes_ + growth_bytes <= *room_bytes_;
}

Task<> QuotaEstimate::refresh(InodeId inode_id) {
  const absl::uint128 released_bytes = context_.growth_ledger.get_released_bytes();
  // The open has checked the permissions, which may have changed since.
  GetInodeRequest request{{{.is_prechecked = true}}, inode_id};
  if (is_feature_enabled(Feature::kFormatVersion6, context_.connection->get_map()->format_version))
    request.open.should_report_quota_room = true;
  else
    request.open.access = kWriteAccess;
  const auto reply = co_await with_timeout(
      kRefreshTimeout, context_.caller.call_read(get_shard_id(inode_id), std::move(request)));
  if (reply && *reply) co_return record_reply(**reply, released_bytes);
  if (room_bytes_) room_bytes_ = 0;
  renew_expiry_time();
}

void QuotaEstimate::record_reply(const InodeReply& reply, absl::uint128 released_bytes) {
  room_bytes_ = reply.is_at_quota ? 0 : reply.quota_room_bytes;
  released_bytes_ = released_bytes;
  renew_expiry_time();
}

void QuotaEstimate::renew_expiry_time() {
  expiry_time_ = get_time() + (room_bytes_ ? kRoomLifetime : kUnlimitedLifetime);
}

}  // namespace ridge
