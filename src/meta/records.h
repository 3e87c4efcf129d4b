#pragma once

// Typed access to the values of a shard's store.

#include <exception>
#include <optional>
#include <string>
#include <string_view>

#include "base/codec.h"
#include "base/key_encoding.h"
#include "meta/keys.h"
#include "meta/quarantine.h"
#include "replica/transaction.h"

namespace ridge {

// For a result that an invariant guarantees.
template <typename T>
T expect_value(Result<T> result) {
  RIDGE_ASSERT(result.has_value(), "{}", result.error().message);
  return std::move(*result);
}

// The store verifies checksums, so a value that does not decode is a broken invariant.
template <typename Record>
Record decode_record(std::string_view value) {
  return expect_value(decode<Record>(value));
}

template <typename Record>
std::optional<Record> load_record(Transaction& transaction, std::string_view key) {
  const std::optional<std::string> value = transaction.get(key);
  if (!value) return std::nullopt;
  return decode_record<Record>(*value);
}

// Calls visitor(rest of the key, value) for every key that starts with `prefix`. The visitor must not use the
// transaction.
template <typename Visitor>
void scan_prefix(Transaction& transaction, const std::string& prefix, Visitor visitor) {
  transaction.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, std::string_view value) {
    visitor(key.substr(prefix.size()), value);
    return true;
  });
}

// A transaction that reveals nothing outside the leader. It ends with the scope, which must not suspend.
class BackgroundTransaction {
 public:
  explicit BackgroundTransaction(Leadership& leadership)
      : leadership_(leadership), transaction_(leadership.begin_transaction()) {
    last_read_inode_id = {};
  }
  BackgroundTransaction(const BackgroundTransaction&) = delete;
  ~BackgroundTransaction() {
    // The next term would repeat the work, and fail again.
    if (last_read_inode_id != InodeId{} && std::uncaught_exceptions() > 0)
      quarantine_inode(last_read_inode_id, "a check failed in background work on it");
    leadership_.commit_transaction_without_waiting();
  }

  Transaction& operator*() const { return transaction_; }
  Transaction* operator->() const { return &transaction_; }

 private:
  Leadership& leadership_;
  Transaction& transaction_;
};

}  // namespace ridge
