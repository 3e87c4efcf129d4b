#pragma once

#include <map>
#include <memory>

#include "cluster/connection.h"
#include "protocol/limit_messages.h"

namespace ridge {

// Holds the callers of one client to the caps of `ridge limit`. It counts what they use, and pays for that
// with tokens from the root group. No wait fails, and a cancelled one leaves its charge.
class RateLimiter {
 public:
  // `own_owner` is the user and job of the process, unless it serves other processes.
  RateLimiter(ClusterConnection& connection, std::optional<LoadOwner> own_owner)
      : connection_(connection), own_owner_(std::move(own_owner)) {}

  bool has_limits() const { return !connection_.get_settings().rate_limits.empty(); }
  void charge_usage(const LoadOwner& owner, uint64_t operation_count, uint64_t byte_count);
  // Returns null unless `owner` has unpaid operations, or with `includes_bytes` unpaid bytes. The task ends
  // once the charges so far are paid.
  std::optional<Task<>> make_payment_wait(const LoadOwner& owner, bool includes_bytes);
  // Call it when a request of `owner` has started without that wait. Later waits then leave out all but
  // a second's worth of the unpaid charges. Those are paid with half of the tokens, or all while nobody
  // waits.
  void defer_debt(const LoadOwner& owner);
  // Charges `own_owner`, if there is one, and waits. Call it where the wait delays no other client.
  Task<> admit_own_call(uint64_t operation_count = 1, uint64_t byte_count = 0);

 private:
  using AccountKey = std::pair<LimitSubject, LimitedResource>;

  struct Account {
    uint64_t charged_count = 0;
    uint64_t paid_count = 0;      // It may be ahead of `charged_count`.
    uint64_t deferred_count = 0;  // Included in `paid_count`, but still owed.
    Condition charged;
    std::multimap<uint64_t, std::weak_ptr<Event>> waiters;  // By the `paid_count` that they need.
  };

  uint64_t get_rate(const AccountKey& key) const;
  void charge_account(const AccountKey& key, uint64_t count);
  Task<> pay_charges(AccountKey key, Account& account);
  Task<uint64_t> take_tokens(const AccountKey& key, uint64_t rate, uint64_t token_count);

  ClusterConnection& connection_;
  std::optional<LoadOwner> own_owner_;
  std::map<AccountKey, Account> accounts_;  // At most two for each limit.
  TaskGroup tasks_;
};

}  // namespace ridge
