#include "client/space_checker.h"

#include "layout/writable_space.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// Keeps the root group off the path of programs that allocate each file.
constexpr Duration kMaxMapAge = 1s;
constexpr Duration kMapRefreshTimeout = 2s;

}  // namespace

Task<Status> SpaceChecker::check_space(FileLayout layout, uint64_t byte_count) {
  if (byte_count == 0) co_return {};
  if (get_time() >= next_refresh_time_) {
    std::ignore = co_await with_timeout(kMapRefreshTimeout, connection_.refresh_map());
    next_refresh_time_ = get_time() + kMaxMapAge;
  }
  BytesByDomain available_bytes_by_domain;
  for (const TargetInfo& target : connection_.get_map()->targets) {
    if (is_target_usable(target)) available_bytes_by_domain[target.domain_id] += target.available_bytes;
  }
  // The bound keeps the sum for the widest layout below 2^64.
  byte_count = std::min(byte_count, kMaxFileSize / 64);
  const uint64_t required_bytes = byte_count + get_redundancy_bytes(layout, byte_count);
  const uint64_t usable_bytes = count_placeable_bytes(available_bytes_by_domain, layout);
  if (usable_bytes >= required_bytes) co_return {};
  co_return make_error(ErrorCode::kNoSpace,
                       "{} bytes need {} with their mirrors and parity, but only {} of those can be placed",
                       byte_count, required_bytes, usable_bytes);
}

}  // namespace ridge
