#pragma once

// The interface between a replicated group (the root group or a shard) and the code that leads it.
//
// Only the leader runs application code. It runs one transaction at a time, without suspending, against an
// ordered key-value store that includes every earlier transaction of its term, committed or not. The Raft
// log carries the resulting writes, so followers never interpret them. If a transaction fails to commit,
// the term is over and the leader's memory is discarded, so a transaction may update that memory too.

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace ridge {

// The domain of a group's LeaderService. A slow read of the store blocks only this domain.
inline TaskDomain get_task_domain(ShardId shard_id) { return TaskDomain{to_integer(shard_id) + 1}; }

// While this holds, the group is in the middle of a transaction, so its service must not be called or
// destroyed.
inline bool is_group_blocked(ShardId shard_id) {
  return std::ranges::count(get_runtime().get_blocked_domains(), get_task_domain(shard_id)) > 0;
}

// Valid until the calling coroutine suspends. Writes cannot be rolled back: validate first, then write.
// A failed read of the store does not return.
class Transaction {
 public:
  // Returns false to stop the scan. It must not use the transaction.
  using ScanVisitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~Transaction() = default;

  virtual std::optional<std::string> get(std::string_view key) = 0;
  // Visits the keys in [begin, end) in order.
  virtual void scan(std::string_view begin, std::string_view end, const ScanVisitor& visitor) = 0;
  // Of several writes to one key in one log entry, only the last is replicated.
  virtual void put(std::string key, std::string value) = 0;
  virtual void erase(std::string key) = 0;
};

// One term of leadership.
class Leadership {
 public:
  virtual ~Leadership() = default;

  virtual ShardId get_shard_id() const = 0;
  virtual uint64_t get_term() const = 0;
  // Each transaction whose commit_transaction() finishes in an earlier term began before this time. It
  // depends on the clock rates of the metadata nodes, so only leases may use it.
  virtual TimePoint get_earlier_terms_end_time() const { return get_time(); }

  virtual Transaction& begin_transaction() = 0;
  // Ends the transaction; the caller has not suspended since it began. The task finishes once the result may
  // be revealed: its writes, and the writes that it read, are durable on a quorum, and this node is known to
  // have been the leader after it began. A read of committed keys only never waits for a disk. If the term
  // ends first, the task never finishes, and is cancelled with the LeaderService.
  virtual Task<> commit_transaction() = 0;
  // The same without confirming the leadership. For a read whose sender knows that, when the read started, no
  // later leader had revealed anything.
  virtual Task<> commit_transaction_unconfirmed() = 0;
  // Ends the transaction without waiting. For background work that reveals nothing outside the leader.
  virtual void commit_transaction_without_waiting() = 0;
  // Makes the present transaction count as a write even if it wrote no key, because it changed state that
  // LeaderService::flush_deferred_writes() stores, or because its result depends on the leader's memory.
  virtual void mark_transaction_as_write() = 0;

  // Waits while the uncommitted log is over its bound. Call it before a transaction that may write.
  virtual Task<> wait_for_capacity() = 0;
  // Suspends between two steps of background work. After a slow transaction, requests get as long as it took.
  virtual Task<> yield_to_requests() { co_await yield_now(); }
};

// Application state for one term. It is created once the leader has applied every entry of earlier terms, and
// is destroyed, with its tasks and its RpcService, when the term ends.
class LeaderService {
 public:
  virtual ~LeaderService() = default;

  // Called just before a log entry is sealed. An entry holds whole transactions and is atomic, so values that
  // many transactions update (counters, bitmaps, stored replies) can stay in memory and be written once here.
  virtual void flush_deferred_writes(Transaction& transaction) = 0;
};

using LeaderServiceFactory = std::function<std::unique_ptr<LeaderService>(Leadership&)>;

}  // namespace ridge
