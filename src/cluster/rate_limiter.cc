#include "cluster/rate_limiter.h"

#include <absl/container/inlined_vector.h>

namespace ridge {
namespace {

// An account without charges for this time ends, and loses its unused tokens.
constexpr Duration kAccountIdleTimeout = 200ms;
// After this time without an answer, the client applies the whole rate by itself.
constexpr Duration kRootTimeout = 1s;

absl::InlinedVector<LimitSubject, 2> list_subjects(const LoadOwner& owner) {
  if (owner.job_id.empty()) return {{.user_id = owner.user_id}};
  return {{.user_id = owner.user_id}, {.job_id = owner.job_id.substr(0, kMaxLoadNameLength)}};
}

Task<> wait_for_events(std::vector<std::shared_ptr<Event>> events) {
  for (const std::shared_ptr<Event>& event : events) co_await event->wait();
}

}  // namespace

uint64_t RateLimiter::get_rate(const AccountKey& key) const {
  return get_limited_rate(connection_.get_settings().rate_limits, key.first, key.second);
}

void RateLimiter::charge_usage(const LoadOwner& owner, uint64_t operation_count, uint64_t byte_count) {
  if (!has_limits()) return;
  for (const LimitSubject& subject : list_subjects(owner)) {
    charge_account({subject, LimitedResource::kOperations}, operation_count);
    charge_account({subject, LimitedResource::kBytes}, byte_count);
  }
}

void RateLimiter::charge_account(const AccountKey& key, uint64_t count) {
  if (count == 0 || get_rate(key) == 0) return;
  const auto [position, is_new] = accounts_.try_emplace(key);
  Account& account = position->second;
  account.charged_count += count;
  account.charged.notify_all();
  if (is_new) tasks_.spawn(pay_charges(key, account));
}

std::optional<Task<>> RateLimiter::make_payment_wait(const LoadOwner& owner, bool includes_bytes) {
  if (accounts_.empty()) return std::nullopt;
  std::vector<std::shared_ptr<Event>> events;
  for (const LimitSubject& subject : list_subjects(owner)) {
    for (const LimitedResource resource : {LimitedResource::kOperations, LimitedResource::kBytes}) {
      const auto position = accounts_.find({subject, resource});
      if (position == accounts_.end() || (resource == LimitedResource::kBytes && !includes_bytes)) continue;
      Account& account = position->second;
      if (account.paid_count >= account.charged_count) continue;
      // A mount's callers may be released early again and again.
      while (!account.waiters.empty() && account.waiters.begin()->second.expired())
        account.waiters.erase(account.waiters.begin());
      account.waiters.emplace(account.charged_count, events.emplace_back(std::make_shared<Event>()));
    }
  }
  if (events.empty()) return std::nullopt;
  return wait_for_events(std::move(events));
}

void RateLimiter::defer_debt(const LoadOwner& owner) {
  for (const LimitSubject& subject : list_subjects(owner)) {
    for (const LimitedResource resource : {LimitedResource::kOperations, LimitedResource::kBytes}) {
      const auto position = accounts_.find({subject, resource});
      if (position == accounts_.end()) continue;
      Account& account = position->second;
      const uint64_t max_charged_count = account.paid_count + get_rate(position->first);
      if (account.charged_count <= max_charged_count) continue;
      account.deferred_count += account.charged_count - max_charged_count;
      account.paid_count += account.charged_count - max_charged_count;
    }
  }
}

Task<> RateLimiter::admit_own_call(uint64_t operation_count, uint64_t byte_count) {
  if (!own_owner_) co_return;
  charge_usage(*own_owner_, operation_count, byte_count);
  if (std::optional<Task<>> wait = make_payment_wait(*own_owner_, byte_count > 0)) co_await *wait;
}

// Requests double while the charges continue, so a busy client sends few, and a short one wastes few tokens.
Task<> RateLimiter::pay_charges(AccountKey key, Account& account) {
  bool is_deferred_turn = false;
  for (uint64_t last_token_count = 0;;) {
    while (account.paid_count >= account.charged_count && account.deferred_count == 0) {
      const bool is_charged = co_await account.charged.wait_for(kAccountIdleTimeout);
      if (is_charged || account.paid_count < account.charged_count) continue;
      accounts_.erase(key);
      co_return;
    }
    if (const uint64_t rate = get_rate(key); rate == 0) {
      account.paid_count = account.charged_count;
      account.deferred_count = 0;
    } else if (account.deferred_count > 0 && (std::exchange(is_deferred_turn, !is_deferred_turn) ||
                                              account.paid_count >= account.charged_count)) {
      const uint64_t token_count =
          co_await take_tokens(key, rate, std::min(account.deferred_count, get_max_token_count(rate)));
      account.deferred_count -= std::min(token_count, account.deferred_count);
    } else {
      const uint64_t token_count = std::max(account.charged_count - account.paid_count, 2 * last_token_count);
      last_token_count = co_await take_tokens(key, rate, std::min(token_count, get_max_token_count(rate)));
      account.paid_count += last_token_count;
    }
    while (!account.waiters.empty() && account.waiters.begin()->first <= account.paid_count) {
      if (const std::shared_ptr<Event> paid = account.waiters.begin()->second.lock()) paid->set();
      account.waiters.erase(account.waiters.begin());
    }
  }
}

// Returns the number of tokens once they may be used, or 0 once the rate has changed.
Task<uint64_t> RateLimiter::take_tokens(const AccountKey& key, uint64_t rate, uint64_t token_count) {
  TakeTokensRequest::Reply tokens{token_count, get_refill_time(token_count, rate)};
  if (connection_.has_root_leader()) {
    const TakeTokensRequest request{key.first, key.second, token_count};
    const auto reply = co_await with_timeout(kRootTimeout, connection_.call_shard(kRootShard, request));
    if (reply && *reply) tokens = **reply;
  }
  for (const TimePoint end_time = get_time() + tokens.delay; get_time() < end_time;) {
    if (get_rate(key) != rate) co_return 0;
    co_await with_timeout(end_time - get_time(),
                          connection_.wait_for_map_change(connection_.get_map()->epoch));
  }
  co_return tokens.token_count;
}

}  // namespace ridge
