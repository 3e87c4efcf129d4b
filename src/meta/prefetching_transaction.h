#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "replica/transaction.h"

namespace ridge {

// Reads inodes with neighbouring ids in one scan, because a get() probes each table of the store's level 0.
// While it is used, all writes of the transaction must go through it.
class PrefetchingTransaction final : public Transaction {
 public:
  PrefetchingTransaction(Transaction& transaction, std::vector<InodeId> inode_ids);

  std::optional<std::string> get(std::string_view key) override;
  void scan(std::string_view begin, std::string_view end, const ScanVisitor& visitor) override {
    transaction_.scan(begin, end, visitor);
  }
  void put(std::string key, std::string value) override;
  void erase(std::string key) override;

 private:
  Transaction& transaction_;
  absl::flat_hash_map<std::string, std::string> values_;
};

}  // namespace ridge
