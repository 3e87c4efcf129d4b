#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>

#include "raft/node.h"
#include "replica/commit_monitor.h"
#include "replica/entry_policy.h"
#include "replica/group_store.h"
#include "replica/transaction.h"
#include "runtime/synchronization.h"

namespace ridge {

// Implements Leadership and Transaction. Writes collect in an open batch, which becomes one log entry (or
// several, if it is large). Batches overlay the store until they are applied.
class LeaderTerm final : public Leadership, private Transaction {
 public:
  struct Options {
    ShardId shard_id{};
    uint64_t max_uncommitted_bytes = 0;
    uint64_t fragment_bytes = 0;
  };

  // `node` leads, and has applied the first entry of its term. `request_processing` arranges a later call of
  // seal_batch() and report_progress().
  LeaderTerm(Options options, raft::Node& node, GroupStore& store, std::function<void()> request_processing);

  void start_service(const LeaderServiceFactory& factory);
  // The next two functions must not be called once the term has ended.
  // Appends the open batch to the log, unless it is empty or should grow further.
  void seal_batch();
  // Resumes the transactions that are committed or confirmed, and drops the applied batches.
  void report_progress();
  // Discards the open batch. No later transaction finishes, and the owner must end the term.
  void abandon();
  bool is_abandoned() const { return is_abandoned_; }
  // True while background work waits after a slow transaction.
  bool is_background_paused() const { return get_time() < background_resume_time_; }
  int count_waiting_transactions() const { return static_cast<int>(wait_token_.use_count()) - 1; }

  ShardId get_shard_id() const override { return options_.shard_id; }
  uint64_t get_term() const override { return term_; }
  TimePoint get_earlier_terms_end_time() const override { return node_.get_last_round_time(); }
  Transaction& begin_transaction() override;
  Task<> commit_transaction() override;
  Task<> commit_transaction_unconfirmed() override { return wait_for_result(required_batch_, 0); }
  void commit_transaction_without_waiting() override;
  void mark_transaction_as_write() override;
  Task<> wait_for_capacity() override;
  Task<> yield_to_requests() override;

 private:
  // An absent value is an erasure.
  using WriteMap = absl::btree_map<std::string, std::optional<std::string>>;

  struct Batch {
    uint64_t sequence = 0;
    uint64_t last_index = 0;  // Zero while it is open.
    uint64_t size_bytes = 0;
    bool has_transactions = false;
    WriteMap writes;
    Condition committed;
  };

  struct CachedRead {
    std::string key;
    std::string value;
  };

  std::optional<std::string> get(std::string_view key) override;
  void scan(std::string_view begin, std::string_view end, const ScanVisitor& visitor) override;
  void put(std::string key, std::string value) override { write(std::move(key), std::move(value)); }
  void erase(std::string key) override { write(std::move(key), std::nullopt); }

  std::optional<std::string> read_store(std::string_view key);
  void cache_scanned_pair(std::string_view key, std::string_view value);
  void write(std::string key, std::optional<std::string> value);
  bool is_small(const Batch& batch) const { return batch.size_bytes < options_.fragment_bytes / 2; }
  void depend_on(const Batch& batch) { required_batch_ = std::max(required_batch_, batch.sequence); }
  Task<> wait_for_result(uint64_t batch_sequence, uint64_t read_sequence);

  Options options_;
  raft::Node& node_;
  GroupStore& store_;
  std::function<void()> request_processing_;
  uint64_t term_;
  CommitMonitor commit_monitor_{node_, request_processing_};

  std::deque<Batch> batches_;  // Oldest first. The last one is open.
  bool is_abandoned_ = false;
  uint64_t committed_batch_ = 0;
  uint64_t required_batch_ = 0;  // The latest batch that the present transaction read or wrote.
  TimePoint transaction_start_time_;
  TimePoint background_resume_time_ = TimePoint::min();
  uint64_t overlay_bytes_ = 0;
  Condition capacity_available_;
  // A ring of the last pairs read from the store. A request that plans, checks and applies reads a key each
  // time.
  std::array<CachedRead, 4> cached_reads_;
  size_t cached_read_count_ = 0;  // Since a batch last left the overlay.
  // Small pairs that scans have read from the store, because a lookup or a removal usually follows a listing.
  // write() erases its key.
  absl::flat_hash_map<std::string, std::string> scanned_pairs_;
  std::shared_ptr<char> wait_token_ = std::make_shared<char>();  // Each waiting transaction shares it.
  uint64_t confirmed_read_ = 0;
  std::array<Condition, 2> read_confirmed_;  // By the parity of the read sequence number.

  std::unique_ptr<LeaderService> service_;
  const EntryPolicy* entry_policy_ = nullptr;  // `service_`, or null.
};

}  // namespace ridge
