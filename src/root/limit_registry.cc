#include "root/limit_registry.h"

#include "base/simulation_hooks.h"
#include "protocol/load_messages.h"

namespace ridge {
namespace {

// A bucket holds the tokens of this time.
constexpr Duration kBurstTime = 250ms;

}  // namespace

Status LimitRegistry::apply_command(const SetRateLimitRequest& request) {
  const LimitSubject& subject = request.subject;
  if (subject.job_id.size() > kMaxLoadNameLength || (!subject.job_id.empty() && subject.user_id != 0)) {
    return make_error(ErrorCode::kInvalidArgument, "expected either a user or a job id of up to {} bytes",
                      kMaxLoadNameLength);
  }
  if (const uint64_t rate = std::max(request.operations_per_second, request.bytes_per_second).value_or(0);
      rate > kMaxLimitedRate)
    return make_error(ErrorCode::kInvalidArgument, "the rate {} exceeds {}", rate, kMaxLimitedRate);
  ClusterSettings settings = state_.get_header().settings;
  RIDGE_TRY(check_command_order(request.observed_epoch, settings.limit_command_epoch));
  std::vector<RateLimit>& limits = settings.rate_limits;
  auto limit = std::ranges::lower_bound(limits, subject, {}, &RateLimit::subject);
  if (limit == limits.end() || limit->subject != subject) limit = limits.insert(limit, {subject});
  limit->operations_per_second = request.operations_per_second.value_or(limit->operations_per_second);
  limit->bytes_per_second = request.bytes_per_second.value_or(limit->bytes_per_second);
  if (limit->operations_per_second == 0 && limit->bytes_per_second == 0) limits.erase(limit);
  if (limits.size() > kMaxRateLimitCount) {
    return make_error(ErrorCode::kTooLarge,
                      "the cluster has {} limits, which is the maximum; remove one first",
                      kMaxRateLimitCount);
  }
  settings.limit_command_epoch = state_.get_next_epoch();
  state_.put_settings(settings);
  refill_times_.erase(subject);
  return {};
}

Task<Result<MapEpochReply>> LimitRegistry::set_limit(const Identity& /*caller*/,
                                                     SetRateLimitRequest request) {
  const Status status = apply_command(request);
  const uint64_t epoch = co_await state_.commit();
  RIDGE_CO_TRY(status);
  co_return MapEpochReply{epoch};
}

Task<Result<TakeTokensRequest::Reply>> LimitRegistry::take_tokens(const Identity& caller,
                                                                  TakeTokensRequest request) {
  const LimitSubject& subject = request.subject;
  if (request.resource > LimitedResource::kBytes)
    co_return make_error(ErrorCode::kInvalidArgument, "unknown resource {}", request.resource);
  if (caller.role == Role::kUser && subject.job_id.empty() && subject.user_id != caller.user_id) {
    co_return make_error(ErrorCode::kPermissionDenied, "a key of uid {} may not take the tokens of uid {}",
                         caller.user_id, subject.user_id);
  }
  const uint64_t rate = get_limited_rate(state_.get_header().settings.rate_limits, subject, request.resource);
  if (rate == 0) co_return TakeTokensRequest::Reply{request.token_count};
  const uint64_t token_count = std::min(request.token_count, get_max_token_count(rate));
  const TimePoint now = get_time();
  TimePoint& refill_time =
      refill_times_[subject].try_emplace(request.resource, TimePoint::min()).first->second;
  if (RIDGE_IS_BUG_PLANTED("limit-for-each-client")) refill_time = now;
  refill_time = std::max(refill_time, now - kBurstTime) + get_refill_time(token_count, rate);
  co_return TakeTokensRequest::Reply{token_count, std::max(refill_time - now, Duration::zero())};
}

}  // namespace ridge
