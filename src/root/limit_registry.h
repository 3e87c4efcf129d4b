#pragma once

#include <map>

#include "protocol/limit_messages.h"
#include "root/state.h"

namespace ridge {

// Stores the caps in the cluster's settings, and has one token bucket for each. The buckets are not stored.
class LimitRegistry {
 public:
  explicit LimitRegistry(RootState& state) : state_(state) {}

  Task<Result<MapEpochReply>> set_limit(const Identity& caller, SetRateLimitRequest request);
  Task<Result<TakeTokensRequest::Reply>> take_tokens(const Identity& caller, TakeTokensRequest request);

 private:
  Status apply_command(const SetRateLimitRequest& request);

  RootState& state_;
  // When each bucket has refilled the tokens that were taken.
  std::map<LimitSubject, std::map<LimitedResource, TimePoint>> refill_times_;
};

}  // namespace ridge
