#pragma once

#include <map>

#include "replica/transaction.h"

namespace ridge {

// A shard's store without replication.
class MemoryLeadership final : public Leadership, public Transaction {
 public:
  ShardId get_shard_id() const override { return ShardId{1}; }
  uint64_t get_term() const override { return 1; }
  Transaction& begin_transaction() override {
    scanned_key_count = 0;
    return *this;
  }
  Task<> commit_transaction() override { co_return; }
  Task<> commit_transaction_unconfirmed() override { co_return; }
  void commit_transaction_without_waiting() override {}
  void mark_transaction_as_write() override {}
  Task<> wait_for_capacity() override { co_return; }

  std::optional<std::string> get(std::string_view key) override {
    const auto entry = values.find(key);
    return entry == values.end() ? std::nullopt : std::optional(entry->second);
  }
  void scan(std::string_view begin, std::string_view end, const ScanVisitor& visitor) override {
    auto entry = values.lower_bound(begin);
    while (entry != values.end() && entry->first < end && visitor(entry->first, entry->second)) {
      ++entry;
      max_scanned_key_count = std::max(max_scanned_key_count, ++scanned_key_count);
    }
  }
  void put(std::string key, std::string value) override { values[std::move(key)] = std::move(value); }
  void erase(std::string key) override { values.erase(key); }

  std::map<std::string, std::string, std::less<>> values;
  uint64_t scanned_key_count = 0;  // Of the present transaction.
  uint64_t max_scanned_key_count = 0;
};

}  // namespace ridge
