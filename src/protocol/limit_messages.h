#pragma once

// Caps on the load of users and jobs: see docs/fairness.md. Both requests go to the root group.

#include "protocol/root_messages.h"

namespace ridge {

inline constexpr size_t kMaxRateLimitCount = 256;
inline constexpr uint64_t kMaxLimitedRate = uint64_t{1} << 50;

// An absent rate stays as it is, and 0 is no cap. A limit without a cap is removed. Errors: kInvalidArgument;
// kTooLarge past kMaxRateLimitCount; kConflict as for every OperatorCommand.
struct SetRateLimitRequest {
  static constexpr MethodId kMethod = 292;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = MapEpochReply;

  LimitSubject subject;
  std::optional<uint64_t> operations_per_second;
  std::optional<uint64_t> bytes_per_second;
  uint64_t observed_epoch = 0;
};

enum class LimitedResource : uint8_t { kOperations = 0, kBytes };

// Returns 0 if `limits` has no such cap.
inline uint64_t get_limited_rate(std::span<const RateLimit> limits, const LimitSubject& subject,
                                 LimitedResource resource) {
  const auto limit = std::ranges::lower_bound(limits, subject, {}, &RateLimit::subject);
  if (limit == limits.end() || limit->subject != subject) return 0;
  return resource == LimitedResource::kOperations ? limit->operations_per_second : limit->bytes_per_second;
}

// One request takes at most a tenth of a second of a cap.
inline uint64_t get_max_token_count(uint64_t rate) { return std::max<uint64_t>(rate / 10, 1); }

inline Duration get_refill_time(uint64_t token_count, uint64_t rate) {
  return Duration(static_cast<int64_t>(static_cast<double>(token_count) / static_cast<double>(rate) *
                                       static_cast<double>(Duration(1s).count())));
}

// Takes tokens from the cluster's bucket for one cap. A retry takes them again. A user key may not name
// another user.
struct TakeTokensRequest {
  static constexpr MethodId kMethod = 293;
  static constexpr Role kMinimumRole = Role::kUser;

  struct Reply {
    uint64_t token_count = 0;
    Duration delay{};  // Until the tokens may be used.
  };

  LimitSubject subject;
  LimitedResource resource = LimitedResource::kOperations;
  uint64_t token_count = 0;
};

}  // namespace ridge
